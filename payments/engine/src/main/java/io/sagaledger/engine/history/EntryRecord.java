package io.sagaledger.engine.history;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferTerms;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An account entry in the history, linked to the account's previous entry.
 *
 * <p>A settle entry omits its account, transfer id, time and window, and points to the record of its transfer, which has them.
 *
 * @param previousOffset 0 in the account's first entry
 * @param impliedHold the entry at {@code previousOffset}, if this entry's row stands for it too
 */
public record EntryRecord(
        long account,
        long previousOffset,
        AccountEntry entry,
        @Nullable EntryRecord impliedHold) {

    static TransferId getTransferId(long[] row) {
        return new TransferId((int) row[EntryRow.ID_SHARD], row[EntryRow.ID_SEQUENCE], row[EntryRow.ID_KEY_HASH]);
    }

    static void setTransferId(long[] row, @Nullable TransferId id) {
        row[EntryRow.ID_SHARD] = id == null ? 0 : id.shard();
        row[EntryRow.ID_SEQUENCE] = id == null ? 0 : id.sequence();
        row[EntryRow.ID_KEY_HASH] = id == null ? 0 : id.keyHash();
    }

    /** Returns the group number in the credit entry {@code record}, or 0. */
    static long getGroupNumber(HistoryRecord record) {
        return record.row().length > EntryRow.GROUP_NUMBER ? record.row()[EntryRow.GROUP_NUMBER] : 0;
    }

    /** Returns the time of the step {@code credit} in the transfer of the credit entry {@code record}. */
    static long getSourceMillis(HistoryRecord record) {
        long[] row = toRowRecord(record).row();
        return row[EntryRow.TIME_MILLIS]
                - (row.length > EntryRow.CREDIT_DELAY_MILLIS ? row[EntryRow.CREDIT_DELAY_MILLIS] : 0);
    }

    private static HistoryRecord toRowRecord(HistoryRecord stored) {
        return stored.hasRow()
                ? stored
                : Level2HistoryFormat.readEntry(stored.content().duplicate());
    }

    /** Returns the entry at {@code offset}, or null if retention dropped it. */
    public static @Nullable EntryRecord readFrom(HistoryReader history, int shard, long offset) {
        HistoryRecord record = history.readRecord(offset);
        if (record != null && TransferRecords.isTransfer(record)) {
            return readImpliedHold(history, shard, offset);
        }
        if (record != null && !isEntry(record)) {
            throw new MalformedDataException("the record at offset=%d is no entry".formatted(offset));
        }
        return record == null ? null : decodeEntry(record, shard, offset, history::readRecord);
    }

    /** Returns the account's previous entry, or null if there is none or retention dropped it. */
    @Nullable
    EntryRecord readPrevious(HistoryReader history, int shard) {
        return impliedHold != null || previousOffset == 0 ? impliedHold : readFrom(history, shard, previousOffset);
    }

    private static @Nullable EntryRecord readImpliedHold(HistoryReader history, int shard, long transferOffset) {
        long[] settleOffset = {0};
        history.visitRecords(transferOffset + 1, (offset, record) -> {
            settleOffset[0] = hasImpliedHold(record) ? offset : 0;
            return false;
        });
        if (settleOffset[0] == 0) {
            throw new MalformedDataException("the transfer at offset=%d implies no entry".formatted(transferOffset));
        }
        EntryRecord settle = readFrom(history, shard, settleOffset[0]);
        return settle == null ? null : settle.impliedHold();
    }

    static boolean hasImpliedHold(HistoryRecord record) {
        return record.rowType() == EntryRow.HOLD_AND_SETTLE_ROW_TYPE;
    }

    /** Does not advance the content of {@code record}. */
    static boolean isEntry(HistoryRecord record) {
        return !record.indexed()
                && record.rowType() != HoldNotice.ROW_TYPE
                && !OperatorWriteRecord.isOperatorWrite(record);
    }

    /** Decodes the entry {@code record}, or returns null if it is a settle entry whose transfer is not in {@code recordsByOffset}. */
    static @Nullable EntryRecord decodeEntry(
            HistoryRecord record, int shard, long offset, LongFunction<@Nullable HistoryRecord> recordsByOffset) {
        return decodeEntry(
                record,
                offset,
                distance -> readTransferOrigin(recordsByOffset.apply(offset - distance), shard, offset - distance));
    }

    /** Decodes an entry that needs no other record, and returns null for a settle entry or another record. {@code previousOffset} is meaningless. */
    static @Nullable EntryRecord readUnlessSettle(HistoryRecord record) {
        return isEntry(record) ? decodeEntry(record, 0, _ -> null) : null;
    }

    private static @Nullable EntryRecord decodeEntry(
            HistoryRecord stored, long offset, LongFunction<@Nullable Origin> settleOrigins) {
        HistoryRecord record = toRowRecord(stored);
        AccountEntry.Type type = EntryRow.fromRowType(record.rowType());
        long[] row = record.row();
        Origin origin = type == AccountEntry.Type.SETTLE
                ? settleOrigins.apply(row[EntryRow.TRANSFER_DISTANCE])
                : new Origin(
                        row[EntryRow.ACCOUNT],
                        type == AccountEntry.Type.OPENING ? null : getTransferId(row),
                        row[EntryRow.TIME_MILLIS],
                        row.length > EntryRow.WINDOW ? (int) row[EntryRow.WINDOW] : SettlementWindow.NONE,
                        null);
        if (origin == null) {
            return null;
        }
        var entry = new AccountEntry(
                row[EntryRow.SEQUENCE],
                origin.id(),
                type,
                row[EntryRow.AMOUNT],
                row[EntryRow.BALANCE],
                row[EntryRow.HELD],
                origin.timeMillis(),
                origin.window());
        long previousOffset = row[EntryRow.PREVIOUS_DISTANCE] == 0 ? 0 : offset - row[EntryRow.PREVIOUS_DISTANCE];
        AccountEntry detailed = origin.terms() == null ? entry : origin.terms().addDetails(origin.account(), entry);
        if (!hasImpliedHold(record)) {
            return new EntryRecord(origin.account(), previousOffset, detailed, null);
        }
        var hold = new AccountEntry(
                entry.sequence() - 1,
                origin.id(),
                AccountEntry.Type.HOLD,
                entry.amount(),
                entry.balance(),
                entry.held() + entry.amount(),
                origin.timeMillis(),
                origin.window());
        return new EntryRecord(
                origin.account(),
                offset - row[EntryRow.TRANSFER_DISTANCE],
                detailed,
                new EntryRecord(origin.account(), previousOffset, hold, null));
    }

    private static @Nullable Origin readTransferOrigin(@Nullable HistoryRecord record, int shard, long transferOffset) {
        if (record == null) {
            return null;
        }
        TransferRecord transfer = TransferRecords.readTransfer(shard, record);
        Stamp settled = transfer.findStep(Step.Name.SETTLE);
        if (settled == null) {
            throw new MalformedDataException(
                    "the transfer at transferOffset=%d has no settle step".formatted(transferOffset));
        }
        return new Origin(
                transfer.getPayer(), transfer.getId(), settled.timeMillis(), transfer.getWindow(), transfer.toTerms());
    }

    private record Origin(
            long account,
            @Nullable TransferId id,
            long timeMillis,
            int window,
            @Nullable TransferTerms terms) {}
}
