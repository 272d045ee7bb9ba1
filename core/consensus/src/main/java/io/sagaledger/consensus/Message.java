package io.sagaledger.consensus;

/** A message between two replicas of a group. Its {@link Envelope} carries the sender's term. */
sealed interface Message {
    /**
     * Replicates entries.
     *
     * @param rewindCount counts the leader's rewinds, to recognize obsolete rejections
     * @param lagging {@code slice} ends long before {@code commitIndex} in log time
     */
    record Append(long rewindCount, long commitIndex, boolean lagging, LogSlice slice) implements Message {}

    /** Rejects an append. {@code hint} is the last entry of the sender that may match the leader's log. */
    record AppendRejection(long rewindCount, EntryId hint) implements Message {}

    /** States that the sender's log is durable and equal to the term leader's up to {@code durableIndex}. */
    record Ack(long durableIndex, long commitIndex) implements Message {}

    /** Asks for a vote in the envelope's term or, as a pre-vote, whether one would be granted in the next. */
    record VoteRequest(boolean preVote, EntryId last) implements Message {}

    /** Grants a request. A refusal is not sent, because the candidate repeats its request anyway. */
    record VoteGrant(boolean preVote) implements Message {}

    /** Asks the leader to transfer leadership to the sender. */
    record LeadershipTransferRequest() implements Message {}

    /** Tells the receiver that the leader has resigned in its favor. */
    record TimeoutNow() implements Message {}

    record ReadRequest(long roundId) implements Message {}

    record ReadReply(long roundId, EntryId last) implements Message {}

    record RecoveryRequest(long nonce) implements Message {}

    /**
     * Answers a recovery request.
     *
     * @param diskState {@code INTACT} if the sender is not itself recovering
     * @param awaitsPlannedGeneration see {@link PlannedRecovery#isAwaitedBy}
     */
    record RecoveryReply(long nonce, DiskState diskState, EntryId last, boolean awaitsPlannedGeneration)
            implements Message {}

    /** Asks any replica for the entries after {@code previous}. */
    record FetchRequest(long nonce, EntryId previous) implements Message {}

    record FetchReply(long nonce, long commitIndex, EntryId last, LogSlice slice) implements Message {}

    /** Gives a pre-vote's sender the entries that it lacks to win the election. */
    record LogExtension(LogSlice slice) implements Message {}
}
