package io.sagaledger.consensus;

/** The leader's side of log replication to one follower: a pipeline with a byte window, rewound on rejection. */
final class FollowerProgress {

    private final RaftState state;
    private final RaftLog log;
    private final int site;

    private long sentIndex;
    private long ackedIndex;
    /** The entries after this index and up to {@code sentIndex} are in flight. */
    private long windowStartIndex;
    /** The follower's log is not known to contain {@code sentIndex}, so only probes are sent. */
    private boolean probing;

    private long rewindCount;
    /** The follower had synced the log up to here before any append with the current {@code rewindCount} was sent. */
    private long syncedIndexAtRewind;

    private long followerCommitIndex;
    private long followerBootNonce;
    private long sendNanos;

    FollowerProgress(RaftState state, int site, long syncedCommitIndex) {
        this.state = state;
        this.log = state.log;
        this.site = site;
        syncedIndexAtRewind = syncedCommitIndex;
        sentIndex = log.getLastIndex();
        windowStartIndex = sentIndex;
    }

    void onAck(Message.Ack ack) {
        followerCommitIndex = Math.max(followerCommitIndex, ack.commitIndex());
        ackedIndex = Math.clamp(ack.durableIndex(), ackedIndex, log.getLastIndex());
        windowStartIndex = Math.max(windowStartIndex, ackedIndex);
        if (ackedIndex >= sentIndex) {
            sentIndex = ackedIndex;
            probing = false;
        }
    }

    /** Returns whether the follower has lost entries that it acknowledged. {@code ackedIndex} cannot tell, because an ack can overtake a rejection. */
    boolean provesRollback(Message.AppendRejection rejection) {
        return rejection.rewindCount() == rewindCount && rejection.hint().index() < syncedIndexAtRewind;
    }

    void onRejection(Message.AppendRejection rejection) {
        if (rejection.rewindCount() != rewindCount) {
            return;
        }
        rewindCount++;
        syncedIndexAtRewind = Math.max(syncedIndexAtRewind, ackedIndex);
        sentIndex = Math.max(ackedIndex, log.findPossibleMatch(rejection.hint()).index());
        windowStartIndex = sentIndex;
        probing = sentIndex > ackedIndex && !log.contains(rejection.hint());
        sendNanos = 0;
    }

    /** The commit index is volatile, so a restarted follower has to learn it again. */
    void detectRestart() {
        long bootNonce = state.members.getLink(site).getBootNonce();
        if (bootNonce != followerBootNonce) {
            followerBootNonce = bootNonce;
            followerCommitIndex = 0;
        }
    }

    void sendAppends() {
        ReplicaSummary summary = state.members.getSummary(site);
        ConsensusLink link = state.members.getLink(site);
        if (summary == null || !summary.health().canAppend() || !link.isConnected()) {
            return;
        }
        if (!probing && sentIndex >= log.getBaseIndex()) {
            sendEntries(link);
        }
        boolean outstanding = ackedIndex < log.getLastIndex() || followerCommitIndex < state.getCommitIndex();
        if (outstanding && state.node.time.hasElapsed(sendNanos, Timeouts.RETRY_NANOS)) {
            sendSlice(log.getProbe(sentIndex));
        }
    }

    private void sendEntries(ConsensusLink link) {
        while (sentIndex < log.getLastIndex()) {
            long budgetBytes = state.node.config.windowBytes() - log.countBytes(windowStartIndex, sentIndex);
            // No commit waits for an entry that is already committed, so those are paced.
            boolean catchingUp = sentIndex < state.getCommitIndex();
            if (catchingUp) {
                budgetBytes =
                        Math.min(budgetBytes, link.getCatchUpBudgetBytes(state.members.lacksMajorityWithout(site)));
            }
            if (budgetBytes <= 0) {
                return;
            }
            LogSlice slice = log.getSlice(sentIndex, Math.min(budgetBytes, RaftLog.MAX_SLICE_BYTES));
            if (catchingUp) {
                link.consumeCatchUpBudget(log.countBytes(sentIndex, slice.getLastIndex()));
            }
            sentIndex = slice.getLastIndex();
            sendSlice(slice);
        }
    }

    private void sendSlice(LogSlice slice) {
        sendNanos = state.node.time.getNanos();
        long commitIndex = state.getCommitIndex();
        boolean lagging = log.getTimeSpanMillis(slice.getLastIndex(), commitIndex) > Timeouts.MAX_CURRENT_LAG_MILLIS;
        state.sendMessage(site, new Message.Append(rewindCount, commitIndex, lagging, slice));
    }

    /** Returns the size of the entries in memory, up to {@code index}, that the follower lacks and is able to receive. */
    long countNeededBytes(long index) {
        ReplicaSummary summary = state.members.getSummary(site);
        boolean receiving = state.members.getLink(site).isConnected()
                && summary != null
                && (summary.health().canAppend() || summary.health() == Health.RECOVERING);
        return receiving && ackedIndex < index ? log.countBytes(ackedIndex, index) : 0;
    }

    /** Returns whether the whole log has been sent and all but its most recent entries are acknowledged. */
    boolean isCaughtUp() {
        return !probing
                && ackedIndex > 0
                && sentIndex == log.getLastIndex()
                && log.getTimeSpanMillis(ackedIndex, sentIndex) <= Timeouts.MAX_CURRENT_LAG_MILLIS;
    }
}
