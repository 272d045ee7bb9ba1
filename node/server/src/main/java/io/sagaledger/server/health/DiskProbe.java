package io.sagaledger.server.health;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Counts the data volume's syncs, and adds one of its own while the WAL is idle, so that a hung disk shows without traffic too. */
public final class DiskProbe {
    private static final String FILE_NAME = "disk-probe";

    private final Path dataDirectory;
    private final Executor walExecutor;
    private final LongSupplier walSyncCount;
    private final Poller<Long> probeCount = new Poller<>(0L, this::startProbe);

    private long previousCount;
    private int idlePollCount;

    public DiskProbe(Path dataDirectory, Executor walExecutor, LongSupplier walSyncCount) {
        this.dataDirectory = dataDirectory;
        this.walExecutor = walExecutor;
        this.walSyncCount = walSyncCount;
    }

    /** Never blocks. */
    public long pollSyncCount() {
        long count = walSyncCount.getAsLong() + probeCount.getLatestResult();
        idlePollCount = count == previousCount ? idlePollCount + 1 : 0;
        previousCount = count;
        if (idlePollCount >= Watchdog.STALL_POLL_COUNT / 3) {
            probeCount.refreshResult();
        }
        return count;
    }

    private CompletableFuture<Long> startProbe() {
        return CompletableFuture.supplyAsync(this::syncFile, walExecutor);
    }

    private long syncFile() {
        try (FileChannel file = FileChannel.open(
                dataDirectory.resolve(FILE_NAME),
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            file.write(ByteBuffer.allocate(1));
            file.force(false);
            return probeCount.getLatestResult() + 1;
        } catch (IOException _) {
            // A failed probe is no progress. Only a failed write of real data stops the node.
            return probeCount.getLatestResult();
        }
    }
}
