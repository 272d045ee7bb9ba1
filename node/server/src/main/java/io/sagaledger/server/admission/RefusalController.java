package io.sagaledger.server.admission;

import java.util.concurrent.TimeUnit;

/**
 * Computes the fraction of new requests to refuse so that a queue delay stays at a target. It is a proportional-integral controller
 * whose output is the negative logarithm of the admitted fraction, so the loop's gain does not grow with the offered load.
 */
final class RefusalController {
    private static final double NANOS_PER_SECOND = 1e9;

    /** Per second of delay. Higher gains oscillate, because an admitted saga adds load for three commits. */
    record Gains(double proportional, double integral) {
        static final Gains FOR_WORKERS = new Gains(1.5, 1);

        /** The backlog of a link is known later, because the other end measures it. */
        static final Gains FOR_LINKS = new Gains(0.8, 0.3);
    }

    /** Keeps the backlog with which an overload starts from winding up the integral. */
    private static final double MAX_INCREASE_PER_SECOND = 0.3;

    /** Admits 2%. */
    private static final double MAX_INTEGRAL = 4;

    /** After this long far below the target, the offered load is taken to have fallen and the integral decreases quickly. */
    private static final long RELEASE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    private static final double RELEASE_PER_SECOND_SQUARED = 0.6;

    private final long targetDelayNanos;
    private final Gains gains;
    private long underloadedNanos;
    private double integral;

    RefusalController(long targetDelayNanos) {
        this(targetDelayNanos, Gains.FOR_WORKERS);
    }

    RefusalController(long targetDelayNanos, Gains gains) {
        this.gains = gains;
        this.targetDelayNanos = targetDelayNanos;
    }

    void resetIntegral() {
        integral = 0;
    }

    /** Records the delay of the last {@code elapsedNanos}, and returns the fraction to refuse. */
    double updateFraction(long delayNanos, long elapsedNanos) {
        underloadedNanos = delayNanos < targetDelayNanos / 2 ? underloadedNanos + elapsedNanos : 0;
        double errorSeconds = (delayNanos - targetDelayNanos) / NANOS_PER_SECOND;
        double changePerSecond = underloadedNanos > RELEASE_DELAY_NANOS
                ? -RELEASE_PER_SECOND_SQUARED * underloadedNanos / NANOS_PER_SECOND
                : Math.min(gains.integral() * errorSeconds, MAX_INCREASE_PER_SECOND);
        integral = Math.clamp(integral + changePerSecond * elapsedNanos / NANOS_PER_SECOND, 0, MAX_INTEGRAL);
        return Math.max(0, 1 - Math.exp(-integral - gains.proportional() * errorSeconds));
    }
}
