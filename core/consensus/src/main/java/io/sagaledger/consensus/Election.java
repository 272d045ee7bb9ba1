package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.QUORUM_SIZE;
import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

/** Pre-votes and votes, as candidate and as voter. Sites campaign one after another in {@link SuccessorOrder}. */
final class Election {
    /** After a quorum connects, the peers' summaries need this long to show who is able to lead. */
    private static final long CONNECT_DELAY_NANOS = 300 * Timeouts.MILLISECOND_NANOS;

    /** In a new cluster, the time that the preferred site's process gets to start. */
    private static final long FIRST_TERM_DELAY_NANOS = 2_000 * Timeouts.MILLISECOND_NANOS;

    /** A replica that replays its log campaigns after all others. They cannot tell, because every replica without a leader is isolated. */
    private static final long REPLAY_DELAY_NANOS = SITE_COUNT * Timeouts.SUCCESSOR_STAGGER_NANOS;

    private static final int MAX_BACKOFF_EXPONENT = 4;

    private final RaftState state;
    private final NodeContext node;
    private final NodeTime time;
    private final FollowerLease followerLease;
    private final EntryDelivery delivery;
    private final ReplicaMonitor monitor;

    private final long[] preVoteNanos = new long[SITE_COUNT];
    private final long[] extensionNanos = new long[SITE_COUNT];
    private int voteMask;
    private long timerStartNanos;
    private long disconnectedNanos;
    private long requestNanos;
    /** The end of this node's first pause since the leader's latest frame. */
    private long firstResumedNanos;

    private int campaignCount;
    private long backoffNanos;

    Election(RaftState state, FollowerLease followerLease, EntryDelivery delivery, ReplicaMonitor monitor) {
        this.state = state;
        this.node = state.node;
        this.time = node.time;
        this.followerLease = followerLease;
        this.delivery = delivery;
        this.monitor = monitor;
        restartTimer();
    }

    void restartTimer() {
        timerStartNanos = time.getNanos();
    }

    void resetBackoff() {
        campaignCount = 0;
        backoffNanos = 0;
    }

    void discardVote(int site) {
        voteMask &= ~(1 << site);
    }

    /** Runs the timers of a recovered replica that does not lead. */
    void onTick() {
        if (!state.isVoteDurable()) {
            // Otherwise an fsync slower than the timeout would make every election obsolete before it ends.
            restartTimer();
            return;
        }
        if (state.members.countConnectedSites() < QUORUM_SIZE) {
            disconnectedNanos = time.getNanos();
        }
        boolean campaignDue = isCampaignDue();
        if (campaignDue && hasPreVoteQuorum() && followerLease.isVoteAllowed()) {
            startCampaign();
        } else if (time.hasElapsed(requestNanos, Timeouts.HEARTBEAT_NANOS)) {
            if (state.getRole() == Role.CANDIDATE) {
                requestVotes(false);
            }
            if (campaignDue) {
                requestVotes(true);
            }
        }
    }

    private long getLeaderlessSinceNanos() {
        return Math.max(Math.max(timerStartNanos, time.getResumedNanos()), followerLease.getContactNanos());
    }

    private boolean canCampaign() {
        return monitor.updateHealth().canLead() && !delivery.isAwaitingSnapshot();
    }

    private boolean isCampaignDue() {
        long firstDueNanos =
                Math.max(getLeaderlessSinceNanos() + Timeouts.PRE_VOTE_NANOS, disconnectedNanos + CONNECT_DELAY_NANOS);
        if (time.getNanos() < firstDueNanos || !canCampaign()) {
            return false;
        }
        long delayNanos = backoffNanos + countPrecedingSites() * Timeouts.SUCCESSOR_STAGGER_NANOS;
        if (state.getTerm() == 0 && SuccessorOrder.getSite(state.group, 0) != node.site) {
            delayNanos += FIRST_TERM_DELAY_NANOS;
        }
        if (monitor.isReplaying()) {
            delayNanos += REPLAY_DELAY_NANOS;
        }
        return time.hasElapsed(firstDueNanos, delayNanos);
    }

    /** Counts the sites that should campaign first: the ownership policy decides, and then the rank. */
    private int countPrecedingSites() {
        Health.OwnershipPolicy policy = monitor.updateHealth().getOwnershipPolicy();
        int localRank = SuccessorOrder.getRank(state.group, node.site);
        int count = 0;
        for (int rank = 0; rank < SITE_COUNT; rank++) {
            int site = SuccessorOrder.getSite(state.group, rank);
            ReplicaSummary peer = state.members.getSummary(site);
            if (peer != null && state.members.canLead(site, QUORUM_SIZE)) {
                int order = peer.health().getOwnershipPolicy().compareTo(policy);
                if (order < 0 || (order == 0 && rank < localRank)) {
                    count++;
                }
            }
        }
        return count;
    }

