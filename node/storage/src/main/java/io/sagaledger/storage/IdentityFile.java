package io.sagaledger.storage;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.storage.file.ChecksummedFile;
import io.sagaledger.storage.file.StorageFileSystem;
import java.io.IOException;

/** The file that names the format version, cluster and node of a data directory. Every version keeps its first field and checksum. */
final class IdentityFile {
    static final String FILE_NAME = "identity";
    static final int FORMAT_VERSION = 3;
    static final int OLDEST_FORMAT_VERSION = 1;

    private static final int MAX_FILE_BYTES = 4096;

    private IdentityFile() {}

    static void writeIdentity(StorageFileSystem fileSystem, String clusterId, int node) throws IOException {
        ByteWriter writer = new ByteWriter();
        writer.writeInt(FORMAT_VERSION);
        writer.writeString(clusterId);
        writer.writeVarLong(node);
        new ChecksummedFile(fileSystem, FILE_NAME).replaceContent(writer);
    }

    /**
     * Throws if the directory belongs to another cluster or node, or has another format. An absent or damaged file is written
     * again. That cannot adopt foreign data, because the identity also salts the checksums of the other files.
     * An older format version is raised before any other file changes, so that its release refuses the directory from then on.
     */
    static void claimDirectory(StorageFileSystem fileSystem, String clusterId, int node) throws IOException {
        ByteReader reader = new ChecksummedFile(fileSystem, FILE_NAME).readContent(MAX_FILE_BYTES);
        if (reader == null) {
            writeIdentity(fileSystem, clusterId, node);
            return;
        }
        int version = reader.readInt();
        if (version < OLDEST_FORMAT_VERSION || version > FORMAT_VERSION) {
            throw new IOException("data directory %s has format version=%d, but this release supports versions %d to %d"
                    .formatted(fileSystem, version, OLDEST_FORMAT_VERSION, FORMAT_VERSION));
        }
        String storedClusterId = reader.readString();
        int storedNode = reader.readVarInt();
        if (!storedClusterId.equals(clusterId) || storedNode != node) {
            throw new IOException("data directory %s belongs to node=%s of cluster=%s, not to node=%s of cluster=%s"
                    .formatted(
                            fileSystem, NodeIds.format(storedNode), storedClusterId, NodeIds.format(node), clusterId));
        }
        if (version < FORMAT_VERSION) {
            writeIdentity(fileSystem, clusterId, node);
        }
    }
}
