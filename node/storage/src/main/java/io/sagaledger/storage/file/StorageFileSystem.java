package io.sagaledger.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/**
 * The files under one data directory, with POSIX semantics. Paths are relative and separated by "/"; "" is the root. A
 * created, renamed or deleted entry is durable only after {@link #syncDirectory} of its parent. An open file stays usable
 * after it is renamed, replaced or deleted. Implementations that are used by several threads must be thread-safe.
 */
public interface StorageFileSystem {
    /** Opens an existing file for reading and writing, or throws {@link java.nio.file.NoSuchFileException}. */
    StorageFile openFile(String path) throws IOException;

    /** Creates an empty file, truncating an existing one. */
    StorageFile createFile(String path) throws IOException;

    /** Creates a directory, unless it exists. Its parent must exist. */
    void createDirectory(String path) throws IOException;

    /** Returns the sorted names of the entries of a directory, or an empty list if it does not exist. */
    List<String> listDirectory(String path) throws IOException;

    /** Atomically renames a file or directory within its parent. A file replaces {@code targetPath}. */
    void renameFile(String sourcePath, String targetPath) throws IOException;

    /** Deletes a file or an empty directory, if it exists. */
    void deleteIfExists(String path) throws IOException;

    void syncDirectory(String path) throws IOException;

    /** Excludes other processes until the result is closed or the process ends. Throws if the lock is held. */
    Closeable lockRoot() throws IOException;
}
