package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import java.util.Collection;

/**
 * Gives a {@link Recovery} with a probable quorum the term of a new generation, and keeps that term from running ahead of the clock.
 * Otherwise a later forced recovery, whose sites have all missed this one, would select a lower term and repeat their epochs and transfer ids.
 */
final class GenerationStart {
    /** After a longer gap in its replies, a peer can have used a term without this replica's knowledge. */
    private static final long MAX_REPLY_GAP_NANOS = 5_000 * Timeouts.MILLISECOND_NANOS;

    /** Covers the skew between two nodes' estimates of the wall time. A term with a greater lead can stay ahead for any time. */
    private static final long MAX_AWAITED_LEAD_MILLIS = 2_000;

    private final RaftState state;

    /** By site, when its latest reply arrived, or 0. */
    private final long[] replyNanos = new long[SITE_COUNT];

    /** The term when the last of the replying sites began to reply. */
    private long initialTerm;

    GenerationStart(RaftState state) {
        this.state = state;
    }

    void recordReply(int site) {
        if (replyNanos[site] == 0 || state.node.time.hasElapsed(replyNanos[site], MAX_REPLY_GAP_NANOS)) {
            initialTerm = state.getTerm();
        }
        replyNanos[site] = state.node.time.getNanos();
    }

    /** Returns false if the caller must try again, which lasts at most one jump of the term plus {@code MAX_AWAITED_LEAD_MILLIS}. */
    boolean tryEnterTerm(Collection<Message.RecoveryReply> replies) {
        long term = state.getTerm();
        long wallMillis = state.node.clusterClock.getWallMillis();
        if (Generations.selectFirstTerm(term, wallMillis) > wallMillis) {
            if (isTermOfConcurrentRecovery(replies)) {
                return true;
            }
            if (term <= wallMillis + MAX_AWAITED_LEAD_MILLIS) {
                return false;
            }
        }
        state.setTermAndVote(Generations.selectFirstTerm(term, wallMillis), NodeIds.NONE);
        return true;
    }

    /** Returns whether the term is that of a recovery whose generation has not committed. */
    private boolean isGenerationPending() {
        long knownTerm = Math.max(
                state.generations.getCommittedId().term(),
                state.generations.getLineage().getGeneration());
        return Generations.startsGeneration(knownTerm, state.getTerm());
    }

    /** Returns whether the term has jumped since {@code initialTerm} and no log has an entry of it, so that its generation is still to start. */
    private boolean isTermOfConcurrentRecovery(Collection<Message.RecoveryReply> replies) {
        long term = state.getTerm();
        return Generations.startsGeneration(initialTerm, term)
                && isGenerationPending()
                && Generations.startsGeneration(state.log.getLastId().term(), term)
                && replies.stream()
                        .allMatch(reply ->
                                Generations.startsGeneration(reply.last().term(), term));
    }
}
