package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import java.util.Arrays;

/** Exchanges the durable acknowledgements of the current term. Leader and followers commit by the same rule. */
final class CommitTracker {
    private final RaftState state;
    private final int localSite;
    private final long[] durableIndexes = new long[SITE_COUNT];

    /** By site, the last committed entry that its voter has acknowledged in any term. No leader overwrites it, so only a rollback loses it. */
    private final long[] syncedCommitIndexes = new long[SITE_COUNT];

    /** The term to which all other indexes in this class belong. */
    private long term;

    /** The local log equals that of the term's leader up to here. */
    private long matchedIndex;

    private long syncRequestedIndex;
    private long broadcastIndex;

    CommitTracker(RaftState state) {
        this.state = state;
        this.localSite = state.node.site;
    }

    void discardAllAcks() {
        Arrays.fill(durableIndexes, 0);
        matchedIndex = 0;
        syncRequestedIndex = 0;
        broadcastIndex = 0;
    }

    private void discardEarlierTerm() {
        if (term != state.getTerm()) {
            term = state.getTerm();
            discardAllAcks();
        }
    }

    void discardAck(int site) {
        durableIndexes[site] = 0;
        syncedCommitIndexes[site] = 0;
    }

    long getSyncedCommitIndex(int site) {
        return syncedCommitIndexes[site];
    }

    void advanceMatchedIndex(long index) {
        discardEarlierTerm();
        matchedIndex = Math.max(matchedIndex, index);
    }

    void recordAck(int site, long durableIndex) {
        discardEarlierTerm();
        durableIndexes[site] = Math.max(durableIndexes[site], durableIndex);
    }

    Message.Ack createAck() {
        discardEarlierTerm();
        return new Message.Ack(durableIndexes[localSite], state.getCommitIndex());
    }

    private boolean hasUnsentAck() {
        return durableIndexes[localSite] > broadcastIndex;
    }

    void flushAcknowledgements() {
        discardEarlierTerm();
        if (matchedIndex > syncRequestedIndex) {
            long index = matchedIndex;
            syncRequestedIndex = index;
            state.runAfterSyncInTerm(() -> {
                recordAck(localSite, index);
                state.node.unflushedGroups.set(state.group);
            });
        }
        advanceCommitIndex();
        recordSyncedCommits();
        if (hasUnsentAck()) {
            broadcastIndex = durableIndexes[localSite];
            state.broadcastMessage(createAck());
        }
    }

    private void recordSyncedCommits() {
        long commitIndex = state.getCommitIndex();
        // The acknowledgements are of this term's log, which has the committed entries if the last of them is its own.
        if (state.log.contains(new EntryId(term, commitIndex))) {
            for (int site = 0; site < SITE_COUNT; site++) {
                syncedCommitIndexes[site] =
                        Math.max(syncedCommitIndexes[site], Math.min(durableIndexes[site], commitIndex));
            }
        }
    }

    private void advanceCommitIndex() {
        long index = Math.min(Quorums.getQuorumValue(durableIndexes), state.log.getLastIndex());
        // A later leader can overwrite an entry of an earlier term despite majority replication (Raft, section 5.4.2).
        // On a follower, the term check also proves that the local entry is the one that was acknowledged.
        if (index > state.getCommitIndex() && state.log.getTerm(index) == state.getTerm()) {
            state.advanceCommitIndex(index);
        }
    }
}
