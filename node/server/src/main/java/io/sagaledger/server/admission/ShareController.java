package io.sagaledger.server.admission;

import io.sagaledger.gateway.operation.ParticipantQueue;

/**
 * Finds the {@link Share} that holds the cluster's queue delay at a target, so that the heaviest participants are limited first and the
 * cluster stays busy. It is a proportional-integral controller of the share's logarithm, so its gain does not depend on the capacity.
 */
final class ShareController {
    private static final double NANOS_PER_SECOND = 1e9;

    /** Twice this delay is a backlog. */
    private static final double TARGET_SECONDS = 0.04;

    /** A participant that uses more than all others together is slowed at a delay that the others hardly notice. */
    static final double DOMINANT_TARGET_SECONDS = 0.01;

    /** How long a backlog lasts before it is an overload. This exceeds a collector pause. */
    private static final double BURST_SECONDS = 0.45;

    /** The same while the nodes compile their code or take over shards, and how long a dominant participant is only delayed. */
    private static final double LONG_BURST_SECONDS = 10;

    /** Both gains, per second of delay. Higher ones oscillate, because an admitted saga adds load for three commits. */
    private static final double GAIN = 1.5;

    /** The least share at the target delay, as a fraction of what a saturated cluster serves of its heaviest participant. */
    private static final double MIN_SERVED_FRACTION = 0.85;

    /** While a backlog drains, a smaller part of the share would also throttle much lighter participants. */
    private static final double MIN_DRAINING_FRACTION = 0.3;

    /**
     * Without a queue the share's growth rate rises with time, because the delay does not show how much capacity is unused.
     */
    private static final double GROWTH_PER_SECOND_SQUARED = 0.1;

    /** The limit ends after it has throttled nobody for this long. */
    private static final double RELEASE_SECONDS = 2;

    private static final double MIN_RATE = 100.0 * ParticipantQueue.WRITE_COST;

    /** The share at the target delay. */
    private double baseRate = Double.POSITIVE_INFINITY;

    /** Rises with a backlog and falls without one, so that a brief drain does not hide an overload. */
    private double usedBurstFraction;

    private double underloadedSeconds;
    private double unthrottledSeconds;
    private double remainingDelayingSeconds;

    Share updateShare(ClusterLoad load, long elapsedNanos) {
        double elapsedSeconds = elapsedNanos / NANOS_PER_SECOND;
        double delaySeconds = load.computeDelayNanos() / NANOS_PER_SECOND;
        boolean dominant = load.hasDominantParticipant();
        double targetSeconds = dominant ? DOMINANT_TARGET_SECONDS : TARGET_SECONDS;
        if (Double.isInfinite(baseRate)) {
            double burstSeconds = load.isSettling() && !dominant ? LONG_BURST_SECONDS : BURST_SECONDS;
            usedBurstFraction = Math.max(
                    0,
                    usedBurstFraction
                            + (delaySeconds > 2 * targetSeconds ? elapsedSeconds : -elapsedSeconds) / burstSeconds);
            if (usedBurstFraction < 1) {
                return Share.UNLIMITED;
            }
            startLimiting(load, dominant);
        }
        remainingDelayingSeconds -= elapsedSeconds;
        underloadedSeconds = delaySeconds < targetSeconds / 2 ? underloadedSeconds + elapsedSeconds : 0;
        unthrottledSeconds = load.isAnyParticipantThrottled() ? 0 : unthrottledSeconds + elapsedSeconds;
        if (unthrottledSeconds > RELEASE_SECONDS) {
            baseRate = Double.POSITIVE_INFINITY;
            return Share.UNLIMITED;
        }
        double error = GAIN * (delaySeconds - targetSeconds);
        double growthPerSecond = GROWTH_PER_SECOND_SQUARED * underloadedSeconds - error;
        baseRate = Math.max(MIN_RATE, baseRate * Math.exp(growthPerSecond * elapsedSeconds));
        if (error > 0) {
            // Most of a backlog waits before the write windows, where the delay does not show it.
            double servedRate = Math.max(MIN_RATE, (double) load.computeHighestServedRate());
            baseRate = Math.clamp(
                    baseRate,
                    MIN_SERVED_FRACTION * servedRate,
                    dominant ? servedRate : servedRate / MIN_SERVED_FRACTION);
        }
        // A dominant participant's backlog delays everyone else, so it is drained faster.
        double rate = baseRate * Math.max(MIN_DRAINING_FRACTION, Math.exp(-error * TARGET_SECONDS / targetSeconds));
        return new Share(Math.max(MIN_RATE, rate), remainingDelayingSeconds < 0);
    }

    private void startLimiting(ClusterLoad load, boolean dominant) {
        baseRate = (double) load.computeHighestServedRate();
        remainingDelayingSeconds = dominant ? LONG_BURST_SECONDS : 0;
        usedBurstFraction = 0;
        unthrottledSeconds = 0;
    }
}