    private boolean hasPreVoteQuorum() {
        preVoteNanos[node.site] = time.getNanos();
        long grantNanos = Quorums.getQuorumValue(preVoteNanos);
        return grantNanos > getLeaderlessSinceNanos() && !time.hasElapsed(grantNanos, Timeouts.SUSPICION_NANOS);
    }

    private void requestVotes(boolean preVote) {
        requestNanos = time.getNanos();
        state.broadcastMessage(new Message.VoteRequest(preVote, state.log.getLastId()));
    }

    void onTimeoutNow() {
        followerLease.releaseTerm(state.getTerm());
        if (canCampaign() && followerLease.isVoteAllowed()) {
            startCampaign();
        }
    }

    private void startCampaign() {
        followerLease.endSupport();
        state.setTermAndVote(state.getTerm() + 1, node.site);
        state.setRole(Role.CANDIDATE);
        voteMask = 1 << node.site;
        backoffNanos = node.random.nextLong(Timeouts.RETRY_NANOS << Math.min(campaignCount++, MAX_BACKOFF_EXPONENT));
        restartTimer();
        // A request sent before the sync could win votes for a log that a crash then shortens.
        state.runAfterSyncInTerm(() -> requestVotes(false));
    }

    void onVoteGrant(int site, Message.VoteGrant grant) {
        if (grant.preVote()) {
            preVoteNanos[site] = time.getNanos();
        } else {
            voteMask |= 1 << site;
        }
    }

    boolean hasWon() {
        return state.getRole() == Role.CANDIDATE && Quorums.isQuorum(voteMask);
    }

    void onVoteRequest(int site, Message.VoteRequest request) {
        if (state.getRole() == Role.LEADER || !node.getHealth().canVote()) {
            return;
        }
        if (request.preVote()) {
            replyToPreVote(site, request.last());
        } else if ((state.getVotedSite() == NodeIds.NONE || state.getVotedSite() == site)
                && request.last().isAtLeast(state.log.getLastId())
                && followerLease.isVoteAllowed()) {
            state.setTermAndVote(state.getTerm(), site);
            state.runAfterSyncInTerm(() -> state.sendMessage(site, new Message.VoteGrant(false)));
        }
    }

    /** Only one pause restarts the timeout. Otherwise a node that lacks CPU time would never suspect a dead leader. */
    private boolean isLeaderSuspected() {
        long contactNanos = Math.max(timerStartNanos, followerLease.getContactNanos());
        if (firstResumedNanos <= contactNanos) {
            firstResumedNanos = time.getResumedNanos();
        }
        return time.hasElapsed(Math.max(contactNanos, firstResumedNanos), Timeouts.SUSPICION_NANOS);
    }

    private void replyToPreVote(int site, EntryId candidateLast) {
        if (isLeaderSuspected()
                && (candidateLast.isAtLeast(state.log.getLastId()) || extendCandidateLog(site, candidateLast))) {
            state.sendMessage(site, new Message.VoteGrant(true));
        }
    }

    /**
     * Sends the entries that the candidate lacks and returns whether its log is then complete. Without this, the sites
     * nearest to a failed leader have the longest logs and win all of its groups.
     */
    private boolean extendCandidateLog(int site, EntryId candidateLast) {
        if (!state.log.contains(candidateLast) || !time.hasElapsed(extensionNanos[site], 2 * Timeouts.RETRY_NANOS)) {
            return false;
        }
        extensionNanos[site] = time.getNanos();
        LogSlice slice = state.log.getSlice(candidateLast.index(), RaftLog.MAX_SLICE_BYTES);
        state.sendMessage(site, new Message.LogExtension(slice));
        return slice.getLastIndex() == state.log.getLastIndex();
    }

    /** Appends {@code slice} only if it continues the local log, because only a leader may replace entries. */
    void onLogExtension(LogSlice slice) {
        EntryId last = state.log.getLastId();
        boolean continuesLog = slice.previous().equals(last)
                || slice.entries().stream().anyMatch(entry -> EntryId.of(entry).equals(last));
        if (continuesLog && state.getRole() != Role.LEADER) {
            state.appendSlice(slice);
        }
    }
}
