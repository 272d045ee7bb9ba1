package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.context.ShardWindows;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.HistoryWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Appends entries and transfer records to the history, and adds them to the state hash. */
public final class HistoryAppender {
    private static final byte[] NO_DETAILS = {};

    private final MachineContext context;
    private final ShardWindows windows;
    private final HistoryWriter history;
    private final ByteWriter record = new ByteWriter();
    private final long[] entryRow = new long[EntryRow.MAX_WIDTH];
    private final long[] transferRow = new long[StoredTransferRow.MAX_WIDTH];

    public HistoryAppender(MachineContext context, HistoryWriter history) {
        this.context = context;
        this.history = history;
        windows = context.getWindows();
    }

    public long getNextOffset() {
        return history.getNextOffset();
    }

    /** Finds a transfer that finished moments ago, without the thread switches of a history read. */
    public @Nullable TransferRecord findRecentTransfer(long keyHash, Predicate<TransferRecord> filter) {
        return TransferRecords.findFirstMatch(history.findRecentRecords(keyHash), context.getShard(), filter);
    }

    /** Records a change that {@code account} already reflects. Only an opening entry has no {@code id}. A credit gets the window in which it was sent. */
    public void appendEntry(Account account, AccountEntry.Type type, long amount, @Nullable TransferId id) {
        int window = type == AccountEntry.Type.CREDIT && id != null
                ? windows.getSourceWindow(id.shard())
                : windows.getOpenWindow();
        setOrigin(account, id, window, 0);
        finishEntry(account, type, amount, context.getRules().hasWindows() ? EntryRow.STAMPED_WIDTH : EntryRow.WIDTH);
    }

    /**
     * Like {@link #appendEntry}, for the credit of a leg, which has the {@code window} of its group's decision.
     *
     * @param groupNumber 0 unless the entry must prove the commit of that group
     */
    public void appendLegCredit(Account account, long amount, TransferId id, long groupNumber, int window) {
        setOrigin(account, id, windows.clampStamp(window), groupNumber);
        int level4Width = groupNumber == 0 ? EntryRow.WIDTH : EntryRow.LEG_CREDIT_WIDTH;
        finishEntry(
                account,
                AccountEntry.Type.CREDIT,
                amount,
                context.getRules().hasWindows() ? EntryRow.STAMPED_WIDTH : level4Width);
    }

    /** Like {@link #appendEntry}, for an irrevocable credit that the payer's shard settled at its log time {@code sourceMillis}. */
    public void appendCredit(Account account, long amount, TransferId id, long sourceMillis) {
        setOrigin(account, id, windows.getSourceWindow(id.shard()), 0);
        entryRow[EntryRow.CREDIT_DELAY_MILLIS] = context.getTimeMillis() - sourceMillis;
        finishEntry(account, AccountEntry.Type.CREDIT, amount, EntryRow.MAX_WIDTH);
    }

    private void setOrigin(Account account, @Nullable TransferId id, int window, long groupNumber) {
        entryRow[EntryRow.ACCOUNT] = account.getId();
        entryRow[EntryRow.TIME_MILLIS] = context.getTimeMillis();
        EntryRecord.setTransferId(entryRow, id);
        entryRow[EntryRow.GROUP_NUMBER] = groupNumber;
        entryRow[EntryRow.WINDOW] = window;
    }

    /** Fixes the window of a terminal transfer. Totals change only here, beside the row, so they always equal the export. */
    private void assignWindow(TransferRecord transfer) {
        if (transfer.getReason() != null) {
            transfer.setWindow(SettlementWindow.NONE);
            return;
        }
        int stamp = transfer.getWindow();
        int window = stamp == SettlementWindow.NONE ? windows.getOpenWindow() : windows.clampStamp(stamp);
        transfer.setWindow(window);
        if (window != SettlementWindow.NONE && transfer.getPayer() != 0 && transfer.getPayee() != 0) {
            transfer.addToPositions(windows.getUnsealedWindow(window).totals());
        }
    }

