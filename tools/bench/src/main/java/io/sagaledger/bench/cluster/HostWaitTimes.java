package io.sagaledger.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The time since boot that this host's cores have lost, summed over the cores.
 *
 * @param ioWaitNanos idle while a thread waited for a disk
 * @param stealNanos waiting for the hypervisor
 */
public record HostWaitTimes(long ioWaitNanos, long stealNanos) {
    private static final Path STATISTICS_FILE = Path.of("/proc/stat");
    private static final int IO_WAIT_COLUMN = 5;
    private static final int STEAL_COLUMN = 8;
    private static final long NANOS_PER_TICK = 10_000_000;

    /** Returns zeros if the operating system has no {@code /proc}. */
    static HostWaitTimes readCurrent() throws IOException {
        return Files.exists(STATISTICS_FILE)
                ? parseStatistics(Files.readString(STATISTICS_FILE))
                : new HostWaitTimes(0, 0);
    }

    static HostWaitTimes parseStatistics(String text) {
        String[] columns = text.lines().findFirst().orElseThrow().split(" +", -1);
        return new HostWaitTimes(
                Long.parseLong(columns[IO_WAIT_COLUMN]) * NANOS_PER_TICK,
                Long.parseLong(columns[STEAL_COLUMN]) * NANOS_PER_TICK);
    }
}
