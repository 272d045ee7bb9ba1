package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.QUORUM_SIZE;
import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The state of a replica for one term in which it leads: replication, the lease and leadership transfer. */
final class Leadership {
    /** Lets proposals that were queued before the lease was withdrawn reach the log. */
    private static final long TRANSFER_DRAIN_NANOS = 20 * Timeouts.MILLISECOND_NANOS;

    private static final long TRANSFER_TIMEOUT_NANOS = 300 * Timeouts.MILLISECOND_NANOS;

    /** Longer than the time in which all nodes detect a failure, so that a failed site causes no transfer. */
    private static final long CONNECTIVITY_DELAY_NANOS = 1_000 * Timeouts.MILLISECOND_NANOS;

    /** A leader that should transfer its group resigns if no follower catches up for a transfer within this time. */
    private static final long HANDOVER_TIMEOUT_NANOS = 2_000 * Timeouts.MILLISECOND_NANOS;

    /** Exceeds a replay of the log. Followers that are still slow afterwards may be so because of this leader. */
    private static final long REPLAY_TIMEOUT_NANOS = 120_000 * Timeouts.MILLISECOND_NANOS;

    /** Bounds the checkpointed entries that are kept for a follower, in replication windows. */
    private static final int MAX_NEEDED_WINDOWS = 8;

    private final RaftState state;
    private final NodeContext node;
    private final CommitTracker commits;
    private final LeaderLease lease;
    private final FollowerProgress[] followers = new FollowerProgress[SITE_COUNT];
    private final long startNanos;

    private int transferSite = NodeIds.NONE;
    private long transferStartNanos;
    private long bestConnectedNanos;

    private long bestSuitedNanos;

    Leadership(RaftState state, CommitTracker commits) {
        this.state = state;
        this.node = state.node;
        this.commits = commits;
        lease = new LeaderLease(state);
        startNanos = node.time.getNanos();
        bestConnectedNanos = node.time.getNanos();

        bestSuitedNanos = node.time.getNanos();
        Arrays.setAll(followers, site -> new FollowerProgress(state, site, commits.getSyncedCommitIndex(site)));
    }

    void appendPayload(byte[] payload) {
        long lastIndex = state.log.getLastIndex();
        long timeMillis = Math.max(state.log.getTimeMillis(lastIndex), node.clusterClock.getTimeMillis());
        state.appendEntry(new LogEntry(state.getTerm(), lastIndex + 1, timeMillis, node.site, payload));
        commits.advanceMatchedIndex(lastIndex + 1);
        long entryBytes = state.log.countBytes(lastIndex, lastIndex + 1);
        for (int site = 0; site < SITE_COUNT; site++) {
            state.members.getLink(site).addCatchUpBudget(entryBytes);
        }
    }

    FollowerProgress getFollower(int site) {
        return followers[site];
    }

    /**
     * Returns how many bytes of the entries up to {@code checkpointIndex} the followers need. Without them, a follower that installs
     * a snapshot while the leader writes the next checkpoint would need another snapshot, indefinitely.
     */
    long countNeededBytes(long checkpointIndex) {
        long neededBytes = 0;
        for (FollowerProgress follower : followers) {
            neededBytes = Math.max(neededBytes, follower.countNeededBytes(checkpointIndex));
        }
        return Math.min(neededBytes, MAX_NEEDED_WINDOWS * node.config.windowBytes());
    }

    void resetFollower(int site) {
        followers[site] = new FollowerProgress(state, site, commits.getSyncedCommitIndex(site));
        lease.discardSupport(site);
    }

    void sendAppends() {
        for (FollowerProgress follower : followers) {
            follower.sendAppends();
        }
    }

    void observeFollower(int site, @Nullable ReplicaSummary summary) {
        followers[site].detectRestart();
        if (summary != null) {
            lease.recordSupport(site, summary);
        }
    }

    long getLeaseExpiryClockNanos() {
        return isTransferring() ? Long.MIN_VALUE : lease.getExpiryClockNanos();
    }

    void onTransferRequest(int site) {
        if (isReadyToLead(site, state.members.countConnectedSites())) {
            startTransfer(site);
        }
    }