    /** Records the range and the {@code totals} of a window that this shard has sealed. */
    public void appendWindow(int window, long startOffset, PositionTable totals) {
        long endOffset = history.getNextOffset();
        List<Long> partOffsets = new ArrayList<>();
        for (long[] rows : WindowRecord.splitTotals(totals)) {
            record.clear();
            WindowRecord.writePart(rows, record);
            partOffsets.add(
                    appendIndexedRecord(WindowRecord.hashKey(context.getKeyHasher(), window, partOffsets.size() + 1)));
        }
        record.clear();
        new WindowRecord(window, startOffset, endOffset, partOffsets, context.getTimeMillis()).writeTo(record);
        appendIndexedRecord(WindowRecord.hashKey(context.getKeyHasher(), window, 0));
    }

    /** Records a terminal transfer and returns its offset. */
    public long appendTransfer(TransferRecord transfer) {
        assignWindow(transfer);
        return appendTransferWithoutWindow(transfer);
    }

    /** Like {@link #appendTransfer}, but neither stamps {@code transfer} nor counts it. */
    public long appendTransferWithoutWindow(TransferRecord transfer) {
        transfer.removePaymentDetails();
        if (!context.getRules().storesHistoryRows()) {
            record.clear();
            Level2HistoryFormat.writeTransfer(transfer, record);
            return appendIndexedRecord(transfer.getKeyHash());
        }
        int rowType = StoredTransferRow.fillRow(transfer.values, transferRow);
        int width = StoredTransferRow.getWidth(transferRow, context.getRules());
        byte[] details = Objects.requireNonNullElse(transfer.details, NO_DETAILS);
        long offset = history.appendIndexedRow(transfer.getKeyHash(), rowType, transferRow, width, details);
        context.getStateHash().add(offset + transfer.getKeyHash(), transferRow, width);
        if (details.length > 0) {
            context.getStateHash().add(offset, details, details.length);
        }
        return offset;
    }

    /** Records for the event stream that {@code hold} has become held. */
    public void appendHoldNotice(TransferRecord hold) {
        if (context.getRules().recordsHoldNotices()) {
            HoldNotice.fillRow(hold, transferRow);
            long offset = history.appendRow(HoldNotice.ROW_TYPE, transferRow, HoldNotice.WIDTH);
            context.getStateHash().add(offset, transferRow, HoldNotice.WIDTH);
        }
    }

    public void appendRefundTotal(RefundTotalRecord total) {
        record.clear();
        total.writeTo(record);
        appendIndexedRecord(RefundTotalRecord.hashKey(context, total.key()));
    }

    public void appendGroup(GroupRecord group) {
        record.clear();
        group.writeTo(record);
        appendIndexedRecord(group.status().id().keyHash());
    }

