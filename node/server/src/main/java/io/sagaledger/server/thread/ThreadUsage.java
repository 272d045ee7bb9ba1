package io.sagaledger.server.thread;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Measures how long one thread runs and, on Linux, how long it waits for a core. */
final class ThreadUsage {
    record Times(long runNanos, long waitNanos) {}

    private volatile @Nullable Path statisticsFile;
    private volatile long threadId;
    private Times total = new Times(0, 0);

    void attachCurrentThread() {
        try {
            statisticsFile = Path.of("/proc/thread-self/schedstat").toRealPath();
        } catch (IOException _) {
            // Without scheduler statistics, cores never count as scarce.
        }
        threadId = Thread.currentThread().threadId();
    }

    /** Returns the times since the previous call. */
    Times takeTimes() {
        Times previous = total;
        total = readTotal();
        return new Times(total.runNanos() - previous.runNanos(), total.waitNanos() - previous.waitNanos());
    }

    private Times readTotal() {
        if (threadId == 0) {
            return total;
        }
        Path file = statisticsFile;
        if (file == null) {
            return new Times(ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId), 0);
        }
        try {
            String[] fields = Files.readString(file).split(" ", -1);
            return new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        } catch (IOException _) {
            // The thread has ended, or the process has no free descriptor.
            return total;
        }
    }
}
