package io.sagaledger.consensus;

import java.util.ArrayDeque;

/**
 * Linearizable reads on any replica, without a clock.
 *
 * <p>A follower can learn of a commit before the leader does, so the leader's commit index is not a valid read index.
 * Instead a round asks three recovered replicas for their last entry. Every committed entry is at or before the
 * greatest answer, so the barrier passes once that entry, or any entry of a later term, has been delivered.
 */
final class ReadBarriers {
    /** A later round covers the tokens of an earlier one, so rounds beyond this bound can be dropped. */
    private static final int MAX_ROUNDS = 256;

    private static final class Round {
        final long id;
        final long token;
        int siteMask;
        EntryId target;

        Round(long id, long token, int localSite, EntryId localLast) {
            this.id = id;
            this.token = token;
            siteMask = 1 << localSite;
            target = localLast;
        }

        void recordReply(int site, EntryId last) {
            if ((siteMask & (1 << site)) == 0 && last.isAtLeast(target)) {
                target = last;
            }
            siteMask |= 1 << site;
        }
    }

    private final RaftState state;
    private final ArrayDeque<Round> awaitingQuorum = new ArrayDeque<>();
    private final ArrayDeque<Round> awaitingDelivery = new ArrayDeque<>();
    private long requestedToken;
    private boolean hasNewRequest;
    private long roundStartNanos;

    ReadBarriers(RaftState state) {
        this.state = state;
    }

    void requestBarrier(long token) {
        requestedToken = token;
        hasNewRequest = true;
    }

    /** Returns whether no round will start before the next request. */
    boolean isIdle() {
        return !hasNewRequest && awaitingQuorum.isEmpty();
    }

    /** Starts a round if there is a new request or an unanswered one to retry, and returns whether it did. */
    boolean tryStartRound(long roundId) {
        NodeTime time = state.node.time;
        boolean retryDue = !awaitingQuorum.isEmpty() && time.hasElapsed(roundStartNanos, 2 * Timeouts.RETRY_NANOS);
        if (state.isRecovering() || !(hasNewRequest || retryDue)) {
            return false;
        }
        hasNewRequest = false;
        roundStartNanos = time.getNanos();
        addRound(awaitingQuorum, new Round(roundId, requestedToken, state.node.site, state.log.getLastId()));
        state.broadcastMessage(new Message.ReadRequest(roundId));
        return true;
    }

    private static void addRound(ArrayDeque<Round> rounds, Round round) {
        if (rounds.size() == MAX_ROUNDS) {
            rounds.removeLast();
        }
        rounds.add(round);
    }

    void onReply(int site, Message.ReadReply reply) {
        if (awaitingQuorum.isEmpty() || reply.roundId() > awaitingQuorum.getLast().id) {
            return;
        }
        // The reply was also written after every earlier round started, so it replaces their lost replies.
        for (Round round : awaitingQuorum) {
            if (round.id > reply.roundId()) {
                break;
            }
            round.recordReply(site, reply.last());
        }
        while (!awaitingQuorum.isEmpty() && Quorums.isQuorum(awaitingQuorum.getFirst().siteMask)) {
            addRound(awaitingDelivery, awaitingQuorum.removeFirst());
        }
    }

    void discardReplies(int site) {
        for (Round round : awaitingQuorum) {
            round.siteMask &= ~(1 << site);
        }
    }

    void releaseBarriers(EntryId delivered) {
        Round released = null;
        while (!awaitingDelivery.isEmpty() && delivered.isAtLeast(awaitingDelivery.getFirst().target)) {
            released = awaitingDelivery.removeFirst();
        }
        if (released != null) {
            removeRetries(awaitingDelivery, released.token);
            removeRetries(awaitingQuorum, released.token);
            state.node.listener.onReadBarrier(state.group, released.token);
        }
    }

    private static void removeRetries(ArrayDeque<Round> rounds, long token) {
        while (!rounds.isEmpty() && rounds.getFirst().token == token) {
            rounds.removeFirst();
        }
    }
}