    void onTick(Health health, boolean replaying) {
        Health.OwnershipPolicy policy = health.getOwnershipPolicy();
        // A pause of this node can outlast the timeout of a transfer that the next flush would complete.
        if (isTransferring()
                && node.time.hasElapsed(transferStartNanos, TRANSFER_TIMEOUT_NANOS)
                && !isReadyToLead(transferSite, QUORUM_SIZE)) {
            transferSite = NodeIds.NONE;
        }
        // A site without a link to the leader gets no entries, so a replica that reaches more sites should lead.
        int betterConnectedSite = findSuccessor(state.members.countConnectedSites() + 1);
        if (betterConnectedSite == NodeIds.NONE) {
            bestConnectedNanos = node.time.getNanos();
        } else if (node.time.hasElapsed(bestConnectedNanos, CONNECTIVITY_DELAY_NANOS)) {
            startTransfer(betterConnectedSite);
        }
        if (keepsGroup(policy) || !hasElectableMajority(health)) {
            bestSuitedNanos = node.time.getNanos();
        }
        if (!keepsGroup(policy) || replaying) {
            startTransfer(findSuccessor(QUORUM_SIZE));
        }
    }

    private static boolean keepsGroup(Health.OwnershipPolicy policy) {
        return policy == Health.OwnershipPolicy.ACCEPT || policy == Health.OwnershipPolicy.KEEP;
    }

    /** Returns whether three other sites would keep the group, so that they can elect one of them without this leader's entries. */
    private boolean hasElectableMajority(Health health) {
        int siteMask = state.members.getSiteMask(peer -> keepsGroup(peer.getOwnershipPolicy()));
        if (node.getHealth() == Health.DEGRADED) {
            // This leader's links can be the cause of a follower's lag, which then lasts as long as its term.
            siteMask |=
                    state.members.getSiteMask(peer -> peer == Health.LAGGING) & ~state.members.getDegradedSiteMask();
        }
        // A successor serves nothing until its replay ends, so a leader that serves is the better one.
        boolean awaitsReplay = health.canServe()
                && (siteMask & ~state.members.getReplayingSiteMask()) == 0
                && !node.time.hasElapsed(startNanos, REPLAY_TIMEOUT_NANOS);
        return !awaitsReplay
                && Quorums.isQuorum(siteMask)
                && IntStream.range(0, SITE_COUNT)
                                .filter(site -> state.members.canLead(site, QUORUM_SIZE))
                                .count()
                        >= QUORUM_SIZE;
    }

    private int findSuccessor(int minSiteCount) {
        return SuccessorOrder.findFirstSite(state.group, site -> isReadyToLead(site, minSiteCount));
    }

    private boolean isReadyToLead(int site, int minSiteCount) {
        return state.members.isEligible(site, minSiteCount)
                && state.members.isConnected(site)
                && followers[site].isCaughtUp();
    }

    private void startTransfer(int site) {
        if (!isTransferring()) {
            transferSite = site;
            transferStartNanos = node.time.getNanos();
        }
    }

    boolean isTransferring() {
        return transferSite != NodeIds.NONE;
    }

    /** Tells the transfer's target to campaign if it is ready. The caller must resign if this returns true. */
    boolean tryCompleteTransfer() {
        boolean ready = isTransferring()
                && node.time.hasElapsed(transferStartNanos, TRANSFER_DRAIN_NANOS)
                && followers[transferSite].isCaughtUp();
        if (ready) {
            state.sendMessage(transferSite, new Message.TimeoutNow());
        }
        return ready;
    }

    boolean hasFailed(Health health) {
        boolean unfit = !health.canLead() || node.time.hasElapsed(bestSuitedNanos, HANDOVER_TIMEOUT_NANOS);
        // A leader whose pauses outlast each transfer would start the next one indefinitely, and never have its lease.
        return lease.hasLostQuorum()
                || (unfit && !isTransferring())
                || node.time.hasElapsed(bestSuitedNanos, 2 * HANDOVER_TIMEOUT_NANOS);
    }
}
