package io.sagaledger.gateway.api;

import static io.sagaledger.replica.machine.HistoryReader.UNKNOWN_CHECKSUM;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.gateway.HistoryOrigin;
import io.sagaledger.gateway.HistoryOrigin.RestorePoint;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.model.api.Field;
import java.util.Arrays;
import java.util.Base64;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A position in the event stream. Histories are equal on all replicas, so a cursor is valid at any site of its cluster.
 *
 * @param offsets the next history offset of every shard
 * @param historyChecksum combines the checksums of the bytes before {@code offsets}, or is {@code UNKNOWN_CHECKSUM}
 * @param predatesGenerations whether this cluster issued the cursor in a format without a checksum, so that any generation can have replaced what it covers
 */
record EventCursor(long[] offsets, int historyChecksum, boolean predatesGenerations) {
    private static final int FORMAT_VERSION = 3;

    /** The released version, which has no {@code historyChecksum}. */
    private static final int LEVEL1_FORMAT_VERSION = 2;

    /** The offset of the first record that a shard ever writes. */
    private static final long FIRST_OFFSET = 1;

    /** {@code shardChecksums} are those of the pages that end at {@code offsets}. */
    static EventCursor create(long[] offsets, int[] shardChecksums) {
        boolean known = Arrays.stream(shardChecksums).noneMatch(checksum -> checksum == UNKNOWN_CHECKSUM);
        return new EventCursor(offsets, known ? Arrays.hashCode(shardChecksums) | 1 : UNKNOWN_CHECKSUM, false);
    }

    String encodeCursor(HistoryOrigin origin) {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeString(origin.clusterId());
        writer.writeVarLongs(offsets);
        writer.writeInt(historyChecksum);
        writer.writeInt(computeChecksum(writer.getArray(), writer.size()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
    }

    /** Throws a 400 for an invalid cursor. The checksum of its text keeps a damaged cursor from skipping events. */
    static EventCursor decodeCursor(String cursor, int shardCount, HistoryOrigin origin) {
        try {
            ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(cursor));
            int version = reader.readByte();
            String issuerId = reader.readString();
            long[] offsets = reader.readVarLongs();
            int historyChecksum = version == LEVEL1_FORMAT_VERSION ? UNKNOWN_CHECKSUM : reader.readInt();
            int expectedChecksum = computeChecksum(reader.getArray(), reader.getPosition());
            boolean intact = (version == FORMAT_VERSION || version == LEVEL1_FORMAT_VERSION)
                    && reader.readInt() == expectedChecksum
                    && !reader.hasRemaining();
            if (!intact
                    || offsets.length != shardCount
                    || Arrays.stream(offsets).anyMatch(offset -> offset < 0)) {
                throw createViolation();
            }
            if (!issuerId.equals(origin.clusterId())) {
                checkWithinBackup(issuerId, offsets, origin.restorePoint());
            }
            // Level 1 issued offset 0 for "the oldest record", without saying which that was. Only the start of the
            // history is certain to skip nothing.
            Arrays.setAll(offsets, shard -> Math.max(offsets[shard], FIRST_OFFSET));
            return new EventCursor(
                    offsets, historyChecksum, version == LEVEL1_FORMAT_VERSION && issuerId.equals(origin.clusterId()));
        } catch (IllegalArgumentException | MalformedDataException exception) {
            throw createViolation();
        }
    }

    /** Returns whether other records now precede the same offsets, as they can after a forced recovery that lost writes. */
    boolean hasDivergedFrom(EventCursor current) {
        return historyChecksum != UNKNOWN_CHECKSUM
                && current.historyChecksum != UNKNOWN_CHECKSUM
                && historyChecksum != current.historyChecksum;
    }

    /** Beyond the backup, equal offsets denote different events in the source cluster and the restored one. */
    private static void checkWithinBackup(String issuerId, long[] offsets, @Nullable RestorePoint restorePoint) {
        if (restorePoint == null || !restorePoint.sourceClusterId().equals(issuerId)) {
            throw Fields.createViolation(Field.CURSOR, "was issued by another cluster");
        }
        if (IntStream.range(0, offsets.length)
                .anyMatch(shard -> offsets[shard] > restorePoint.endOffsets().get(shard))) {
            throw Fields.createViolation(
                    Field.CURSOR,
                    "was issued after the backup from which this cluster was restored; use an earlier cursor or none");
        }
    }

    private static ApiException createViolation() {
        return Fields.createViolation(Field.CURSOR, "must be 'now' or a cursor from this cluster's event stream");
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
