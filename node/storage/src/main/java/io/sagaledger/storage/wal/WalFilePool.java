package io.sagaledger.storage.wal;

import io.sagaledger.storage.StorageSizes;
import io.sagaledger.storage.file.DescriptorCache;
import io.sagaledger.storage.file.Directory;
import io.sagaledger.storage.task.IoTask;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Supplies files for new segments. Overwriting allocated blocks spares fdatasync a file system journal commit, so released
 * files are reused and new ones are filled with zeros in the background.
 */
final class WalFilePool {
    static final String FILE_SUFFIX = ".wal";

    /** A new file is sized to last this long at the current write rate. */
    private static final int TARGET_SEGMENT_SECONDS = 10;

    /** Filling with zeros doubles the bytes written, so it is skipped if a full-size segment lasts less than this. */
    private static final int MIN_PREALLOCATED_SEGMENT_SECONDS = 4;

    private static final byte[] ZEROS = new byte[64 << 10];

    private final Directory directory;
    private final long bootNonce;
    private final StorageSizes sizes;
    private final Consumer<IoTask> background;
    private final DescriptorCache descriptors = WalFile.createDescriptorCache();
    private final Queue<WalFile> spareFiles = new ConcurrentLinkedQueue<>();
    private final AtomicLong fileCount = new AtomicLong();
    private final AtomicBoolean preallocating = new AtomicBoolean();
    private int targetBytes;

    WalFilePool(Directory directory, long bootNonce, StorageSizes sizes, Consumer<IoTask> background) {
        this.directory = directory;
        this.bootNonce = bootNonce;
        this.sizes = sizes;
        this.background = background;
        this.targetBytes = sizes.walInitialSegmentBytes();
    }

    /** Returns a spare file, or else an empty one: a commit never waits for preallocation. */
    WalFile takeFile() throws IOException {
        WalFile spare = spareFiles.poll();
        return spare != null ? spare : createFile();
    }

    /** Prepares the file after the one just taken. */
    void prepareNextFile(double bytesPerSecond) {
        int sizeBytes = Math.clamp(
                (long) (bytesPerSecond * TARGET_SEGMENT_SECONDS),
                sizes.walInitialSegmentBytes(),
                sizes.walSegmentBytes());
        targetBytes = sizeBytes;
        if (spareFiles.isEmpty()
                && bytesPerSecond * MIN_PREALLOCATED_SEGMENT_SECONDS < sizes.walSegmentBytes()
                && preallocating.compareAndSet(false, true)) {
            background.accept(() -> {
                preallocateFile(sizeBytes);
                preallocating.set(false);
            });
        }
    }

    void preallocateFile(int sizeBytes) throws IOException {
        WalFile spare = createFile();
        int syncedBytes = 0;
        for (int offset = 0; offset < sizeBytes; offset += ZEROS.length) {
            if (offset - syncedBytes >= sizes.syncIntervalBytes()) {
                spare.file().sync();
                syncedBytes = offset;
            }
            spare.file().write(offset, ZEROS, 0, Math.min(ZEROS.length, sizeBytes - offset));
        }
        spare.file().sync();
        // Linux would keep the zeros in units of 64 KiB, and count a whole unit as written by each batch.
        spare.file().evictFromCache(0, sizeBytes);
        spareFiles.add(spare);
    }

    /** Frees the cached pages of a full segment, which only a restart reads. */
    void evictFile(WalFile full, long sizeBytes) {
        background.accept(() -> full.file().evictFromCache(0, sizeBytes));
    }

    /** Takes back a released file. Spare files never outnumber live ones, so the pool shrinks with the log. */
    void recycleFile(WalFile released, int liveFileCount) throws IOException {
        if (released.file().getSize() < targetBytes / 2) {
            deleteFile(released);
        } else {
            spareFiles.add(released);
        }
        while (spareFiles.size() > liveFileCount) {
            deleteFile(spareFiles.remove());
        }
    }

    private void deleteFile(WalFile file) {
        background.accept(() -> file.deleteFrom(directory));
    }

    private WalFile createFile() throws IOException {
        List<String> existingNames = directory.listFiles();
        String name;
        do {
            name = Long.toHexString(bootNonce) + "-" + fileCount.incrementAndGet() + FILE_SUFFIX;
        } while (existingNames.contains(name));
        WalFile file = WalFile.create(directory, name, descriptors);
        directory.syncEntries();
        return file;
    }
}
