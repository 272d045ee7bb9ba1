package io.sagaledger.replica.admission;

/**
 * How much longer one replica's writes take from forwarding to apply than they did at best. It covers every queue on their way: the
 * threads of all replicas, cores, disks and links. Only the fastest recent write counts, so jitter and packet loss do not.
 */
public final class CommitDelay {
    private static final long UNKNOWN = Long.MAX_VALUE;
    private static final long INTERVAL_NANOS = 60_000_000;

    /** The baseline rises by 0.1 ms per second, so a route that has become longer stops counting as a queue. */
    private static final long BASELINE_DRIFT_RATIO = 10_000;

    private long baselineNanos = UNKNOWN;
    private long minLatencyNanos = UNKNOWN;
    private long delayNanos;
    private long intervalStartNanos;
    private long epoch;
    private int siteMask;

    public void recordLatency(long latencyNanos) {
        minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    }

    /** Returns the latency without queues. Requires a recorded latency. */
    long getBaselineNanos() {
        return Math.min(baselineNanos, minLatencyNanos);
    }

    /** Another owner or another set of sites has another baseline. */
    public void recordQuorum(long newEpoch, int newSiteMask) {
        if (newEpoch != epoch || newSiteMask != siteMask) {
            epoch = newEpoch;
            siteMask = newSiteMask;
            baselineNanos = UNKNOWN;
            minLatencyNanos = UNKNOWN;
        }
    }

    /** An {@code idle} replica forgets its delay, which says nothing about its next write. */
    public long measureDelayNanos(boolean idle, long nowNanos) {
        if (minLatencyNanos != UNKNOWN
                && (baselineNanos == UNKNOWN || nowNanos - intervalStartNanos >= INTERVAL_NANOS)) {
            baselineNanos = baselineNanos == UNKNOWN
                    ? minLatencyNanos
                    : Math.min(minLatencyNanos, baselineNanos + (nowNanos - intervalStartNanos) / BASELINE_DRIFT_RATIO);
            delayNanos = minLatencyNanos - baselineNanos;
            minLatencyNanos = UNKNOWN;
            intervalStartNanos = nowNanos;
        }
        delayNanos = idle ? 0 : delayNanos;
        return delayNanos;
    }
}
