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
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.Arrays;
import java.util.Base64;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A position in the event stream. Histories are equal on all replicas, so a cursor is valid at any site of its cluster.
 *
 * @param offsets the next history offset of every shard
 * @param historyChecksums element {@code i} combines the checksums of the bytes before the offsets of the shards that equal {@code i} modulo its length. It is
 *     {@code UNKNOWN_CHECKSUM} if retention has deleted any of those bytes.
 * @param predatesGenerations whether this cluster issued the cursor in a format without a checksum, so that any generation can have replaced what it covers
 */
record EventCursor(long[] offsets, int[] historyChecksums, boolean predatesGenerations) {
    private static final int FORMAT_VERSION = 4;

    /** Has one checksum for all shards. Gateways without feature level 4 read no later version. */
    private static final int SINGLE_CHECKSUM_FORMAT_VERSION = 3;

    /** Keeps the cursor of the largest cluster within the limit of a request line. */
    private static final int MAX_CHECKSUM_COUNT = 64;

    /** The released version, which has no checksum of the history. */
    private static final int LEVEL1_FORMAT_VERSION = 2;

    /** The offset of the first record that a shard ever writes. */
    private static final long FIRST_OFFSET = 1;

    /** {@code shardChecksums} are those of the pages that end at {@code offsets}. */
    static EventCursor create(long[] offsets, int[] shardChecksums, int featureLevel) {
        int count = featureLevel < FeatureLevel.LEVEL_4 ? 1 : Math.min(offsets.length, MAX_CHECKSUM_COUNT);
        return new EventCursor(offsets, combineChecksums(shardChecksums, count), false);
    }

    private static int[] combineChecksums(int[] shardChecksums, int count) {
        int[] combined = new int[count];
        Arrays.setAll(combined, index -> {
            int[] checksums = IntStream.iterate(index, shard -> shard < shardChecksums.length, shard -> shard + count)
                    .map(shard -> shardChecksums[shard])
                    .toArray();
            boolean known = Arrays.stream(checksums).noneMatch(checksum -> checksum == UNKNOWN_CHECKSUM);
            return known ? Arrays.hashCode(checksums) | 1 : UNKNOWN_CHECKSUM;
        });
        return combined;
    }

    String encodeCursor(HistoryOrigin origin) {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(historyChecksums.length == 1 ? SINGLE_CHECKSUM_FORMAT_VERSION : FORMAT_VERSION);
        writer.writeString(origin.clusterId());
        writer.writeVarLongs(offsets);
        Arrays.stream(historyChecksums).forEach(writer::writeInt);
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
            int[] historyChecksums =
                    new int[version == FORMAT_VERSION ? Math.min(offsets.length, MAX_CHECKSUM_COUNT) : 1];
            Arrays.setAll(
                    historyChecksums, _ -> version == LEVEL1_FORMAT_VERSION ? UNKNOWN_CHECKSUM : reader.readInt());
            int expectedChecksum = computeChecksum(reader.getArray(), reader.getPosition());
            boolean intact = version >= LEVEL1_FORMAT_VERSION
                    && version <= FORMAT_VERSION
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
                    offsets, historyChecksums, version == LEVEL1_FORMAT_VERSION && issuerId.equals(origin.clusterId()));
        } catch (IllegalArgumentException | MalformedDataException exception) {
            throw createViolation();
        }
    }

    /** Returns whether other records now precede the same offsets, as they can after a forced recovery that lost writes. */
    boolean hasDivergedFrom(int[] shardChecksums) {
        int[] current = combineChecksums(shardChecksums, historyChecksums.length);
        return IntStream.range(0, current.length)
                .anyMatch(index -> historyChecksums[index] != UNKNOWN_CHECKSUM
                        && current[index] != UNKNOWN_CHECKSUM
                        && historyChecksums[index] != current[index]);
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
