package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads terminal transfers from indexed history records, and looks them up. Safe on any thread. */
public final class TransferRecords {

    private TransferRecords() {}

    /** Returns whether {@code record} is a transfer. Does not advance its content. */
    static boolean isTransfer(HistoryRecord record) {
        return record.hasRow()
                ? StoredTransferRow.isTransfer(record.rowType())
                : record.indexed() && Level2HistoryFormat.isTransfer(record.content());
    }

    static TransferRecord readTransfer(int shard, HistoryRecord record) {
        if (!isTransfer(record)) {
            throw new MalformedDataException("the record with rowType=%d is no transfer".formatted(record.rowType()));
        }
        TransferRecord transfer =
                record.hasRow() ? readStoredRow(shard, record) : Level2HistoryFormat.readTransfer(shard, record);
        transfer.setState(transfer.getReason() == null ? TransferState.COMPLETED : TransferState.COMPENSATED);
        return transfer;
    }

    private static TransferRecord readStoredRow(int shard, HistoryRecord record) {
        var transfer = new TransferRecord();
        StoredTransferRow.readRow(record.row(), transfer.values);
        TransferRow.KEY_HASH.set(transfer.values, record.keyHash());
        transfer.shard = shard;
        ByteReader content = record.content();
        if (content.hasRemaining()) {
            transfer.details = Arrays.copyOfRange(
                    content.getArray(), content.getPosition(), content.getPosition() + content.getRemaining());
        }
        return transfer;
    }

    /** Returns the first transfer that satisfies {@code filter}, which resolves hash collisions. */
    public static @Nullable TransferRecord findFirstMatch(
            List<HistoryRecord> records, int shard, Predicate<TransferRecord> filter) {
        for (HistoryRecord record : records) {
            TransferRecord transfer = isTransfer(record) ? readTransfer(shard, record) : null;
            if (transfer != null && filter.test(transfer)) {
                return transfer;
            }
        }
        return null;
    }

    public static @Nullable TransferRecord findById(HistoryReader history, TransferId id) {
        return findById(history, id, Long.MIN_VALUE);
    }

    /** Reads no archived record before {@code minTimeMillis}. */
    public static @Nullable TransferRecord findById(HistoryReader history, TransferId id, long minTimeMillis) {
        return findNewest(
                history,
                id.shard(),
                id.keyHash(),
                minTimeMillis,
                transfer -> transfer.getId().equals(id));
    }

    /** Returns the newest transfer with {@code keyHash} that satisfies {@code filter}, even if its key has expired. */
    public static @Nullable TransferRecord findNewest(
            HistoryReader history, int shard, long keyHash, long minTimeMillis, Predicate<TransferRecord> filter) {
        return history.findNewest(keyHash, minTimeMillis, record -> findFirstMatch(List.of(record), shard, filter));
    }
}
