package io.sagaledger.server.admission;

import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.server.admission.FloodDetector.Flood;
import io.sagaledger.server.admission.LoadReport.Flag;
import java.util.Map;

/** Finds the share, which is the most that one participant may use of the whole cluster, so that the heaviest are limited first. */
final class ShareController {
    /** The cluster is saturated at this delay per commit. */
    static final long OVERLOAD_DELAY_NANOS = 100_000_000;

    /** A participant that uses more than all others together is slowed at a delay that the others hardly notice. */
    static final long DOMINANCE_DELAY_NANOS = 20_000_000;

    /** How long a delay lasts before it causes a limit, while the backlog grows. */
    private static final double GROWING_BURST_SECONDS = 0.25;

    /** The same for a load that has not risen. Its delay comes from the hosts or the network, and mostly ends by itself. */
    private static final double STEADY_BURST_SECONDS = 10;

    private static final double MIN_SHARE = 100.0 * ParticipantQueue.WRITE_COST;

    /** Bounds the minimum shares of all participants together, which with thousands would exceed any cluster's capacity. */
    private static final double MAX_SUM_OF_MIN_SHARES = 5_000.0 * ParticipantQueue.WRITE_COST;

    private final DelayLimit overloadLimit = new DelayLimit(OVERLOAD_DELAY_NANOS);
    private final DelayLimit dominanceLimit = new DelayLimit(DOMINANCE_DELAY_NANOS);
    private final FloodDetector floodDetector = new FloodDetector();
    private Flood flood = Flood.NONE;
    private double share = Double.POSITIVE_INFINITY;
    private double overloadShare = Double.POSITIVE_INFINITY;
    private double minShare = MIN_SHARE;
    private boolean overloadLimitLower;

    /** Whether the overload limit has throttled a steady load at this node since the last update. */
    private boolean steadyLoadThrottled;

    /** Returns the flags that make the other nodes start and keep the same limits. */
    int updateShare(ClusterLoad load, Map<Integer, Double> offeredFactors, double elapsedSeconds) {
        floodDetector.updateDemands(load, offeredFactors, elapsedSeconds);
        long delayNanos = load.computeDelayNanos();
        long cpuDelayNanos = load.computeCpuDelayNanos();
        boolean overloaded =
                overloadLimit.recordDelay(delayNanos, computeBurstSeconds(load, delayNanos), elapsedSeconds);
        // The backlog of a takeover ends by itself, and a participant whose rate has not risen did not cause it.
        boolean mayFlood = load.hasDominantParticipant() && !(load.isSettling() && load.isRateSteady());
        boolean dominated = dominanceLimit.recordDelay(mayFlood ? cpuDelayNanos : 0, elapsedSeconds, elapsedSeconds);
        if (isLimited() && load.isAnyParticipantThrottled()) {
            overloaded |= overloadLimitLower;
            dominated |= !overloadLimitLower;
        }
        overloaded |= steadyLoadThrottled;
        steadyLoadThrottled = false;
        if (overloaded || load.hasFlag(Flag.OVERLOADED)) {
            overloadLimit.renewLimit();
        }
        if (dominated || load.hasFlag(Flag.DOMINATED)) {
            dominanceLimit.renewLimit();
        }
        overloadShare = overloadLimit.updateShare(load, delayNanos, elapsedSeconds);
        // Far above the target, as at the start of a flood, the admitted work must drain before the others recover.
        double drainFactor = computeExcessFactor(cpuDelayNanos, DOMINANCE_DELAY_NANOS);
        double drainShare = drainFactor * dominanceLimit.updateShare(load, cpuDelayNanos, elapsedSeconds);
        DelayLimit limit = overloadLimit.isActive() ? overloadLimit : dominanceLimit;
        flood = limit.isActive() ? floodDetector.findFlood(load, limit.estimateMaxServedRate()) : Flood.NONE;
        // A limited flood may no longer have the highest admitted rate.
        double dominanceShare = Math.max(drainShare, Math.max(load.computeProtectedRate(), flood.sumOtherRates()));
        minShare = Math.min(MIN_SHARE, MAX_SUM_OF_MIN_SHARES / Math.max(1, load.getParticipantCount()));
        share = Math.max(minShare, Math.min(overloadShare, dominanceShare));
        overloadLimitLower = overloadShare < dominanceShare;
        return Flag.OVERLOADED.toBit(overloaded) | Flag.DOMINATED.toBit(dominated);
    }

    /** Returns how long {@code delayNanos} may last before the overload limit starts. */
    private static double computeBurstSeconds(ClusterLoad load, long delayNanos) {
        double burstSeconds = load.isBacklogGrowing() ? GROWING_BURST_SECONDS : DelayLimit.TRANSIENT_SECONDS;
        // Neither a compiler nor a stall fills the links of three sites, and a long queue there ends the quorums.
        if (load.computeLinkDelayNanos() > OVERLOAD_DELAY_NANOS) {
            return burstSeconds;
        }
        double excessFactor = computeExcessFactor(delayNanos, OVERLOAD_DELAY_NANOS);
        if (load.isSettling()) {
            return SettlingDetector.WARM_UP_SECONDS * excessFactor;
        }
        return Math.max(load.isRateSteady() ? STEADY_BURST_SECONDS * excessFactor : 0, burstSeconds);
    }

    /** Returns 1 up to twice {@code targetNanos}, and falls in inverse proportion to a longer delay. */
    private static double computeExcessFactor(long delayNanos, long targetNanos) {
        return Math.min(1, 2.0 * targetNanos / Math.max(1, delayNanos));
    }

    /** Returns the share in cost per second, which is infinite without a limit. */
    double getShare() {
        return share;
    }

    /**
     * Returns the most that {@code participantId} may use at {@code localNode}. The dominance limit only shortens delays, so it refuses
     * nothing up to {@code steadyRate}.
     */
    double computeLocalRate(ClusterLoad load, int participantId, int localNode, double steadyRate) {
        double rate = load.computeLocalRate(participantId, localNode, adjustShare(participantId, share));
        if (rate >= steadyRate) {
            return rate;
        }
        double overloadRate =
                load.computeLocalRate(participantId, localNode, adjustShare(participantId, overloadShare));
        steadyLoadThrottled |= overloadRate < steadyRate && load.isThrottled(participantId);
        return Math.min(steadyRate, overloadRate);
    }

    private double adjustShare(int participantId, double equalShare) {
        return Math.max(minShare, flood.adjustShare(participantId, equalShare));
    }

    boolean isBelowHeaviest(int participantId) {
        return floodDetector.isBelowHeaviest(participantId);
    }

    /** Returns whether a backlog may still end by itself, so that streams should wait instead of being refused. */
    boolean isBacklogTemporary(ClusterLoad load) {
        return !overloadLimit.isActive()
                && (dominanceLimit.isActive()
                        ? dominanceLimit.getActiveSeconds() < DelayLimit.TRANSIENT_SECONDS
                        : load.isSettling());
    }

    boolean isLimited() {
        return Double.isFinite(share);
    }
}
