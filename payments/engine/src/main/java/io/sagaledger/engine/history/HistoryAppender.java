package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.state.MachineContext;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.HistoryWriter;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Appends entries and transfer records to the history, and adds their bytes to the state hash. */
public final class HistoryAppender {
    private final MachineContext context;
    private final HistoryWriter history;
    private final ByteWriter record = new ByteWriter();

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
        beginEntry(account, type, amount);
        EntryRecord.writeOrigin(account.getId(), id, context.getTimeMillis(), record);
        finishEntry(account);
    }

    /** Records a terminal transfer and returns its offset. */
    public long appendTransfer(TransferRecord transfer) {
        record.clear();
        TransferRecords.writeTransfer(transfer, record);
        long offset = history.appendIndexed(transfer.getKeyHash(), record);
        context.getStateHash().add(offset, record);
        return offset;
    }

    public void appendRefundTotal(RefundTotalRecord total) {
        record.clear();
        total.writeTo(record);
        context.getStateHash()
                .add(history.appendIndexed(RefundTotalRecord.hashKey(context, total.key()), record), record);
    }

    public void appendUpdateKey(long keyHash, UpdateKeyRecord update) {
        record.clear();
        update.writeTo(record);
        context.getStateHash().add(history.appendIndexed(keyHash, record), record);
    }

    /** Records the settlement, which {@code account} already reflects, of the transfer at {@code transferOffset}. */
    public void appendSettleEntry(Account account, long amount, long transferOffset) {
        beginEntry(account, AccountEntry.Type.SETTLE, amount);
        record.writeVarLong(history.getNextOffset() - transferOffset);
        finishEntry(account);
    }

    private void beginEntry(Account account, AccountEntry.Type type, long amount) {
        record.clear();
        EntryRecord.writeChange(account, type, amount, history.getNextOffset(), record);
    }

    private void finishEntry(Account account) {
        long offset = history.appendRecord(record);
        account.linkEntry(offset);
        context.getStateHash().add(offset, record);
    }
}
