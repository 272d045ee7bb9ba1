package io.sagaledger.server.thread;

import java.util.concurrent.TimeUnit;

/**
 * The least time between two cycles of a shard worker. It grows with the cube of the worker's utilization: a lightly loaded node
 * keeps its latency, and a busy one spreads each wakeup, frame, fsync and cold cache over more transfers.
 */
final class BatchInterval {
    private static final double UTILIZATION_AT_MINIMUM = 0.27;
    private static final double MAX_FACTOR = 6;
    private static final double AVERAGING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final long minimumNanos;
    private long previousEndNanos;
    private double utilization;
    private volatile long intervalNanos;

    BatchInterval(long minimumNanos, long nowNanos) {
        this.minimumNanos = minimumNanos;
        this.intervalNanos = minimumNanos;
        this.previousEndNanos = nowNanos;
    }

    /** Records a cycle, on the worker's thread, and returns the new interval. */
    long recordCycle(long startNanos, long endNanos) {
        double elapsedNanos = Math.max(1, endNanos - previousEndNanos);
        previousEndNanos = endNanos;
        utilization +=
                ((endNanos - startNanos) / elapsedNanos - utilization) * Math.min(1, elapsedNanos / AVERAGING_NANOS);
        double ratio = utilization / UTILIZATION_AT_MINIMUM;
        intervalNanos = (long) (minimumNanos * Math.clamp(ratio * ratio * ratio, 1, MAX_FACTOR));
        return intervalNanos;
    }

    /** Returns how much the load has added to the configured minimum. */
    long getGrowthNanos() {
        return intervalNanos - minimumNanos;
    }

    /** Returns the recent fraction of time in cycles, which includes waiting for a core. Call it on the worker's thread. */
    double getUtilization() {
        return utilization;
    }

    long getNanos() {
        return intervalNanos;
    }
}
