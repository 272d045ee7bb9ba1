package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.QUORUM_SIZE;

import org.jspecify.annotations.Nullable;

/** Publishes a replica's state when it changes: a summary to its peers and a status to its state machine. */
final class StatusPublisher {
    /** Lease renewals smaller than this are not published, to limit calls across threads. */
    private static final long MIN_RENEWAL_NANOS = 40 * Timeouts.MILLISECOND_NANOS;

    private final RaftState state;
    private final FollowerLease followerLease;
    private final EntryDelivery delivery;
    private final AppendReceiver receiver;
    private ReplicaSummary summary;
    private @Nullable GroupStatus publishedStatus;

    StatusPublisher(RaftState state, FollowerLease followerLease, EntryDelivery delivery, AppendReceiver receiver) {
        this.state = state;
        this.followerLease = followerLease;
        this.delivery = delivery;
        this.receiver = receiver;
        summary = createSummary();
    }

    ReplicaSummary getSummary() {
        return summary;
    }

    private ReplicaSummary createSummary() {
        return new ReplicaSummary(
                state.group,
                state.generations.getLineage(),
                state.getTerm(),
                state.getIncarnations(),
                state.getRole(),
                followerLease.getLeaderSite() != NodeIds.NONE,
                followerLease.getReleasedTerm(),
                delivery.getHealth(),
                state.members.countConnectedSites());
    }

    GroupStatus createStatus(@Nullable Leadership leadership) {
        int leaderNode = NodeIds.NONE;
        long leaseExpiryNanos = Long.MIN_VALUE;
        if (leadership != null) {
            leaderNode = state.node.config.nodeId();
            leaseExpiryNanos = leadership.getLeaseExpiryClockNanos();
        } else if (followerLease.hasConnectedLeader()) {
            leaderNode = state.members.getNodeId(followerLease.getLeaderSite());
        }
        boolean hasQuorum = summary.connectedSiteCount() >= QUORUM_SIZE || followerLease.hasConnectedLeader();
        // Until the end of a recovery is durable, a power loss makes this replica count as lost again.
        boolean recovering = state.isRecovering() || !state.isDiskStateDurable();
        return new GroupStatus(
                state.getTerm(),
                leaderNode,
                leaseExpiryNanos,
                hasQuorum,
                recovering,
                state.getCommitIndex(),
                receiver.isLagging());
    }

    void publishChanges(@Nullable Leadership leadership) {
        ReplicaSummary currentSummary = createSummary();
        if (!currentSummary.equals(summary)) {
            summary = currentSummary;
            state.node.links.onSummaryChanged();
        }
        GroupStatus status = createStatus(leadership);
        if (publishedStatus == null || isSignificantChange(publishedStatus, status)) {
            publishedStatus = status;
            state.node.listener.onStatusChanged(state.group, status);
        }
    }

    private static boolean isSignificantChange(GroupStatus previous, GroupStatus current) {
        return previous.term() != current.term()
                || previous.leaderNode() != current.leaderNode()
                || previous.hasQuorum() != current.hasQuorum()
                || previous.recovering() != current.recovering()
                || previous.lagging() != current.lagging()
                || current.leaseExpiryNanos() < previous.leaseExpiryNanos()
                || current.leaseExpiryNanos() >= previous.leaseExpiryNanos() + MIN_RENEWAL_NANOS;
    }
}
