package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.HistoryWriter;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Appends entries and transfer records to the history, and adds them to the state hash. */
public final class HistoryAppender {
    private static final byte[] NO_DETAILS = {};

    private final MachineContext context;
    private final HistoryWriter history;
    private final ByteWriter record = new ByteWriter();
    private final long[] entryRow = new long[EntryRow.MAX_WIDTH];
    private final long[] transferRow = new long[StoredTransferRow.MAX_WIDTH];

    public HistoryAppender(MachineContext context, HistoryWriter history) {
        this.context = context;
        this.history = history;
    }

    public long getNextOffset() {
        return history.getNextOffset();
    }

    /** Finds a transfer that finished moments ago, without the thread switches of a history read. */
    public @Nullable TransferRecord findRecentTransfer(long keyHash, Predicate<TransferRecord> filter) {
        return TransferRecords.findFirstMatch(history.findRecentRecords(keyHash), context.getShard(), filter);
    }

    /** Records a change that {@code account} already reflects. Only an opening entry has no {@code id}. */
    public void appendEntry(Account account, AccountEntry.Type type, long amount, @Nullable TransferId id) {
        setOrigin(account, id);
        finishEntry(account, type, amount, EntryRow.WIDTH);
    }

    /** Like {@link #appendEntry}, for a credit that must prove the commit of the group with {@code groupNumber}. */
    public void appendLegCredit(Account account, long amount, TransferId id, long groupNumber) {
        setOrigin(account, id);
        entryRow[EntryRow.GROUP_NUMBER] = groupNumber;
        finishEntry(account, AccountEntry.Type.CREDIT, amount, EntryRow.LEG_CREDIT_WIDTH);
    }

    /** Like {@link #appendEntry}, for an irrevocable credit that the payer's shard settled at its log time {@code sourceMillis}. */
    public void appendCredit(Account account, long amount, TransferId id, long sourceMillis) {
        setOrigin(account, id);
        entryRow[EntryRow.GROUP_NUMBER] = 0;
        entryRow[EntryRow.CREDIT_DELAY_MILLIS] = context.getTimeMillis() - sourceMillis;
        finishEntry(account, AccountEntry.Type.CREDIT, amount, EntryRow.MAX_WIDTH);
    }

    private void setOrigin(Account account, @Nullable TransferId id) {
        entryRow[EntryRow.ACCOUNT] = account.getId();
        entryRow[EntryRow.TIME_MILLIS] = context.getTimeMillis();
        EntryRecord.setTransferId(entryRow, id);
    }

    /** Records a terminal transfer and returns its offset. */
    public long appendTransfer(TransferRecord transfer) {
        if (!context.getRules().storesHistoryRows()) {
            record.clear();
            Level2HistoryFormat.writeTransfer(transfer, record);
            return appendIndexedRecord(transfer.getKeyHash());
        }
        int rowType = StoredTransferRow.fillRow(transfer.values, transferRow);
        int width = StoredTransferRow.getWidth(transferRow);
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

    private void finishEntry(Account account, AccountEntry.Type type, long amount, int width) {
        long offset = history.getNextOffset();
        long previousOffset = account.getLastEntryOffset();
        entryRow[EntryRow.PREVIOUS_DISTANCE] = previousOffset == 0 ? 0 : offset - previousOffset;
        entryRow[EntryRow.SEQUENCE] = account.getSequence() + 1;
        entryRow[EntryRow.AMOUNT] = amount;
        entryRow[EntryRow.BALANCE] = account.getBalance();
        entryRow[EntryRow.HELD] = account.getHeld();
        if (context.getRules().storesHistoryRows()) {
            history.appendRow(EntryRow.toRowType(type), entryRow, width);
            context.getStateHash().add(offset + type.getCode(), entryRow, width);
        } else {
            record.clear();
            Level2HistoryFormat.writeEntry(type, entryRow, record);
            context.getStateHash().add(history.appendRecord(record), record);
        }
        account.linkEntry(offset);
        if (account.getSequence() % EntryIndex.INTERVAL == 0
                && context.getRules().indexesEntries()) {
            record.clear();
            EntryIndex.writeRecord(offset, record);
            appendIndexedRecord(EntryIndex.hashKey(context.getKeyHasher(), account.getId(), account.getSequence()));
        }
    }

    private long appendIndexedRecord(long keyHash) {
        long offset = history.appendIndexed(keyHash, record);
        context.getStateHash().add(offset, record);
        return offset;
    }
}
