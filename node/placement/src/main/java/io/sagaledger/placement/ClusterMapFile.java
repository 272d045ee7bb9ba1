package io.sagaledger.placement;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.placement.recovery.RecoveryIdentity;
import io.sagaledger.storage.file.ChecksummedFile;
import io.sagaledger.storage.file.StorageFileSystem;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The newest cluster map that a node has acted on under {@code recovery}, in its data directory. */
record ClusterMapFile(StorageFileSystem fileSystem, RecoveryIdentity recovery) {
    private static final String FILE_NAME = "cluster-map";
    private static final int MAX_FILE_BYTES = 16 << 20;

    /** Returns null if the file is absent or damaged. The node then learns the map from its peers. */
    @Nullable
    ClusterMap readMap() throws IOException {
        ByteReader reader =
                new ChecksummedFile(fileSystem, recovery.qualifyName(FILE_NAME)).readContent(MAX_FILE_BYTES);
        return reader == null ? null : ClusterMapCodec.readMap(reader);
    }

    void writeMap(ClusterMap map) throws IOException {
        ByteWriter writer = new ByteWriter();
        ClusterMapCodec.writeMap(map, writer);
        new ChecksummedFile(fileSystem, recovery.qualifyName(FILE_NAME)).replaceContent(writer);
    }
}
