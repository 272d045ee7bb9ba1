package io.sagaledger.engine;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.HistoryWriter;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Appends entries and transfer records to the history, and adds their bytes to the state hash. */
final class HistoryAppender {
    private final MachineContext context;
    private final HistoryWriter history;
    private final ByteWriter record = new ByteWriter();

    HistoryAppender(MachineContext context, HistoryWriter history) {
        this.context = context;
        this.history = history;
    }

    long getNextOffset() {
        return history.getNextOffset();
    }

    /** Finds a saga that finished moments ago, without the thread switches of a history read. */
    @Nullable
    Saga findRecentSaga(long keyHash, Predicate<Saga> filter) {
        return TransferRecords.findFirstMatch(history.findRecentRecords(keyHash), context.getShard(), filter);
    }

    /** Records a change that {@code account} already reflects. Only an opening entry has no {@code id}. */
    void appendEntry(Account account, AccountEntry.Type type, long amount, @Nullable TransferId id) {
        beginEntry(account, type, amount);
        EntryRecord.writeOrigin(account.getId(), id, context.getTimeMillis(), record);
        finishEntry(account);
    }

    /** Records the settlement of the transfer that was just appended at {@code transferOffset}. */
    void appendSettleEntry(Account account, long amount, long transferOffset) {
        beginEntry(account, AccountEntry.Type.SETTLE, amount);
        record.writeVarLong(history.getNextOffset() - transferOffset);
        finishEntry(account);
    }

    /** Records a terminal saga and returns its offset. */
    long appendTransfer(Saga saga) {
        record.clear();
        TransferRecords.writeSaga(saga, record);
        long offset = history.appendIndexed(saga.id.keyHash(), record);
        context.getStateHash().add(offset, record);
        return offset;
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
