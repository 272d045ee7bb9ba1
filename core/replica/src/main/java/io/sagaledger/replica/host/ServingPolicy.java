package io.sagaledger.replica.host;

import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.worker.HostContext;

/** Decides when a replica is current enough to serve calls. It starts under stricter conditions than it stops, so it does not oscillate. */
final class ServingPolicy {
    /** A replica that applies entries older than this is still replaying its log. */
    private static final long MAX_CAUGHT_UP_AGE_MILLIS = 500;
    /** A replica stops serving at this apply lag, which exceeds the age of the entries that a takeover commits. */
    private static final long MAX_SERVING_AGE_MILLIS = 4_000;
    /** A replay has ended when no old entry arrives for this long. */
    private static final long REPLAY_END_TIMEOUT_NANOS = 700_000_000;
    /** Exceeds a change of owner, including a repeated election. */
    private static final long LEADERLESS_TIMEOUT_NANOS = 2_500_000_000L;

    private final HostContext context;
    private long leaderLostNanos;
    private long replayingUntilNanos = Long.MIN_VALUE;

    ServingPolicy(HostContext context) {
        this.context = context;
    }

    /** Records a new status, and returns whether a serving replica may continue. */
    boolean recordStatus(GroupStatus previous, GroupStatus status) {
        if (previous.leaderNode() != NodeIds.NONE && status.leaderNode() == NodeIds.NONE) {
            leaderLostNanos = context.getNowNanos();
        }
        return isAvailable(status);
    }

    /** Records the age of an applied entry, and returns whether a serving replica may continue. */
    boolean recordAppliedEntry(long ageMillis) {
        replayingUntilNanos = ageMillis > MAX_CAUGHT_UP_AGE_MILLIS
                ? context.getNowNanos() + REPLAY_END_TIMEOUT_NANOS
                : Long.MIN_VALUE;
        return ageMillis <= MAX_SERVING_AGE_MILLIS;
    }

    boolean canStartServing(GroupStatus status, LogPosition applied) {
        return isAvailable(status)
                && context.getNowNanos() >= replayingUntilNanos
                && applied.index() >= status.commitIndex()
                && applied.term() == status.term()
                && status.leaderNode() != NodeIds.NONE;
    }

    /** Detects a partition that leaves this replica a majority but cuts it off from the owner, so that its log stalls. */
    boolean isLeaderOverdue(GroupStatus status) {
        return status.leaderNode() == NodeIds.NONE
                && context.getNowNanos() - leaderLostNanos > LEADERLESS_TIMEOUT_NANOS;
    }

    private static boolean isAvailable(GroupStatus status) {
        return status.hasQuorum() && !status.recovering() && !status.lagging();
    }
}
