package io.sagaledger.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A subdirectory of the data directory, which owns the files opened through it. After {@link #close} every operation fails,
 * so a task that is still running cannot change the files of a successor.
 */
public final class Directory implements Closeable {
    private final StorageFileSystem fileSystem;
    private final String path;
    private final long salt;
    private final List<StorageFile> openFiles = new ArrayList<>();
    private boolean closed;

    private Directory(StorageFileSystem fileSystem, String path, long salt) {
        this.fileSystem = fileSystem;
        this.path = path;
        this.salt = salt;
    }

    /** Opens or durably creates {@code path}. Data written under another {@code owner} or path fails verification. */
    public static Directory open(StorageFileSystem fileSystem, String path, String owner) throws IOException {
        fileSystem.createDirectory(path);
        fileSystem.syncDirectory("");
        return new Directory(fileSystem, path, computeSalt(path, owner));
    }

    public static long computeSalt(String path, String owner) {
        return Checksums.deriveSalt(owner + "/" + path);
    }

    /** Returns the base of the checksum salts of this directory's files. */
    public long getSalt() {
        return salt;
    }

    public synchronized List<String> listFiles() throws IOException {
        checkOpen();
        return fileSystem.listDirectory(path);
    }

    public synchronized StorageFile openFile(String name) throws IOException {
        openFiles.add(fileSystem.openFile(resolvePath(name)));
        return openFiles.getLast();
    }

    public synchronized StorageFile createFile(String name) throws IOException {
        openFiles.add(fileSystem.createFile(resolvePath(name)));
        return openFiles.getLast();
    }

    /** Returns a file that has a descriptor only while {@code descriptors} has room. It must exist when it is used, and keep its name. */
    public synchronized StorageFile openCachedFile(String name, DescriptorCache descriptors) throws IOException {
        checkOpen();
        openFiles.add(descriptors.createHandle(() -> fileSystem.openFile(resolvePath(name))));
        return openFiles.getLast();
    }

    public void closeFile(StorageFile file) throws IOException {
        synchronized (this) {
            openFiles.remove(file);
        }
        // Closing a deleted file frees its blocks, which is too slow to do under the lock.
        file.close();
    }

    public synchronized void renameFile(String sourceName, String targetName) throws IOException {
        fileSystem.renameFile(resolvePath(sourceName), resolvePath(targetName));
    }

    public synchronized void deleteFile(String name) throws IOException {
        fileSystem.deleteIfExists(resolvePath(name));
    }

    /** Deletes and closes {@code file}. It leaves {@link #getOpenFileBytes} first, which would reopen a cached file by its name. */
    public void deleteOpenFile(String name, StorageFile file) throws IOException {
        synchronized (this) {
            checkOpen();
            openFiles.remove(file);
        }
        try (file) {
            deleteFile(name);
        }
    }

    public synchronized long getOpenFileBytes() throws IOException {
        long totalBytes = 0;
        for (StorageFile file : openFiles) {
            totalBytes += file.getSize();
        }
        return totalBytes;
    }

    /** Makes creations, renames and deletions durable. */
    public void syncEntries() throws IOException {
        checkOpen();
        fileSystem.syncDirectory(path);
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        while (!openFiles.isEmpty()) {
            openFiles.removeLast().close();
        }
    }

    private String resolvePath(String name) throws IOException {
        checkOpen();
        return path + "/" + name;
    }

    private synchronized void checkOpen() throws IOException {
        if (closed) {
            throw new IOException("directory %s is closed".formatted(path));
        }
    }
}
