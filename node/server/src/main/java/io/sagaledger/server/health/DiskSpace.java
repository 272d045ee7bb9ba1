package io.sagaledger.server.health;

import io.sagaledger.replica.machine.ShardCapacity;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.OwnerOnly;
import io.sagaledger.storage.file.SpaceAwaitingFileSystem;
import io.sagaledger.storage.file.StorageFileSystem;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How much more history fits on the data directory's volume. A poll refreshes it, so that the workers make no system call. */
public final class DiskSpace {
    private static final long MIN_RESERVE_BYTES = 1L << 30;
    private static final int MAX_RESERVE_DIVISOR = 10;

    private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final long WARNING_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

    /** The types of file system on which a write's ENOSPC concerns only that write. */
    private static final Set<String> LOCAL_TYPES =
            Set.of("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "tmpfs", "overlay", "apfs");

    private final File directory;
    private final long requiredReserveBytes;
    private volatile long freeBytes = ShardCapacity.UNLIMITED_BYTES;
    private volatile boolean full;
    private volatile boolean writeAbandoned;
    private volatile long nextWarningNanos = System.nanoTime();

    /** The reserve is for the WAL, checkpoints and index merges, and for the history of the sagas that are in flight. */
    public DiskSpace(Path dataDirectory, long maxHeapBytes) {
        directory = dataDirectory.toFile();
        requiredReserveBytes = MIN_RESERVE_BYTES + maxHeapBytes;
    }

    /** Returns the data directory. On a local file system, its writes wait while the volume has no space, until {@code isStopping}. */
    public StorageFileSystem openFileSystem(BooleanSupplier isStopping) throws IOException {
        var fileSystem = new LocalFileSystem(directory.toPath());
        if (!isLocalVolume()) {
            return fileSystem;
        }
        return new SpaceAwaitingFileSystem(fileSystem, error -> {
            if (isStopping.getAsBoolean()) {
                writeAbandoned = true;
                throw error;
            }
            delayRetry(error);
        });
    }

    /** Returns whether the stop of the node has failed a write that waited for space. */
    public boolean hasAbandonedWrite() {
        return writeAbandoned;
    }

    private boolean isLocalVolume() {
        try {
            return LOCAL_TYPES.contains(Files.getFileStore(directory.toPath()).type());
        } catch (IOException _) {
            // A chroot can lack the table of mounts.
            return false;
        }
    }

    private void delayRetry(IOException error) {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextWarningNanos >= 0) {
            nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
            LOG.error(
                    "A write waits for free space on the volume of data_directory={}: {}",
                    directory,
                    error.getMessage());
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }

    public void pollVolume() {
        long reserveBytes = getReserveBytes();
        long usableBytes = directory.getUsableSpace();
        freeBytes = Math.max(0, usableBytes - reserveBytes);
        full = usableBytes < reserveBytes / (full ? 3 : 4);
    }

    /** Returns whether three quarters of the reserve are used. Until then, decisions and expiries commit even if all disks fill together. */
    public boolean isFull() {
        return full;
    }

    /** Blocks until the volume has synced one byte. Throws UncheckedIOException if it cannot. */
    public void syncProbeFile() {
        try (FileChannel file = FileChannel.open(
                directory.toPath().resolve("disk-probe"),
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                OwnerOnly.FILE)) {
            file.write(ByteBuffer.allocate(1));
            file.force(false);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public long getFreeBytes() {
        return freeBytes;
    }

    public long getReserveBytes() {
        return Math.min(requiredReserveBytes, directory.getTotalSpace() / MAX_RESERVE_DIVISOR);
    }
}
