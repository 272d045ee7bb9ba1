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
 * @param offsets the next history offset of each shard of {@code partition}
 * @param historyChecksums element {@code i} combines the checksums of the bytes before the elements of {@code offsets} whose index equals {@code i} modulo its length. It is
 *     {@code UNKNOWN_CHECKSUM} if retention has deleted any of those bytes.
 * @param predatesGenerations whether this cluster issued the cursor in a format without a checksum, so that any generation can have replaced what it covers
 */
record EventCursor(EventPartition partition, long[] offsets, int[] historyChecksums, boolean predatesGenerations) {
    private static final int FORMAT_VERSION = 4;

    /** Adds the partition. A cursor of all shards does not use it. */
    private static final int PARTITION_FORMAT_VERSION = 5;

    /** Keeps the cursor of the largest cluster within the limit of a request line. */
    private static final int MAX_CHECKSUM_COUNT = 64;

    /** Has no checksum of the history. Version 3 has one for all shards. */
    private static final int LEVEL1_FORMAT_VERSION = 2;

    /** The offset of the first record that a shard ever writes. */
    private static final long FIRST_OFFSET = 1;

    static EventCursor create(EventPartition partition, EventPositions positions) {
        long[] offsets = Arrays.stream(partition.listShards(positions.offsets().length))
                .mapToLong(shard -> positions.offsets()[shard])
                .toArray();
        int[] checksums =
                combineChecksums(selectChecksums(partition, positions), Math.min(offsets.length, MAX_CHECKSUM_COUNT));
        return new EventCursor(partition, offsets, checksums, false);
    }

    private static int[] selectChecksums(EventPartition partition, EventPositions positions) {
        return Arrays.stream(partition.listShards(positions.checksums().length))
                .map(shard -> positions.checksums()[shard])
                .toArray();
    }

    /** {@code shard} must be in the cursor's partition. */
    long getOffset(int shard) {
        return offsets[shard / partition.count()];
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
        boolean partitioned = !partition.equals(EventPartition.ALL);
        writer.writeByte(partitioned ? PARTITION_FORMAT_VERSION : FORMAT_VERSION);
        writer.writeString(origin.clusterId());
        if (partitioned) {
            writer.writeVarLong(partition.index());
            writer.writeVarLong(partition.count());
        }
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
            EventPartition partition = version == PARTITION_FORMAT_VERSION
                    ? new EventPartition(reader.readVarInt(), reader.readVarInt())
                    : EventPartition.ALL;
            long[] offsets = reader.readVarLongs();
            int[] historyChecksums =
                    new int[version >= FORMAT_VERSION ? Math.min(offsets.length, MAX_CHECKSUM_COUNT) : 1];
            Arrays.setAll(
                    historyChecksums, _ -> version == LEVEL1_FORMAT_VERSION ? UNKNOWN_CHECKSUM : reader.readInt());
            int expectedChecksum = computeChecksum(reader.getArray(), reader.getPosition());
            boolean intact = version >= LEVEL1_FORMAT_VERSION
                    && version <= PARTITION_FORMAT_VERSION
                    && reader.readInt() == expectedChecksum
                    && !reader.hasRemaining();
            if (!intact
                    || partition.index() < 0
                    || partition.index() >= partition.count()
                    || partition.count() > shardCount
                    || offsets.length != partition.listShards(shardCount).length
                    || Arrays.stream(offsets).anyMatch(offset -> offset < 0)) {
                throw createViolation();
            }
            if (!issuerId.equals(origin.clusterId())) {
                checkWithinBackup(issuerId, partition.listShards(shardCount), offsets, origin.restorePoint());
            }
            // Level 1 issued offset 0 for "the oldest record", without saying which that was. Only the start of the
            // history is certain to skip nothing.
            Arrays.setAll(offsets, shard -> Math.max(offsets[shard], FIRST_OFFSET));
            return new EventCursor(
                    partition,
                    offsets,
                    historyChecksums,
                    version == LEVEL1_FORMAT_VERSION && issuerId.equals(origin.clusterId()));
        } catch (IllegalArgumentException | MalformedDataException exception) {
            throw createViolation();
        }
    }

    /** Returns whether other records now precede the same offsets, as they can after a forced recovery that lost writes. */
    boolean hasDivergedFrom(EventPositions positions) {
        int[] current = combineChecksums(selectChecksums(partition, positions), historyChecksums.length);
        return IntStream.range(0, current.length)
                .anyMatch(index -> historyChecksums[index] != UNKNOWN_CHECKSUM
                        && current[index] != UNKNOWN_CHECKSUM
                        && historyChecksums[index] != current[index]);
    }

    /** Beyond the backup, equal offsets denote different events in the source cluster and the restored one. */
    private static void checkWithinBackup(
            String issuerId, int[] shards, long[] offsets, @Nullable RestorePoint restorePoint) {
        if (restorePoint == null || !restorePoint.sourceClusterId().equals(issuerId)) {
            throw Fields.createViolation(Field.CURSOR, "was issued by another cluster");
        }
        if (IntStream.range(0, offsets.length)
                .anyMatch(index -> offsets[index] > restorePoint.endOffsets().get(shards[index]))) {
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
