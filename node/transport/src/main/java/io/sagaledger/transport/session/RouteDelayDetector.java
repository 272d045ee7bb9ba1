package io.sagaledger.transport.session;

/**
 * Recognizes a delay that belongs to the route, because it stays constant whatever the sender does. Counted as a queue, a slightly
 * longer route would make every later random loss look like an overflow.
 */
final class RouteDelayDetector {
    private static final long PERIOD_NANOS = 3_000 * SessionLimits.MILLISECOND_NANOS;

    /** The queue of a full link varies by more, because the window rises and falls. */
    private static final long MAX_VARIATION_NANOS = 10 * SessionLimits.MILLISECOND_NANOS;

    private final QueueDelayEstimator delays;
    private long startNanos;
    private long minDelayNanos;
    private long maxDelayNanos = Long.MAX_VALUE;
    private long minRttNanos;

    RouteDelayDetector(QueueDelayEstimator delays) {
        this.delays = delays;
    }

    /** Records the least queue delay and round trip of one round. */
    void recordRound(long queueDelayNanos, long rttNanos, long nowNanos) {
        minDelayNanos = Math.min(minDelayNanos, queueDelayNanos);
        maxDelayNanos = Math.max(maxDelayNanos, queueDelayNanos);
        minRttNanos = Math.min(minRttNanos, rttNanos);
        boolean constant = maxDelayNanos - minDelayNanos < MAX_VARIATION_NANOS;
        if (constant && nowNanos - startNanos < PERIOD_NANOS) {
            return;
        }
        if (constant) {
            delays.acceptDelay(minDelayNanos, minRttNanos);
        }
        startNanos = nowNanos;
        minDelayNanos = Long.MAX_VALUE;
        maxDelayNanos = 0;
        minRttNanos = Long.MAX_VALUE;
    }
}