    /** Like {@link #findRecentTransfer}. */
    public @Nullable GroupRecord findRecentGroup(TransferId id) {
        return history.findRecentRecords(id.keyHash()).stream()
                .map(stored -> GroupRecord.readIfMatching(stored, id))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    public void appendClaim(long keyHash, PackedKey transactionId, Response.Claim claim) {
        ClaimRecord.fillRow(claim, transactionId, context.getTimeMillis(), transferRow);
        long offset =
                history.appendIndexedRow(keyHash, ClaimRecord.ROW_TYPE, transferRow, ClaimRecord.WIDTH, NO_DETAILS);
        context.getStateHash().add(offset + keyHash, transferRow, ClaimRecord.WIDTH);
    }

    /** Like {@link #findRecentTransfer}. */
    public Response.@Nullable Claim findRecentClaim(
            long keyHash, int participantId, PackedKey transactionId, long cutoffMillis) {
        return ClaimRecord.findFirst(history.findRecentRecords(keyHash), participantId, transactionId, cutoffMillis);
    }

    /** Returns the size of the record in bytes. */
    public int appendMessageOutcome(long keyHash, MessageOutcomeRecord outcome) {
        record.clear();
        outcome.writeTo(record);
        appendIndexedRecord(keyHash);
        return record.size();
    }

    public void appendUpdateKey(long keyHash, UpdateKeyRecord update) {
        record.clear();
        update.writeTo(record);
        appendIndexedRecord(keyHash);
    }

    /** Returns the offset of the record. */
    public long appendOperatorWrite(OperatorWriteRecord write) {
        record.clear();
        write.writeTo(history.getNextOffset(), record);
        long offset = history.appendRecord(record);
        context.getStateHash().add(offset, record);
        return offset;
    }

    /** Records the settlement, which {@code account} already reflects, of the transfer at {@code transferOffset}. */
    public void appendSettleEntry(Account account, long amount, long transferOffset) {
        entryRow[EntryRow.TRANSFER_DISTANCE] = history.getNextOffset() - transferOffset;
        finishEntry(account, AccountEntry.Type.SETTLE, amount, EntryRow.SETTLE_WIDTH);
    }

    /** Like {@link #appendSettleEntry}, and also records the hold of {@code amount}, which has no entry yet. The transfer's record is the latest one. */
    public void appendHoldAndSettleEntries(Account account, long amount, long transferOffset) {
        long previousOffset = account.getLastEntryOffset();
        account.linkEntry(transferOffset);
        long holdSequence = account.getSequence();
        entryRow[EntryRow.TRANSFER_DISTANCE] = history.getNextOffset() - transferOffset;
        long offset = fillEntry(account, previousOffset, amount);
        history.appendRow(EntryRow.HOLD_AND_SETTLE_ROW_TYPE, entryRow, EntryRow.SETTLE_WIDTH);
        context.getStateHash().add(offset + EntryRow.HOLD_AND_SETTLE_ROW_TYPE, entryRow, EntryRow.SETTLE_WIDTH);
        account.linkEntry(offset);
        indexEntry(account, holdSequence, transferOffset);
        indexEntry(account, account.getSequence(), offset);
    }

    private void finishEntry(Account account, AccountEntry.Type type, long amount, int width) {
        long offset = fillEntry(account, account.getLastEntryOffset(), amount);
        if (context.getRules().storesHistoryRows()) {
            history.appendRow(EntryRow.toRowType(type), entryRow, width);
            context.getStateHash().add(offset + type.getCode(), entryRow, width);
        } else {
            record.clear();
            Level2HistoryFormat.writeEntry(type, entryRow, record);
            context.getStateHash().add(history.appendRecord(record), record);
        }
        account.linkEntry(offset);
        indexEntry(account, account.getSequence(), offset);
    }

    /** Sets the columns that every entry has, and returns the offset that it will get. */
    private long fillEntry(Account account, long previousOffset, long amount) {
        long offset = history.getNextOffset();
        entryRow[EntryRow.PREVIOUS_DISTANCE] = previousOffset == 0 ? 0 : offset - previousOffset;
        entryRow[EntryRow.SEQUENCE] = account.getSequence() + 1;
        entryRow[EntryRow.AMOUNT] = amount;
        entryRow[EntryRow.BALANCE] = account.getBalance();
        entryRow[EntryRow.HELD] = account.getHeld();
        return offset;
    }

    private void indexEntry(Account account, long sequence, long offset) {
        if (sequence % EntryIndex.INTERVAL == 0 && context.getRules().indexesEntries()) {
            record.clear();
            EntryIndex.writeRecord(offset, record);
            appendIndexedRecord(EntryIndex.hashKey(context.getKeyHasher(), account.getId(), sequence));
        }
    }

    private long appendIndexedRecord(long keyHash) {
        long offset = history.appendIndexed(keyHash, record);
        context.getStateHash().add(offset, record);
        return offset;
    }
}
