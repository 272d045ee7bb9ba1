package io.sagaledger.gateway.operation;

import java.util.concurrent.TimeUnit;

/**
 * Limits the changes that batches have in progress. The deadline of each runs from its start, so thousands that start together would all
 * expire. Thread-safe.
 */
public final class UpdateWindow {
    private static final int MIN_SIZE = 16;

    /** Every replica of every shard applies a change of the settings. */
    private static final int MAX_SETTINGS_SIZE = 2_048;

    private static final int MAX_SHARD_UPDATES_SIZE = 16_384;

    /** Exceeds a change's three commits between distant sites, and is a quarter of its timeout. */
    private static final long TARGET_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** {@code outstandingCount} includes this change. */
    public record Start(UpdateWindow window, long timeNanos, int outstandingCount) {}

    private final int maxSize;
    private int size = MIN_SIZE;
    private int outstandingCount;
    private long lastEndNanos;

    private UpdateWindow(int maxSize) {
        this.maxSize = maxSize;
    }

    static UpdateWindow createForSettings() {
        return new UpdateWindow(MAX_SETTINGS_SIZE);
    }

    /** Returns a window for the updates of accounts and aliases. */
    static UpdateWindow createForShardUpdates() {
        return new UpdateWindow(MAX_SHARD_UPDATES_SIZE);
    }

    public synchronized boolean hasRoom(long nowNanos) {
        // The cluster can have become busy since the size was measured.
        if (outstandingCount == 0 && nowNanos - lastEndNanos > TARGET_LATENCY_NANOS) {
            size = MIN_SIZE;
        }
        return outstandingCount < size;
    }

    public synchronized Start recordStart(long nowNanos) {
        return new Start(this, nowNanos, ++outstandingCount);
    }

    /** Sets the size that would have had the target latency, by Little's law. It at most doubles per round trip. */
    public synchronized void recordEnd(Start start, long nowNanos) {
        long latencyNanos = Math.max(nowNanos - start.timeNanos(), TARGET_LATENCY_NANOS / 2);
        size = Math.clamp(start.outstandingCount() * TARGET_LATENCY_NANOS / latencyNanos, MIN_SIZE, maxSize);
        outstandingCount--;
        lastEndNanos = nowNanos;
    }

    /** Ends a change that was refused before it was submitted. */
    public synchronized void cancelStart() {
        outstandingCount--;
    }
}
