package io.sagaledger.server.health;

import io.sagaledger.replica.machine.ShardCapacity;
import io.sagaledger.storage.file.OwnerOnly;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;

/** How much more history fits on the data directory's volume. A poll refreshes it, so that the workers make no system call. */
public final class DiskSpace {
    private static final long MIN_RESERVE_BYTES = 1L << 30;
    private static final int MAX_RESERVE_DIVISOR = 10;

    private final File directory;
    private final long requiredReserveBytes;
    private volatile long freeBytes = ShardCapacity.UNLIMITED_BYTES;
    private volatile boolean full;

    /** The reserve is for the WAL, checkpoints and index merges, and for the history of the sagas that are in flight. */
    public DiskSpace(Path dataDirectory, long maxHeapBytes) {
        directory = dataDirectory.toFile();
        requiredReserveBytes = MIN_RESERVE_BYTES + maxHeapBytes;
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
