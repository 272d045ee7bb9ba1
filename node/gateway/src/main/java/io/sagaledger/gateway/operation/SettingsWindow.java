package io.sagaledger.gateway.operation;

import java.util.concurrent.TimeUnit;

/**
 * Limits the changes of the settings that a node's batches have in progress. Every replica of every shard applies each change, and its
 * deadline runs from its start, so thousands that start together would all expire. Thread-safe.
 */
public final class SettingsWindow {
    private static final int MIN_SIZE = 16;
    private static final int MAX_SIZE = 2_048;

    /** Exceeds a change's three commits between distant sites, and is a quarter of its timeout. */
    private static final long TARGET_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** {@code outstandingCount} includes this change. */
    public record Start(long timeNanos, int outstandingCount) {}

    private int size = MIN_SIZE;
    private int outstandingCount;
    private long lastEndNanos;

    public synchronized boolean hasRoom(long nowNanos) {
        // The cluster can have become busy since the size was measured.
        if (outstandingCount == 0 && nowNanos - lastEndNanos > TARGET_LATENCY_NANOS) {
            size = MIN_SIZE;
        }
        return outstandingCount < size;
    }

    public synchronized Start recordStart(long nowNanos) {
        return new Start(nowNanos, ++outstandingCount);
    }

    /** Sets the size that would have had the target latency, by Little's law. It at most doubles per round trip. */
    public synchronized void recordEnd(Start start, long nowNanos) {
        long latencyNanos = Math.max(nowNanos - start.timeNanos(), TARGET_LATENCY_NANOS / 2);
        size = Math.clamp(start.outstandingCount() * TARGET_LATENCY_NANOS / latencyNanos, MIN_SIZE, MAX_SIZE);
        outstandingCount--;
        lastEndNanos = nowNanos;
    }

    /** Ends a change that was refused before it was submitted. */
    public synchronized void cancelStart() {
        outstandingCount--;
    }
}
