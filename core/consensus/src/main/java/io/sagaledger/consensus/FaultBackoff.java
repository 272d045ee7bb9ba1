package io.sagaledger.consensus;

/** The time after a fault for which a node takes no group back. It grows while the fault recurs. */
final class FaultBackoff {
    static final long MIN_NANOS = 10_000 * Timeouts.MILLISECOND_NANOS;

    private static final long MAX_NANOS = 320_000 * Timeouts.MILLISECOND_NANOS;
    /** A fault within this time after the end of a backoff doubles the next one. */
    private static final long RESET_NANOS = 60_000 * Timeouts.MILLISECOND_NANOS;

    private final NodeTime time;
    private long durationNanos;
    private long faultNanos;
    private long endNanos;

    FaultBackoff(NodeTime time) {
        this.time = time;
    }

    void recordFault(long newFaultNanos) {
        long sinceEndNanos = newFaultNanos - endNanos;
        if (sinceEndNanos > RESET_NANOS) {
            durationNanos = MIN_NANOS;
        } else if (sinceEndNanos > 0) {
            durationNanos = Math.min(2 * durationNanos, MAX_NANOS);
        }
        faultNanos = Math.max(faultNanos, newFaultNanos);
        endNanos = faultNanos + durationNanos;
    }

    long getFaultNanos() {
        return faultNanos;
    }

    void endNow() {
        endNanos = Math.min(endNanos, time.getNanos());
    }

    boolean isActive() {
        return time.getNanos() < endNanos;
    }
}
