package io.sagaledger.consensus;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Requests the groups that this node should lead, one at a time and only after all of its replicas have caught up.
 *
 * <p>A transfer delays the requests of its group, so the nodes of a site take turns. They need no messages for that: cluster time is
 * divided into slots, and a group is requested only at the start of its own slot.
 */
final class LeadershipBalancer {
    /** Longer than one transfer takes. */
    private static final long SLOT_MILLIS = 1_000;

    /** The default number of nodes per site. A larger site has more groups, and moves proportionally more of them per slot. */
    private static final int SLOTS_PER_CYCLE = 3;

    /** Exceeds the interval at which the caller repeats a deferral. */
    private static final long DEFERRAL_NANOS = 1_000 * Timeouts.MILLISECOND_NANOS;

    /** A replica that never catches up must not keep its whole site from leading. */
    private static final long MAX_DEFERRAL_NANOS = 120_000 * Timeouts.MILLISECOND_NANOS;

    private final NodeContext node;
    private long firstDeferralNanos;
    private long lastDeferralNanos;
    private long previousSlot;
    private int requestCount;

    LeadershipBalancer(NodeContext node) {
        this.node = node;
    }

    void deferRequests() {
        if (node.time.hasElapsed(lastDeferralNanos, DEFERRAL_NANOS)) {
            firstDeferralNanos = node.time.getNanos();
        }
        lastDeferralNanos = node.time.getNanos();
    }

    private boolean isDeferred() {
        return !node.time.hasElapsed(node.time.getResumedNanos(), DEFERRAL_NANOS)
                || !(node.time.hasElapsed(lastDeferralNanos, DEFERRAL_NANOS)
                        || node.time.hasElapsed(firstDeferralNanos, MAX_DEFERRAL_NANOS));
    }

    void onTick(Collection<RaftReplica> replicas) {
        long slot = Math.floorDiv(node.clusterClock.getTimeMillis(), SLOT_MILLIS);
        if (slot != previousSlot && !isDeferred()) {
            requestGroup(replicas, Math.floorMod(slot, SLOTS_PER_CYCLE));
        }
        previousSlot = slot;
    }

    /** Consecutive runs of five groups start on different nodes. */
    private static int getSlotIndex(int group) {
        return group / NodeIds.SITE_COUNT % SLOTS_PER_CYCLE;
    }

    private void requestGroup(Collection<RaftReplica> replicas, int slotIndex) {
        List<RaftReplica> candidates = new ArrayList<>();
        for (RaftReplica replica : replicas) {
            if (replica.isCatchingUp()) {
                return;
            }
            if (getSlotIndex(replica.getState().group) == slotIndex
                    && shouldLead(replica.getState(), replica.getRemoteLeaderSite())) {
                candidates.add(replica);
            }
        }
        if (!candidates.isEmpty()) {
            // The choice rotates, so that a leader that refuses does not block the other groups.
            RaftReplica replica = candidates.get(Math.floorMod(requestCount++, candidates.size()));
            replica.getState().sendMessage(replica.getRemoteLeaderSite(), new Message.LeadershipTransferRequest());
        }
    }

    /** A request only ever moves leadership to a lower rank, so requests cannot form a cycle. */
    private boolean shouldLead(RaftState state, int leaderSite) {
        ReplicaSummary leader = leaderSite == NodeIds.NONE ? null : state.members.getSummary(leaderSite);
        if (leader == null
                || state.isDrained()
                || node.getHealth() != Health.HEALTHY
                || state.members.countConnectedSites() < leader.connectedSiteCount()) {
            return false;
        }
        IntPredicate isCandidate = site ->
                site == node.site || site == leaderSite || state.members.isEligible(site, leader.connectedSiteCount());
        return SuccessorOrder.findFirstSite(state.group, isCandidate) == node.site;
    }
}
