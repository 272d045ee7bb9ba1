package io.sagaledger.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.IOSupplier;

/**
 * Repeats each change that fails with ENOSPC, so that a full volume blocks its writers like a stalled disk. All those changes are idempotent. A
 * sync is never repeated, because its failure can have discarded data. For the same reason {@code fileSystem} must not report a
 * failed writeback from a later write, as NFS does.
 *
 * @param retryDelay blocks until the next attempt, or throws to end the attempts
 */
public record SpaceAwaitingFileSystem(StorageFileSystem fileSystem, IOConsumer<IOException> retryDelay)
        implements StorageFileSystem {
    /** Java does not expose errno. The launcher selects the locale of this text. */
    private static final String ENOSPC_MESSAGE = "No space left on device";

    private <T> T callWithRetries(IOSupplier<T> change) throws IOException {
        while (true) {
            try {
                return change.get();
            } catch (IOException error) {
                if (!String.valueOf(error.getMessage()).endsWith(ENOSPC_MESSAGE)) {
                    throw error;
                }
                retryDelay.accept(error);
            }
        }
    }

    private void runWithRetries(IORunnable change) throws IOException {
        var _ = callWithRetries(() -> {
            change.run();
            return true;
        });
    }

    @Override
    public StorageFile openFile(String path) throws IOException {
        return new SpaceAwaitingFile(fileSystem.openFile(path));
    }

    @Override
    public StorageFile createFile(String path) throws IOException {
        return new SpaceAwaitingFile(callWithRetries(() -> fileSystem.createFile(path)));
    }

    @Override
    public void createDirectory(String path) throws IOException {
        runWithRetries(() -> fileSystem.createDirectory(path));
    }

    @Override
    public List<String> listDirectory(String path) throws IOException {
        return fileSystem.listDirectory(path);
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        runWithRetries(() -> fileSystem.renameFile(sourcePath, targetPath));
    }

    @Override
    public void deleteIfExists(String path) throws IOException {
        runWithRetries(() -> fileSystem.deleteIfExists(path));
    }

    @Override
    public void syncDirectory(String path) throws IOException {
        fileSystem.syncDirectory(path);
    }

    @Override
    public Closeable lockRoot() throws IOException {
        return callWithRetries(fileSystem::lockRoot);
    }

    @Override
    public String toString() {
        return fileSystem.toString();
    }

    private final class SpaceAwaitingFile implements StorageFile {
        private final StorageFile file;

        SpaceAwaitingFile(StorageFile file) {
            this.file = file;
        }

        @Override
        public long getSize() throws IOException {
            return file.getSize();
        }

        @Override
        public int read(long position, byte[] target, int offset, int length) throws IOException {
            return file.read(position, target, offset, length);
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            runWithRetries(() -> file.write(position, source, offset, length));
        }

        @Override
        public void truncate(long size) throws IOException {
            runWithRetries(() -> file.truncate(size));
        }

        @Override
        public void sync() throws IOException {
            file.sync();
        }

        @Override
        public void evictFromCache(long position, long length) {
            file.evictFromCache(position, length);
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
