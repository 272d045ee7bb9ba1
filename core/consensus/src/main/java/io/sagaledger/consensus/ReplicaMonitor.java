package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.QUORUM_SIZE;

/** Determines the {@link Health} of one replica from its progress, and from that of its peers. */
final class ReplicaMonitor {
    /** Above the backlog that an overload causes before it is shed, and within the 5 s by which an expiry may be late. */
    private static final long MAX_LAG_MILLIS = 2_000;

    /** Exceeds a change of leader, including a repeated election. */
    private static final long LEADERLESS_TIMEOUT_NANOS = 2_500 * Timeouts.MILLISECOND_NANOS;

    private static final int CATCH_UP_WINDOW_DIVISOR = 64;

    private final RaftState state;
    private final NodeTime time;
    private final FollowerLease followerLease;
    private final EntryDelivery delivery;
    private final AppendReceiver receiver;
    private final StorageFaultDetector storageFaults;

    private Health health = Health.ISOLATED;
    private long leaderContactNanos;
    private long acceptableLagNanos;
    private boolean hasBeenCurrent;

    ReplicaMonitor(RaftState state, FollowerLease followerLease, EntryDelivery delivery, AppendReceiver receiver) {
        this.state = state;
        this.time = state.node.time;
        this.followerLease = followerLease;
        this.delivery = delivery;
        this.receiver = receiver;
        storageFaults = new StorageFaultDetector(state);
    }

    Health updateHealth() {
        if (state.getRole() == Role.LEADER || followerLease.hasConnectedLeader()) {
            leaderContactNanos = time.getNanos();
        }
        // Entries that are old when their leader applies them waited for the network, and another leader would wait
        // too.
        long lagMillis = Math.max(
                delivery.getApplyLagMillis(), state.getRole() == Role.LEADER ? 0 : delivery.getAppliedAgeMillis());
        if (lagMillis <= MAX_LAG_MILLIS || !hasCurrentMajority()) {
            acceptableLagNanos = time.getNanos();
        }
        Health replicaHealth = computeReplicaHealth(lagMillis);
        hasBeenCurrent |= replicaHealth == Health.HEALTHY;
        health = Health.selectWorse(
                Health.selectWorse(state.node.getHealth(), storageFaults.updateHealth()), replicaHealth);
        return health;
    }

    boolean hasQuorum() {
        return state.members.countConnectedSites() >= QUORUM_SIZE || followerLease.hasConnectedLeader();
    }

    /** Returns whether the replica has not been current since its start, and still applies old entries. */
    boolean isReplaying() {
        return !hasBeenCurrent && delivery.getApplyLagMillis() > MAX_LAG_MILLIS;
    }

    boolean isApplyLagging() {
        return delivery.isAwaitingSnapshot()
                || delivery.getBacklogBytes() > state.node.config.unappliedBytes()
                || delivery.getApplyLagMillis() > Timeouts.MAX_CURRENT_LAG_MILLIS;
    }

    /**
     * A replica that catches up gets a small window, so that client requests do not queue behind its backlog. After an outage of the
     * whole group those requests wait for the replay itself.
     */
    long getDeliveryWindowBytes() {
        boolean catchingUp =
                delivery.getDeliveryAgeMillis() > MAX_LAG_MILLIS && (hasBeenCurrent || hasCurrentMajority());
        return Math.ceilDiv(state.node.config.unappliedBytes(), catchingUp ? CATCH_UP_WINDOW_DIVISOR : 1);
    }

    private Health computeReplicaHealth(long lagMillis) {
        if (state.isRecovering()) {
            return Health.RECOVERING;
        }
        if (!hasQuorum() || time.hasElapsed(leaderContactNanos, LEADERLESS_TIMEOUT_NANOS)) {
            return Health.ISOLATED;
        }
        if (receiver.isLagging() || (isLagExcessive(lagMillis) && hasCurrentMajority())) {
            return Health.LAGGING;
        }
        if (state.isDrained()) {
            return Health.DRAINED;
        }
        // The lower limit keeps peers that are nearly as far behind from counting as a current majority.
        return isApplyLagging() || delivery.getAppliedAgeMillis() > MAX_LAG_MILLIS / 2 ? Health.SLOW : Health.HEALTHY;
    }

    /**
     * A replica starts to serve under a stricter limit than it stops, so it does not oscillate. The entries that commit after an
     * outage are as old as the outage, so a lag must last before it counts.
     */
    private boolean isLagExcessive(long lagMillis) {
        return health.canServe()
                ? time.hasElapsed(acceptableLagNanos, Timeouts.CONFIRMATION_NANOS)
                : lagMillis > Timeouts.MAX_CURRENT_LAG_MILLIS;
    }

    private boolean hasCurrentMajority() {
        return Quorums.isQuorum(state.members.getSiteMask(peer -> peer.canServe() && peer != Health.SLOW));
    }
}
