package io.sagaledger.server;

import java.util.concurrent.TimeUnit;

/** The latest queue delay of one worker, and whether it has lasted longer than a burst. The worker writes, and any thread reads. */
final class WorkerDelay {
    private static final long BACKLOG_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The backlog of a takeover or a collector pause drains by itself within this time. */
    private static final long BURST_TOLERANCE_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long previousCycleNanos;
    private long backlogStartNanos;
    private volatile long delayNanos;
    private volatile boolean overloaded;

    WorkerDelay(long nowNanos) {
        previousCycleNanos = nowNanos;
        backlogStartNanos = nowNanos;
    }

    void recordCycle(long delayNanos, long nowNanos) {
        // The queue delay after a pause of the process is a new burst.
        if (nowNanos - previousCycleNanos > PAUSE_NANOS || delayNanos <= BACKLOG_DELAY_NANOS) {
            backlogStartNanos = nowNanos;
        }
        previousCycleNanos = nowNanos;
        this.delayNanos = delayNanos;
        overloaded = nowNanos - backlogStartNanos > BURST_TOLERANCE_NANOS;
    }

    long getNanos() {
        return delayNanos;
    }

    boolean isOverloaded() {
        return overloaded;
    }
}
