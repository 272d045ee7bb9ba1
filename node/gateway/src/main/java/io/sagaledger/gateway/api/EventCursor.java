package io.sagaledger.gateway.api;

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
 * Encodes the cluster id and the next history offset of every shard. Offsets are equal on all replicas, so a cursor is valid at
 * any site of that cluster.
 */
final class EventCursor {
    private static final int FORMAT_VERSION = 2;

    /** The offset of the first record that a shard ever writes. */
    private static final long FIRST_OFFSET = 1;

    private EventCursor() {}

    static String encodeOffsets(long[] offsets, HistoryOrigin origin) {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeString(origin.clusterId());
        writer.writeVarLongs(offsets);
        writer.writeInt(computeChecksum(writer.getArray(), writer.size()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
    }

    /** Returns the offsets by shard, or throws a 400. The checksum keeps a damaged cursor from skipping events. */
    static long[] decodeOffsets(String cursor, int shardCount, HistoryOrigin origin) {
        try {
            ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(cursor));
            int version = reader.readByte();
            String issuerId = reader.readString();
            long[] offsets = reader.readVarLongs();
            int expectedChecksum = computeChecksum(reader.getArray(), reader.getPosition());
            boolean intact =
                    version == FORMAT_VERSION && reader.readInt() == expectedChecksum && !reader.hasRemaining();
            if (!intact
                    || offsets.length != shardCount
                    || Arrays.stream(offsets).anyMatch(offset -> offset < 0)) {
                throw createViolation();
            }
            if (!issuerId.equals(origin.clusterId())) {
                checkWithinBackup(issuerId, offsets, origin.restorePoint());
            }
            // Format 1 issued offset 0 for "the oldest record", without saying which that was. Only the start of the
            // history is certain to skip nothing.
            return Arrays.stream(offsets)
                    .map(offset -> Math.max(offset, FIRST_OFFSET))
                    .toArray();
        } catch (IllegalArgumentException | MalformedDataException exception) {
            throw createViolation();
        }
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
