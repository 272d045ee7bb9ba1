package io.sagaledger.storage;

import io.sagaledger.storage.file.StorageFileSystem;
import io.sagaledger.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.List;

/** Makes a locked data directory that is not open count as a lost disk. After a crash, the caller repeats the call. */
public record DirectoryReset(StorageFileSystem fileSystem) {
    /** Renames the WAL and the replicas to set-aside directories whose names contain {@code generation}. */
    public void setDataAside(long generation) throws IOException {
        for (String path : listDataDirectories()) {
            NodeStorage.renameDirectory(fileSystem, path, NodeStorage.SET_ASIDE_PREFIX + path + "-" + generation + "-");
        }
    }

    public void deleteData() throws IOException {
        for (String path : listDataDirectories()) {
            NodeStorage.deleteDirectory(fileSystem, path);
        }
    }

    private List<String> listDataDirectories() throws IOException {
        return fileSystem.listDirectory("").stream()
                .filter(NodeStorage.SHARD_DIRECTORY.asMatchPredicate().or(WriteAheadLog.DIRECTORY::equals))
                .toList();
    }
}
