package io.sagaledger.storage.file;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the descriptors of the files whose number grows with the history. Such a file is opened when it is used, and the least recently
 * used ones are closed. A file stays open during an operation, and from a write until its sync, which could otherwise miss a write error.
 * Thread-safe.
 */
public final class DescriptorCache {
    /** Opens the file again under the same name. */
    @FunctionalInterface
    interface Opener {
        StorageFile openFile() throws IOException;
    }

    @FunctionalInterface
    private interface Operation {
        long applyTo(StorageFile file) throws IOException;
    }

    private final int maxOpenCount;

    /** From the least to the most recently used. This cache's lock guards it and the fields of all its files. */
    private final SequencedSet<CachedFile> openFiles = new LinkedHashSet<>();

    public DescriptorCache(int maxOpenCount) {
        this.maxOpenCount = maxOpenCount;
    }

    StorageFile createHandle(Opener opener) {
        return new CachedFile(opener);
    }

    private synchronized List<StorageFile> removeExcessFiles() {
        List<StorageFile> removed = new ArrayList<>();
        for (Iterator<CachedFile> files = openFiles.iterator(); openFiles.size() > maxOpenCount && files.hasNext(); ) {
            CachedFile candidate = files.next();
            if (candidate.userCount == 0 && !candidate.unsynced) {
                files.remove();
                removed.add(Objects.requireNonNull(candidate.file));
                candidate.file = null;
            }
        }
        return removed;
    }

    private final class CachedFile implements StorageFile {
        private final Opener opener;
        private @Nullable StorageFile file;
        private int userCount;
        private boolean closed;

        /** Only one thread at a time writes and syncs. */
        private volatile boolean unsynced;

        CachedFile(Opener opener) {
            this.opener = opener;
        }

        @Override
        public long getSize() throws IOException {
            return runOperation(StorageFile::getSize);
        }

        @Override
        public int read(long position, byte[] target, int offset, int length) throws IOException {
            return (int) runOperation(open -> open.read(position, target, offset, length));
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            unsynced = true;
            runOperation(open -> {
                open.write(position, source, offset, length);
                return 0;
            });
        }

        @Override
        public void truncate(long size) throws IOException {
            runOperation(open -> {
                open.truncate(size);
                return 0;
            });
        }

        @Override
        public void sync() throws IOException {
            runOperation(open -> {
                open.sync();
                unsynced = false;
                return 0;
            });
        }

        @Override
        public void evictFromCache(long position, long length) {
            try {
                runOperation(open -> {
                    open.evictFromCache(position, length);
                    return 0;
                });
            } catch (IOException _) {
                // It is only advice. A read or the scrub reports a file that cannot be opened.
            }
        }

        @Override
        public void close() throws IOException {
            StorageFile open;
            synchronized (DescriptorCache.this) {
                closed = true;
                open = file;
                file = null;
                openFiles.remove(this);
            }
            if (open != null) {
                open.close();
            }
        }

        private long runOperation(Operation operation) throws IOException {
            StorageFile open;
            synchronized (DescriptorCache.this) {
                userCount++;
                open = file;
                if (open != null) {
                    openFiles.addLast(this);
                }
            }
            try {
                return operation.applyTo(open != null ? open : reopenFile());
            } finally {
                synchronized (DescriptorCache.this) {
                    userCount--;
                }
            }
        }

        /** Opens and closes files outside the lock, because either can wait for the disk. */
        private StorageFile reopenFile() throws IOException {
            StorageFile opened = opener.openFile();
            StorageFile adopted;
            synchronized (DescriptorCache.this) {
                if (file == null && !closed) {
                    file = opened;
                    openFiles.addLast(this);
                }
                adopted = file;
            }
            if (!opened.equals(adopted)) {
                opened.close();
            }
            for (StorageFile excess : removeExcessFiles()) {
                excess.close();
            }
            if (adopted == null) {
                throw new ClosedChannelException();
            }
            return adopted;
        }
    }
}
