package io.sagaledger.server.config;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.storage.file.ChecksummedFile;
import io.sagaledger.storage.file.StorageFileSystem;
import java.io.IOException;

/**
 * The configuration keys on which a data directory's content depends. Peers compare them too, but that cannot detect an edit on all
 * nodes: another {@code key_hash_seed} would execute retries again, and another placement would delete replicas.
 */
public record FixedSettingsFile(StorageFileSystem fileSystem) {
    private static final String FILE_NAME = "fixed-settings";
    private static final int FORMAT_VERSION = 2;
    private static final int LEVEL_1_FORMAT_VERSION = 1;
    private static final int MAX_FILE_BYTES = 4096;

    /** Throws {@link ConfigException} if {@code cluster} differs from the stored values. Writes an absent or damaged file again. */
    public void checkSettings(ClusterIdentity cluster) throws IOException {
        ByteReader stored = new ChecksummedFile(fileSystem, FILE_NAME).readContent(MAX_FILE_BYTES);
        if (stored == null) {
            writeSettings(cluster);
            return;
        }
        int version = stored.readInt();
        if (version != LEVEL_1_FORMAT_VERSION) {
            checkEqual("format version", FORMAT_VERSION, version);
        }
        checkEqual("shards", cluster.shardCount(), stored.readInt());
        checkEqual("initial_nodes_per_site", cluster.initialNodesPerSite(), stored.readInt());
        if (stored.readLong() != cluster.keyHashSeed()) {
            throw new ConfigException("key_hash_seed differs from the value with which data directory %s was written"
                    .formatted(fileSystem));
        }
        checkEqual(
                "initial_feature_level",
                cluster.initialFeatureLevel(),
                version == LEVEL_1_FORMAT_VERSION ? FeatureLevel.LEVEL_2 : stored.readInt());
    }

    void writeSettings(ClusterIdentity cluster) throws IOException {
        ByteWriter writer = new ByteWriter();
        writer.writeInt(FORMAT_VERSION);
        writer.writeInt(cluster.shardCount());
        writer.writeInt(cluster.initialNodesPerSite());
        writer.writeLong(cluster.keyHashSeed());
        writer.writeInt(cluster.initialFeatureLevel());
        new ChecksummedFile(fileSystem, FILE_NAME).replaceContent(writer);
    }

    private void checkEqual(String key, int value, int storedValue) {
        if (value != storedValue) {
            throw new ConfigException("%s=%d, but data directory %s was written with %s=%d"
                    .formatted(key, value, fileSystem, key, storedValue));
        }
    }
}
