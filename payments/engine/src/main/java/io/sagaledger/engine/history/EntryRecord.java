package io.sagaledger.engine.history;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An account entry in the history, linked to the account's previous entry.
 *
 * <p>A settle entry omits its account, transfer id and time, and points to the record of its transfer, which has them.
 *
 * @param previousOffset 0 in the account's first entry
 */
public record EntryRecord(long account, long previousOffset, AccountEntry entry) {

    static TransferId getTransferId(long[] row) {
        return new TransferId((int) row[EntryRow.ID_SHARD], row[EntryRow.ID_SEQUENCE], row[EntryRow.ID_KEY_HASH]);
    }

    static void setTransferId(long[] row, @Nullable TransferId id) {
        row[EntryRow.ID_SHARD] = id == null ? 0 : id.shard();
        row[EntryRow.ID_SEQUENCE] = id == null ? 0 : id.sequence();
        row[EntryRow.ID_KEY_HASH] = id == null ? 0 : id.keyHash();
    }

    /** Returns the entry at {@code offset}, or null if retention dropped it. */
    public static @Nullable EntryRecord readFrom(HistoryReader history, int shard, long offset) {
        HistoryRecord record = history.readRecord(offset);
        if (record != null && record.indexed()) {
            throw new MalformedDataException("the record at offset=%d is no entry".formatted(offset));
        }
        return record == null
                ? null
                : decodeEntry(record, offset, distance -> readTransferOrigin(history, shard, offset - distance));
    }

    /** Decodes an entry that needs no other record, and returns null for a settle entry or another record. {@code previousOffset} is meaningless. */
    static @Nullable EntryRecord readUnlessSettle(HistoryRecord record) {
        return record.indexed() || OperatorWriteRecord.isOperatorWrite(record)
                ? null
                : decodeEntry(record, 0, _ -> null);
    }

    private static @Nullable EntryRecord decodeEntry(
            HistoryRecord stored, long offset, LongFunction<@Nullable Origin> settleOrigins) {
        HistoryRecord record = stored.hasRow() ? stored : Level2HistoryFormat.readEntry(stored.content());
        AccountEntry.Type type = EntryRow.fromRowType(record.rowType());
        long[] row = record.row();
        Origin origin = type == AccountEntry.Type.SETTLE
                ? settleOrigins.apply(row[EntryRow.TRANSFER_DISTANCE])
                : new Origin(
                        row[EntryRow.ACCOUNT],
                        type == AccountEntry.Type.OPENING ? null : getTransferId(row),
                        row[EntryRow.TIME_MILLIS]);
        if (origin == null) {
            return null;
        }
        return new EntryRecord(
                origin.account(),
                row[EntryRow.PREVIOUS_DISTANCE] == 0 ? 0 : offset - row[EntryRow.PREVIOUS_DISTANCE],
                new AccountEntry(
                        row[EntryRow.SEQUENCE],
                        origin.id(),
                        type,
                        row[EntryRow.AMOUNT],
                        row[EntryRow.BALANCE],
                        row[EntryRow.HELD],
                        origin.timeMillis()));
    }

    /** Returns the time of the first retained entry from about {@code minOffset} that has its own time, or {@link Long#MAX_VALUE}. */
    public static long readFirstEntryMillis(HistoryReader history, long minOffset) {
        long[] timeMillis = {Long.MAX_VALUE};
        history.visitRecords(minOffset, stored -> {
            EntryRecord record = readUnlessSettle(stored);
            if (record != null) {
                timeMillis[0] = record.entry().timeMillis();
            }
            return record == null;
        });
        return timeMillis[0];
    }

    private static @Nullable Origin readTransferOrigin(HistoryReader history, int shard, long transferOffset) {
        HistoryRecord record = history.readRecord(transferOffset);
        if (record == null) {
            return null;
        }
        TransferRecord transfer = TransferRecords.readTransfer(shard, record);
        Stamp settled = transfer.findStep(Step.Name.SETTLE);
        if (settled == null) {
            throw new MalformedDataException(
                    "the transfer at transferOffset=%d has no settle step".formatted(transferOffset));
        }
        return new Origin(transfer.getPayer(), transfer.getId(), settled.timeMillis());
    }

    private record Origin(long account, @Nullable TransferId id, long timeMillis) {}
}
