package io.sagaledger.server.admission;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits a participant whose sudden demand exceeds that of all others together, as soon as the workers are busy or any queue forms. The general controller first
 * tolerates a burst for seconds, which would delay everyone else. The participant always keeps its usual rate, so a large bank is not
 * limited by the backlog of a takeover.
 */
final class RunawayLimiter {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    /** Above this, a transfer's many short waits add up to over 100 ms, although no single queue lasts. */
    private static final double TARGET_UTILIZATION = 0.5;

    /** In the logarithm of the rate, per second and unit of utilization. The utilization lags by 0.5 s, so more oscillates. */
    private static final double UTILIZATION_GAIN = 4;

    /** In the logarithm of the rate: halves it in 170 ms, and doubles it in 2.8 s. */
    private static final double DECREASE_PER_SECOND = 4;

    private static final double INCREASE_PER_SECOND = 0.25;
    private static final double MIN_RATE = 1_000;

    /** Exceeds a collector pause, and the time until the measured demands show who has caused a queue. */
    private static final long FIRST_DECREASE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private int participantId = -1;
    private double maxRate = Double.POSITIVE_INFINITY;
    private long delayedNanos;
    private long previousDelayNanos;

    /** Records the cluster's delay and utilization during the last {@code elapsedNanos}, and returns the most that {@code runaway} may use. */
    double updateRate(@Nullable Demand runaway, long delayNanos, double utilization, long elapsedNanos) {
        delayedNanos = delayNanos > MAX_DELAY_NANOS ? delayedNanos + elapsedNanos : 0;
        if (runaway == null || runaway.participantId() != participantId) {
            participantId = runaway == null ? -1 : runaway.participantId();
            maxRate = Double.POSITIVE_INFINITY;
        } else {
            double changePerSecond = Math.min(
                    computeDelayResponse(delayNanos, maxRate < runaway.rate()),
                    UTILIZATION_GAIN * (TARGET_UTILIZATION - utilization));
            double baseRate = changePerSecond > 0 ? maxRate : Math.min(maxRate, runaway.rate());
            maxRate = Math.max(
                    baseRate * Math.exp(changePerSecond * elapsedNanos / NANOS_PER_SECOND),
                    Math.max(MIN_RATE, runaway.usualRate()));
        }
        previousDelayNanos = delayNanos;
        return maxRate;
    }

    /** Returns the change per second, in the logarithm of the rate, that the queue delay allows. */
    private double computeDelayResponse(long delayNanos, boolean limiting) {
        if (delayedNanos <= (limiting ? 0 : FIRST_DECREASE_DELAY_NANOS)) {
            return INCREASE_PER_SECOND;
        }
        // A queue that is already draining needs no further decrease. One at the reporting limit looks constant.
        return delayNanos < previousDelayNanos ? 0 : -DECREASE_PER_SECOND;
    }
}
