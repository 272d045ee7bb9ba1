package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.PositionTable;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import org.jspecify.annotations.Nullable;

/**
 * Seals a settlement window on one shard, as an indexed history record. The window's transfers and entries lie from {@code startOffset} to
 * before {@code endOffset}. Its totals follow in {@code partCount} records, and then this one.
 */
public record WindowRecord(int window, long startOffset, long endOffset, int partCount, long timeMillis) {
    /** Keeps a part near the size of a history block. */
    static final int MAX_ROWS_PER_PART = 256;

    private static final int TYPE_CODE = 0x50;
    private static final int PART_TYPE_CODE = 0x51;

    /** Parts have a {@code partNumber} from 1, and this record has 0. No account is negative, so no client can choose this hash. */
    static long hashKey(KeyHasher hasher, int window, int partNumber) {
        return hasher.hashKey(Long.MIN_VALUE, new PackedKey(window, partNumber, null));
    }

    static void writePart(long[] rows, ByteWriter writer) {
        writer.writeByte(PART_TYPE_CODE);
        writer.writeVarLongs(rows);
    }

    /** Returns null if retention has deleted the record of the sealed {@code window}. */
    public static @Nullable WindowRecord findByWindow(HistoryReader history, KeyHasher hasher, int window) {
        return history.findNewest(hashKey(hasher, window, 0), stored -> {
            WindowRecord record = readIfWindow(stored);
            return record != null && record.window == window ? record : null;
        });
    }

    /** Does not advance the content of {@code record}. */
    static @Nullable WindowRecord readIfWindow(HistoryRecord record) {
        ByteReader reader = record.content().duplicate();
        return record.indexed() && !record.hasRow() && reader.readByte() == TYPE_CODE
                ? new WindowRecord(
                        reader.readVarInt(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarInt(),
                        reader.readVarLong())
                : null;
    }

    /** Returns null if retention has deleted a part. */
    public @Nullable PositionTable readTotals(HistoryReader history) {
        HistoryReader.Scan scan = history.scanIndexed(endOffset, partCount);
        if (scan == null) {
            return null;
        }
        PositionTable totals = PositionTable.createWithCounts();
        for (HistoryRecord part : scan.records()) {
            ByteReader reader = part.content();
            if (part.hasRow() || reader.readByte() != PART_TYPE_CODE) {
                throw new MalformedDataException(
                        "a record after offset=%d is no part of the totals of window=%d".formatted(endOffset, window));
            }
            totals.addRows(reader.readVarLongs());
        }
        return totals;
    }

    void writeTo(ByteWriter writer) {
        writer.writeByte(TYPE_CODE);
        writer.writeVarLong(window);
        writer.writeVarLong(startOffset);
        writer.writeVarLong(endOffset);
        writer.writeVarLong(partCount);
        writer.writeVarLong(timeMillis);
    }
}
