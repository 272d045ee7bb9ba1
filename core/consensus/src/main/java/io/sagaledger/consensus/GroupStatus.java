package io.sagaledger.consensus;

/**
 * One replica's view of its group. A change of {@code commitIndex} alone is not published.
 *
 * @param leaderNode {@link NodeIds#NONE} if unknown
 * @param leaseExpiryNanos on a leader, the monotonic time at which its lease ends; {@link Long#MIN_VALUE} on other
 *     replicas and during a leadership transfer
 * @param hasQuorum whether this node receives frames from a majority or from a live leader
 * @param lagging whether this replica is recovering, awaits a snapshot, or its log is over 500 ms behind the leader's
 */
public record GroupStatus(
        long term,
        int leaderNode,
        long leaseExpiryNanos,
        boolean hasQuorum,
        boolean recovering,
        long commitIndex,
        boolean lagging) {
    /** Returns this status with the lease of the later status {@code latest}, or without a lease if the leadership has ended. */
    public GroupStatus withLeaseOf(GroupStatus latest) {
        long expiryNanos =
                latest.term == term && latest.leaderNode == leaderNode ? latest.leaseExpiryNanos : Long.MIN_VALUE;
        return new GroupStatus(term, leaderNode, expiryNanos, hasQuorum, recovering, commitIndex, lagging);
    }
}
