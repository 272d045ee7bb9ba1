package io.sagaledger.consensus;

/** The follower's side of log replication. */
final class AppendReceiver {
    private final RaftState state;
    private final CommitTracker commits;
    private final EntryDelivery delivery;
    private long leaderCommitIndex = Long.MAX_VALUE;
    private boolean behindLeader;

    AppendReceiver(RaftState state, CommitTracker commits, EntryDelivery delivery) {
        this.state = state;
        this.commits = commits;
        this.delivery = delivery;
    }

    void onAppend(int leaderSite, Message.Append append) {
        leaderCommitIndex = append.commitIndex();
        behindLeader = append.lagging();
        if (delivery.isBacklogFull() || !state.node.getHealth().canAppend()) {
            // Without a reply the leader's window fills, and it sends only probes until apply catches up.
            return;
        }
        LogSlice slice = append.slice();
        if (!state.generations.checkSlice(slice)) {
            return;
        }
        if (state.log.connectsTo(slice)) {
            acceptSlice(leaderSite, slice);
        } else if (slice.compacted()) {
            delivery.requestSnapshot(leaderSite);
        } else {
            EntryId hint = state.log.findPossibleMatch(slice.previous());
            state.sendMessage(leaderSite, new Message.AppendRejection(append.rewindCount(), hint));
        }
    }

    private void acceptSlice(int leaderSite, LogSlice slice) {
        state.appendSlice(slice);
        EntryId last = state.log.getLastId();
        // A log that ends in the leader's term is a prefix of the leader's log, however it was obtained.
        long matchedIndex = last.term() == state.getTerm() ? last.index() : slice.getLastIndex();
        commits.advanceMatchedIndex(matchedIndex);
        state.advanceCommitIndex(Math.min(leaderCommitIndex, matchedIndex));
        if (slice.entries().isEmpty()) {
            state.sendMessage(leaderSite, commits.createAck());
        }
    }

    boolean isLagging() {
        return delivery.isAwaitingSnapshot() || delivery.isBacklogFull() || (behindLeader && !isCaughtUp());
    }

    /** Returns whether everything that the leader had committed at its latest append is committed here. */
    boolean isCaughtUp() {
        return state.getCommitIndex() >= leaderCommitIndex;
    }
}
