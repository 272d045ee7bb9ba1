package io.sagaledger.placement.recovery;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.placement.wire.DataDisposal;
import io.sagaledger.placement.wire.RecoveryFileMessage;
import io.sagaledger.storage.DirectoryReset;
import io.sagaledger.storage.file.ChecksummedFile;
import io.sagaledger.storage.file.StorageFileSystem;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** The {@link RecoveryState} in a data directory. No peer can repair it, so it has two copies. */
public record RecoveryFile(StorageFileSystem fileSystem) {
    /** A cache that is ordered by the settings version, which a forced recovery can lose. */
    public static final String OPERATOR_TOKEN_FILE_NAME = "operator-tokens";

    static final List<String> FILE_NAMES = List.of("recovery", "recovery-copy");

    private static final int MAX_FILE_BYTES = 16 << 20;

    /**
     * Returns the stored state, or else that of a cluster with {@code initialMap} and no forced recovery. Call it before the storage is opened,
     * because it first removes the data that the stored recovery has replaced.
     */
    public RecoveryState loadState(ClusterMap initialMap) throws IOException {
        for (String name : FILE_NAMES) {
            ByteReader reader = new ChecksummedFile(fileSystem, name).readContent(MAX_FILE_BYTES);
            if (reader != null) {
                RecoveryFileMessage message = RecoveryFileMessage.parseFrom(reader.readBytes());
                RecoveryState state = RecoveryState.fromMessage(message.getState());
                if (message.getDisposal() != DataDisposal.DATA_DISPOSAL_KEEP) {
                    disposeData(state, message.getDisposal());
                }
                return state;
            }
        }
        return new RecoveryState(RecoveryIdentity.INITIAL, Set.of(), initialMap);
    }

    private void disposeData(RecoveryState state, DataDisposal disposal) throws IOException {
        Closeable lock = fileSystem.lockRoot();
        try (lock) {
            if (disposal == DataDisposal.DATA_DISPOSAL_DELETE) {
                new DirectoryReset(fileSystem).deleteData();
            } else {
                new DirectoryReset(fileSystem).setDataAside(state.identity().generation());
            }
            fileSystem.deleteIfExists(OPERATOR_TOKEN_FILE_NAME);
            fileSystem.syncDirectory("");
            storeState(state, DataDisposal.DATA_DISPOSAL_KEEP);
        }
    }

    /** Writes the first copy last, so that the second is never the older one and cannot repeat a finished disposal. */
    void storeState(RecoveryState state, DataDisposal disposal) throws IOException {
        byte[] content = RecoveryFileMessage.newBuilder()
                .setState(state.toMessage())
                .setDisposal(disposal)
                .build()
                .toByteArray();
        for (String name : FILE_NAMES.reversed()) {
            var writer = new ByteWriter();
            writer.writeBytes(content);
            new ChecksummedFile(fileSystem, name).replaceContent(writer);
        }
    }
}
