package io.sagaledger.consensus;

import org.jspecify.annotations.Nullable;

/** Publishes a replica's state when it changes: a summary to its peers and a status to its state machine. */
final class StatusPublisher {
    /** Lease renewals smaller than this are not published, to limit calls across threads. */
    private static final long MIN_RENEWAL_NANOS = 20 * Timeouts.MILLISECOND_NANOS;

    private final RaftState state;
    private final FollowerLease followerLease;
    private final ReplicaMonitor monitor;
    private ReplicaSummary summary;
    private @Nullable GroupStatus publishedStatus;

    StatusPublisher(RaftState state, FollowerLease followerLease, ReplicaMonitor monitor) {
        this.state = state;
        this.followerLease = followerLease;
        this.monitor = monitor;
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
                updateHealth(),
                state.members.countConnectedSites());
    }

    /** A recovering peer waits for the reply of this replica unless it learns of the stalled disk, which a recovery must not hide. */
    private Health updateHealth() {
        Health health = monitor.updateHealth();
        return state.node.wal.isStalled() ? Health.DISK_STALLED : health;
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

        // Until the end of a recovery is durable, a power loss makes this replica count as lost again.
        Health health = state.isDiskStateDurable() && !state.isRecovering() ? summary.health() : Health.RECOVERING;
        int localSiteMask = 1 << state.node.site;
        return new GroupStatus(
                state.getTerm(),
                leaderNode,
                leaseExpiryNanos,
                monitor.hasQuorum(),
                state.getCommitIndex(),
                health,
                state.members.getSiteMask(_ -> true) | localSiteMask,
                state.members.getSiteMask(Health::canServe) | (health.canServe() ? localSiteMask : 0),
                state.members.getDegradedSiteMask(),
                !health.canServe() || state.node.links.needsBypass());
    }

    /** Returns whether the summary is current, apart from the health and the connections, which change with time. */
    boolean hasCurrentRaftState() {
        return summary.term() == state.getTerm()
                && summary.role() == state.getRole()
                && summary.supportsLeader() == (followerLease.getLeaderSite() != NodeIds.NONE)
                && summary.releasedTerm() == followerLease.getReleasedTerm()
                && summary.incarnations().equals(state.getIncarnations())
                && summary.lineage().equals(state.generations.getLineage());
    }

    void publishChanges(@Nullable Leadership leadership) {
        ReplicaSummary currentSummary = createSummary();
        if (!currentSummary.equals(summary)) {
            summary = currentSummary;
            state.node.links.onSummaryChanged();
            state.node.markUnsteady();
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
                || previous.health() != current.health()
                || previous.connectedSiteMask() != current.connectedSiteMask()
                || previous.servingSiteMask() != current.servingSiteMask()
                || previous.degradedSiteMask() != current.degradedSiteMask()
                || previous.bypassed() != current.bypassed()
                || current.leaseExpiryNanos() < previous.leaseExpiryNanos()
                || current.leaseExpiryNanos() >= previous.leaseExpiryNanos() + MIN_RENEWAL_NANOS;
    }
}
