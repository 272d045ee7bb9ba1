package io.sagaledger.gateway.operation;

import java.util.concurrent.atomic.AtomicLong;

/** Admits one event per interval, and a burst of them (generic cell rate algorithm). Thread-safe. */
final class RateLimit {
    private final long intervalNanos;
    private final long burstCount;

    /** When the admitted events would have ended at exactly the rate. */
    private final AtomicLong endNanos = new AtomicLong(Long.MIN_VALUE);

    RateLimit(long intervalNanos, long burstCount) {
        this.intervalNanos = intervalNanos;
        this.burstCount = burstCount;
    }

    boolean tryAcquire(long nowNanos) {
        long maxEndNanos = nowNanos + (burstCount - 1) * intervalNanos;
        return endNanos.getAndUpdate(
                        previous -> previous > maxEndNanos ? previous : Math.max(previous, nowNanos) + intervalNanos)
                <= maxEndNanos;
    }
}
