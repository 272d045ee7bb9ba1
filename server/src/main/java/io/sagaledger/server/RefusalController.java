package io.sagaledger.server;

import java.util.concurrent.TimeUnit;

/**
 * Computes the fraction of new requests to refuse so that one worker's queue delay stays at a target. It is a proportional-integral
 * controller that starts only after a sustained delay: a burst, such as a takeover or a collector pause, drains by itself.
 *
 * <p>The output is the negative logarithm of the admitted fraction, so the loop's gain does not grow with the offered load.
 */
final class RefusalController {
    private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long BURST_TOLERANCE_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final double NANOS_PER_SECOND = 1e9;

    /** Per second of delay. Higher gains oscillate, because an admitted saga loads the workers for three commits. */
    private static final double PROPORTIONAL_GAIN = 1.5;

    private static final double INTEGRAL_GAIN = 1;

    /** Admits 2%. */
    private static final double MAX_INTEGRAL = 4;

    /** After this long below the target, the overload is taken to have ended and the integral falls quickly. */
    private static final long RELEASE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final double RELEASE_PER_SECOND = 0.5;

    private long previousCycleNanos;
    private long belowTargetNanos;
    private long aboveTargetNanos;
    private double integral;
    private volatile double refusedFraction;

    RefusalController(long nowNanos) {
        previousCycleNanos = nowNanos;
        belowTargetNanos = nowNanos;
        aboveTargetNanos = nowNanos;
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
        if (elapsedNanos > PAUSE_NANOS || delayNanos <= TARGET_DELAY_NANOS) {
            belowTargetNanos = nowNanos;
        } else {
            aboveTargetNanos = nowNanos;
        }
        if (!siteOverloaded && nowNanos - belowTargetNanos <= BURST_TOLERANCE_NANOS) {
            integral = 0;
            refusedFraction = 0;
            return;
        }
        double errorSeconds = (delayNanos - TARGET_DELAY_NANOS) / NANOS_PER_SECOND;
        double changePerSecond =
                nowNanos - aboveTargetNanos > RELEASE_DELAY_NANOS ? -RELEASE_PER_SECOND : INTEGRAL_GAIN * errorSeconds;
        integral = Math.clamp(integral + changePerSecond * elapsedNanos / NANOS_PER_SECOND, 0, MAX_INTEGRAL);
        refusedFraction = Math.max(0, 1 - Math.exp(-integral - PROPORTIONAL_GAIN * errorSeconds));
    }

    /** Thread-safe. */
    double getRefusedFraction() {
        return refusedFraction;
    }
}
