package io.sagaledger.server.admission;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits a participant whose sudden demand exceeds that of all others together, as soon as any queue forms. The general controller first
 * tolerates a burst for seconds, which would delay everyone else. The participant always keeps its usual rate, so a large bank is not
 * limited by the backlog of a takeover.
 */
final class RunawayLimiter {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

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

    /** Records the cluster's delay during the last {@code elapsedNanos}, and returns the most that {@code runaway} may use. */
    double updateRate(@Nullable Demand runaway, long delayNanos, long elapsedNanos) {
        delayedNanos = delayNanos > MAX_DELAY_NANOS ? delayedNanos + elapsedNanos : 0;
        if (runaway == null || runaway.participantId() != participantId) {
            participantId = runaway == null ? -1 : runaway.participantId();
            maxRate = Double.POSITIVE_INFINITY;
        } else if (delayedNanos > (maxRate < runaway.rate() ? 0 : FIRST_DECREASE_DELAY_NANOS)) {
            // A queue that is already draining needs no further decrease. One at the reporting limit looks constant.
            double decrease =
                    delayNanos < previousDelayNanos ? 0 : DECREASE_PER_SECOND * elapsedNanos / NANOS_PER_SECOND;
            maxRate = Math.max(
                    Math.min(maxRate, runaway.rate()) * Math.exp(-decrease), Math.max(MIN_RATE, runaway.usualRate()));
        } else {
            maxRate *= Math.exp(INCREASE_PER_SECOND * elapsedNanos / NANOS_PER_SECOND);
        }
        previousDelayNanos = delayNanos;
        return maxRate;
    }
}
