package io.sagaledger.server;

import java.util.concurrent.TimeUnit;

/**
 * Computes the fraction of new requests to refuse so that one worker's queue delay stays at a target. It is a proportional-integral
 * controller that starts only after a sustained delay: a burst, such as a takeover or a collector pause, drains by itself.
 */
final class RefusalController {
    private static final long BURST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long BURST_TOLERANCE_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    /** The delay at which the proportional term is 1. */
    private static final long PROPORTIONAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The time in which an empty queue lowers the integral by 1. */
    private static final long INTEGRATION_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** In multiples of the target delay. */
    private static final double MAX_ERROR = 4;

    /** Negative, so that one collector pause after the overload refuses nothing. */
    private static final double MIN_INTEGRAL = -0.25;

    private long previousCycleNanos;
    private long burstStartNanos;
    private double integral = MIN_INTEGRAL;
    private volatile double refusedFraction;

    RefusalController(long nowNanos) {
        previousCycleNanos = nowNanos;
        burstStartNanos = nowNanos;
    }

    /**
     * Called by the worker after each cycle.
     *
     * @param siteOverloaded whether requests are already being refused, in which case no burst is tolerated
     */
    void recordQueueDelay(long delayNanos, boolean siteOverloaded, long nowNanos) {
        long elapsedNanos = nowNanos - previousCycleNanos;
        previousCycleNanos = nowNanos;
        // The queue delay after a pause of the process is a new burst, not a sustained overload.
        if (elapsedNanos > PAUSE_NANOS || delayNanos <= BURST_DELAY_NANOS) {
            burstStartNanos = nowNanos;
        }
        if (!siteOverloaded && nowNanos - burstStartNanos <= BURST_TOLERANCE_NANOS) {
            integral = MIN_INTEGRAL;
            refusedFraction = 0;
            return;
        }
        double error = Math.min(MAX_ERROR, (double) delayNanos / TARGET_DELAY_NANOS - 1);
        integral = Math.clamp(integral + error * elapsedNanos / INTEGRATION_NANOS, MIN_INTEGRAL, 1);
        refusedFraction = Math.clamp(integral + (double) delayNanos / PROPORTIONAL_NANOS, 0, 1);
    }

    /** Thread-safe. */
    double getRefusedFraction() {
        return refusedFraction;
    }
}
