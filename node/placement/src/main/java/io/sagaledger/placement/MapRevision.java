package io.sagaledger.placement;

import io.sagaledger.codec.ByteWriter;
import java.util.zip.CRC32C;

/**
 * Orders the cluster maps of one recovery id. A revert that spreads by gossip alone can have the version of another map. The checksum makes every
 * node choose the same one of the two.
 */
public record MapRevision(long version, long checksum) {
    public static MapRevision of(ClusterMap map) {
        // Version 0 follows from each node's own configuration, and so does the worker count of any version.
        if (map.version() == 0) {
            return new MapRevision(0, 0);
        }
        ByteWriter writer = new ByteWriter();
        ClusterMapCodec.writeMap(map.withWorkerCount(1), writer);
        CRC32C checksum = new CRC32C();
        checksum.update(writer.toByteArray());
        return new MapRevision(map.version(), checksum.getValue());
    }

    public boolean isNewerThan(MapRevision other) {
        return version == other.version ? checksum > other.checksum : version > other.version;
    }
}
