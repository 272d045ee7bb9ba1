package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Seals a settlement window on one shard, as an indexed history record. The window's transfers and entries lie from {@code startOffset} to
 * before {@code endOffset}. Its totals are in the records at {@code partOffsets}, of which one has all rows of a participant.
 */
public record WindowRecord(int window, long startOffset, long endOffset, List<Long> partOffsets, long timeMillis) {
    /** Every bank reads its totals from every shard after a close, and then decodes about this many rows. */
    private static final int ROWS_PER_PART = 64;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private static final int TYPE_CODE = 0x50;
    private static final int PART_TYPE_CODE = 0x51;

    /** Parts have a {@code partNumber} from 1, and this record has 0. No account is negative, so no client can choose this hash. */
    static long hashKey(KeyHasher hasher, int window, int partNumber) {
        return hasher.hashKey(Long.MIN_VALUE, new PackedKey(window, partNumber, null));
    }

    static List<long[]> splitTotals(PositionTable totals) {
        int partCount = Math.ceilDiv(totals.size(), ROWS_PER_PART);
        return totals.splitRows(partCount, participantId -> selectPart(participantId, partCount));
    }

    /** Participant ids often have a common stride. */
    private static int selectPart(int participantId, int partCount) {
        return (int) Math.unsignedMultiplyHigh(participantId * GOLDEN_RATIO, partCount);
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
                        reader.readList(ByteReader::readVarLong),
                        reader.readVarLong())
                : null;
    }

    /** Returns the rows of {@code participantId}, which may be {@link Response.Positions#ALL_PARTICIPANTS}, or null if retention has deleted them. */
    public long @Nullable [] readTotals(HistoryReader history, int participantId) {
        List<Long> offsets = participantId == Response.Positions.ALL_PARTICIPANTS || partOffsets.isEmpty()
                ? partOffsets
                : List.of(partOffsets.get(selectPart(participantId, partOffsets.size())));
        PositionTable totals = PositionTable.createWithCounts();
        for (long offset : offsets) {
            HistoryRecord part = history.readRecord(offset);
            if (part == null) {
                return null;
            }
            ByteReader reader = part.content();
            if (part.hasRow() || reader.readByte() != PART_TYPE_CODE) {
                throw new MalformedDataException(
                        "the record at offset=%d is no part of the totals of window=%d".formatted(offset, window));
            }
            totals.addRows(reader.readVarLongs());
        }
        return totals.copyRows(participantId);
    }

    void writeTo(ByteWriter writer) {
        writer.writeByte(TYPE_CODE);
        writer.writeVarLong(window);
        writer.writeVarLong(startOffset);
        writer.writeVarLong(endOffset);
        writer.writeList(partOffsets, (offset, target) -> target.writeVarLong(offset));
        writer.writeVarLong(timeMillis);
    }
}
