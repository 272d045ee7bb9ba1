package io.sagaledger.transport;

import java.util.concurrent.TimeUnit;

/**
 * Estimates the bandwidth that a node's other traffic leaves, and paces all its snapshot copies to that. Their own congestion control
 * would take an equal share of a common uplink, and delay the entries for every site. Used on the event loop.
 */
final class BulkPacer {
    /** A replica that is rebuilt must finish even while the links are full. */
    static final double MIN_BYTES_PER_SECOND = 2e6;

    /** Without copies the estimate returns to this, which is what a follower that catches up can use. */
    static final double IDLE_BYTES_PER_SECOND = 12e6;

    /** Well below the queue at which sessions shrink their windows. */
    private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A queue shows, and a decrease takes effect, after about two round trips. */
    private static final int TICKS_PER_DECREASE = 3;

    private static final double DECREASE_FACTOR = 0.8;
    private static final double FAST_GROWTH_FACTOR = 1.1;
    private static final double SLOW_GROWTH_FACTOR = 1.015;

    /** For this many ticks after a decrease, the rate is near the spare capacity. */
    private static final int SLOW_GROWTH_TICKS = 50;

    private volatile double bytesPerSecond = IDLE_BYTES_PER_SECOND;
    private long nextSendNanos;
    private int ticksSinceDecrease = SLOW_GROWTH_TICKS;
    private boolean limiting;

    BulkPacer(long nowNanos) {
        nextSendNanos = nowNanos;
    }

    /** Thread-safe. */
    long getBytesPerSecond() {
        return (long) bytesPerSecond;
    }

    /** Returns the time at which a frame of {@code byteCount} may be sent. Frames get their times in the order of the calls. */
    long reserveSendTime(int byteCount, long nowNanos) {
        limiting |= nextSendNanos - nowNanos > 0;
        long sendNanos = nowNanos + Math.max(0, nextSendNanos - nowNanos);
        nextSendNanos = sendNanos + (long) (byteCount * 1e9 / bytesPerSecond);
        return sendNanos;
    }

    /** Call it every 100 ms, with the queue delay that most links to other sites have. One bad link does not slow the copies. */
    void adjustRate(long queueDelayNanos) {
        ticksSinceDecrease = Math.min(ticksSinceDecrease + 1, SLOW_GROWTH_TICKS);
        if (queueDelayNanos <= MAX_QUEUE_DELAY_NANOS) {
            double growthFactor = ticksSinceDecrease < SLOW_GROWTH_TICKS ? SLOW_GROWTH_FACTOR : FAST_GROWTH_FACTOR;
            double maxRate =
                    limiting ? Double.MAX_VALUE : Math.max(IDLE_BYTES_PER_SECOND, bytesPerSecond / SLOW_GROWTH_FACTOR);
            bytesPerSecond = Math.min(bytesPerSecond * growthFactor, maxRate);
        } else if (ticksSinceDecrease >= TICKS_PER_DECREASE) {
            ticksSinceDecrease = 0;
            bytesPerSecond = Math.max(bytesPerSecond * DECREASE_FACTOR, MIN_BYTES_PER_SECOND);
        }
        limiting = false;
    }
}
