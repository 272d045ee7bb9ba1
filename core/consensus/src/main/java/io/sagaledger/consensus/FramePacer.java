package io.sagaledger.consensus;

/**
 * Chooses the least time between two frames on a link that has had a backlog. Larger frames save headers and acknowledgements,
 * which are half of the bytes on a link that is not full. The interval falls slowly, or its own effect would end it.
 */
final class FramePacer {
    /** A smaller backlog is the jitter of busy hosts. */
    private static final long MIN_BACKLOG_NANOS = 30 * Timeouts.MILLISECOND_NANOS;

    private static final int BACKLOG_PER_INTERVAL = 4;
    private static final long MAX_INTERVAL_NANOS = 16 * Timeouts.MILLISECOND_NANOS;

    /** One millisecond per second. */
    private static final long DECREASE_PER_TICK_NANOS = ConsensusNode.TICK_INTERVAL_NANOS / 1_000;

    private long intervalNanos;

    void onTick(long backlogNanos) {
        long requiredNanos =
                Math.clamp((backlogNanos - MIN_BACKLOG_NANOS) / BACKLOG_PER_INTERVAL, 0, MAX_INTERVAL_NANOS);
        intervalNanos = Math.max(intervalNanos - DECREASE_PER_TICK_NANOS, requiredNanos);
    }

    long getIntervalNanos() {
        return intervalNanos;
    }
}
