package io.sagaledger.consensus;

/**
 * One replica's view of its group. A change of {@code commitIndex} alone is not published.
 *
 * @param leaderNode {@link NodeIds#NONE} if unknown
 * @param leaseExpiryNanos on a leader, the monotonic time at which its lease ends; {@link Long#MIN_VALUE} on other
 *     replicas and during a leadership transfer
 * @param hasQuorum whether this node receives frames from a majority or from a live leader
 * @param connectedSiteMask a bit for this site, and for each one with which it exchanges frames in both directions
 * @param servingSiteMask those of {@code connectedSiteMask} whose replica {@linkplain Health#canServe serves}
 * @param degradedSiteMask a bit for each other site whose node is degraded
 * @param bypassed whether even lookups should prefer another site's replica. A straggler whose delay is less than that detour is not bypassed.
 */
public record GroupStatus(
        long term,
        int leaderNode,
        long leaseExpiryNanos,
        boolean hasQuorum,
        long commitIndex,
        Health health,
        int connectedSiteMask,
        int servingSiteMask,
        int degradedSiteMask,
        boolean bypassed) {
    /** The status of a replica that consensus has not started yet. */
    public static final GroupStatus INITIAL =
            new GroupStatus(0, NodeIds.NONE, Long.MIN_VALUE, false, 0, Health.RECOVERING, 0, 0, 0, true);

    public boolean recovering() {
        return health == Health.RECOVERING;
    }

    /** Returns this status with the lease of the later status {@code latest}, or without a lease if the leadership has ended. */
    public GroupStatus withLeaseOf(GroupStatus latest) {
        long expiryNanos =
                latest.term == term && latest.leaderNode == leaderNode ? latest.leaseExpiryNanos : Long.MIN_VALUE;
        return new GroupStatus(
                term,
                leaderNode,
                expiryNanos,
                hasQuorum,
                commitIndex,
                health,
                connectedSiteMask,
                servingSiteMask,
                degradedSiteMask,
                bypassed);
    }
}
