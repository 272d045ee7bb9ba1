package io.sagaledger.server.admission;

import java.util.concurrent.TimeUnit;

/** The latest queue delay of one worker or of a node's links, and whether it has lasted longer than a burst. One thread writes, and any thread reads. */
final class WorkerDelay {
    private static final long BACKLOG_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The backlog of a takeover or a collector pause drains by itself within this time. */
    private static final long BURST_TOLERANCE_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long previousCycleNanos;

    /** The time with a backlog minus the time without, so that a brief drain does not hide an overload. */
    private long backlogNanos;

    private volatile long delayNanos;
    private volatile boolean overloaded;

    WorkerDelay(long nowNanos) {
        previousCycleNanos = nowNanos;
    }

    void recordCycle(long delayNanos, long nowNanos) {
        long elapsedNanos = nowNanos - previousCycleNanos;
        long changeNanos = delayNanos > BACKLOG_DELAY_NANOS ? elapsedNanos : -elapsedNanos;
        // The queue delay after a pause of the process is a new burst.
        backlogNanos =
                elapsedNanos > PAUSE_NANOS ? 0 : Math.clamp(backlogNanos + changeNanos, 0, BURST_TOLERANCE_NANOS);
        previousCycleNanos = nowNanos;
        this.delayNanos = delayNanos;
        overloaded = backlogNanos == BURST_TOLERANCE_NANOS;
    }

    long getNanos() {
        return delayNanos;
    }

    boolean isOverloaded() {
        return overloaded;
    }
}
