package io.sagaledger.server.admission;

/**
 * Holds a delay at a target by limiting the cluster's rate to a multiple of what it currently serves. That rate has a short
 * memory, so all nodes compute the same one, and it follows a capacity that changes, as after a pause or while code is compiled.
 */
final class DelayLimit {
    /** A higher exponent oscillates, because an admitted saga adds load for three commits. */
    private static final double GAIN = 0.2;

    /** How long the backlog of a collector pause may take to drain. A limit also ends after it has throttled nobody for this long. */
    static final double TRANSIENT_SECONDS = 2;

    /** Below its capacity a cluster serves what it admits, so a shorter average would compound the factor before the delay responds. */
    private static final double AVERAGING_SECONDS = 3;

    private final long targetNanos;

    /** Rises while the delay is above the target and falls otherwise, so that a brief drain does not hide an overload. */
    private double usedBurstFraction;

    private double remainingSeconds;
    private double activeSeconds;
    private double servedRate;
    private double share;

    DelayLimit(long targetNanos) {
        this.targetNanos = targetNanos;
    }

    /** Returns whether the delay has now exceeded the target for {@code burstSeconds}. */
    boolean recordDelay(long delayNanos, double burstSeconds, double elapsedSeconds) {
        remainingSeconds -= elapsedSeconds;
        activeSeconds = isActive() ? activeSeconds + elapsedSeconds : 0;
        usedBurstFraction = Math.clamp(
                usedBurstFraction + (delayNanos > targetNanos ? elapsedSeconds / burstSeconds : -elapsedSeconds), 0, 1);
        boolean exceeded = usedBurstFraction == 1;
        if (exceeded) {
            usedBurstFraction = 0;
        }
        return exceeded;
    }

    void renewLimit() {
        remainingSeconds = TRANSIENT_SECONDS;
    }

    double getActiveSeconds() {
        return activeSeconds;
    }

    /** Returns the most cost per second that the cluster may be completing. The average is imprecise while a limit is new. */
    double estimateMaxServedRate() {
        return activeSeconds < TRANSIENT_SECONDS ? ClusterLoad.MAX_STEADY_RATE_FACTOR * servedRate : servedRate;
    }

    boolean isActive() {
        return remainingSeconds > 0;
    }

    /** Returns the most that one participant may use, in cost per second. */
    double updateShare(ClusterLoad load, long delayNanos, double elapsedSeconds) {
        double weight = isActive() ? -Math.expm1(-elapsedSeconds / Math.min(activeSeconds / 2, AVERAGING_SECONDS)) : 1;
        servedRate += weight * (load.computeServedRate() - servedRate);
        // A delay near zero does not show how much capacity is unused, so it must not cause an overshoot.
        double factor = Math.pow((double) targetNanos / Math.max(targetNanos / 2, delayNanos), GAIN);
        // A cluster that serves little because little is offered has not lost capacity. The share doubles
        // each second instead of ending at once, which would release all waiting work together.
        double minShare = isActive() && delayNanos < targetNanos / 2 ? share * Math.pow(2, elapsedSeconds) : 0;
        share = Math.max(minShare, load.divideRate(factor * servedRate));
        return isActive() ? share : Double.POSITIVE_INFINITY;
    }
}
