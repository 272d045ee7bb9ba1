package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

/** The leader's side of the lease, which {@link FollowerLease} backs on the followers, and check-quorum. */
final class LeaderLease {
    private final RaftState state;
    private final NodeTime time;
    private final long electedNanos;

    /** Per site, the send time of the newest frame that it had received while supporting this leader. */
    private final long[] supportNanos = new long[SITE_COUNT];

    LeaderLease(RaftState state) {
        this.state = state;
        this.time = state.node.time;
        this.electedNanos = time.getNanos();
    }

    /** Records {@code summary}, which must be the one that the newest frame from {@code site} asserts. */
    void recordSupport(int site, ReplicaSummary summary) {
        if (summary.term() == state.getTerm()
                && summary.supportsLeader()
                && summary.health().canVote()) {
            supportNanos[site] =
                    Math.max(supportNanos[site], state.members.getLink(site).getEchoedSendNanos());
            supportNanos[state.node.site] = time.getNanos();
        }
    }

    void discardSupport(int site) {
        supportNanos[site] = 0;
    }

    long getExpiryClockNanos() {
        long renewalNanos = Quorums.getQuorumValue(supportNanos);
        return renewalNanos == 0 ? Long.MIN_VALUE : time.toClockNanos(renewalNanos + Timeouts.LEASE_NANOS);
    }

    boolean hasLostQuorum() {
        long graceStartNanos = Math.max(electedNanos, time.getResumedNanos());
        return time.hasElapsed(Math.max(graceStartNanos, Quorums.getQuorumValue(supportNanos)), Timeouts.ECHO_NANOS);
    }
}
