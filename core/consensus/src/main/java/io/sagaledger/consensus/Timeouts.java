package io.sagaledger.consensus;

/** The protocol's timing, sized for one-way delays of up to 80 ms and process pauses of about 200 ms. */
final class Timeouts {
    static final long MILLISECOND_NANOS = 1_000_000;

    /** The interval between two heartbeats to a peer. */
    static final long HEARTBEAT_NANOS = 50 * MILLISECOND_NANOS;

    /** The longest interval between two frames that are not heartbeats. An empty one shows that entries could pass. */
    static final long DATA_KEEPALIVE_NANOS = 250 * MILLISECOND_NANOS;

    /** Heartbeats count for this long after the last other frame. A full link delays frames, but some still arrive. */
    static final long DATA_SILENCE_NANOS = 2_000 * MILLISECOND_NANOS;

    /** A link has failed while its frames trail its heartbeats by this much. Load shedding keeps a full link far below it. */
    static final long MAX_BACKLOG_NANOS = 8_000 * MILLISECOND_NANOS;

    /** The interval at which an unanswered request is repeated. */
    static final long RETRY_NANOS = 100 * MILLISECOND_NANOS;

    /** A voter grants pre-votes after this long without a leader. */
    static final long SUSPICION_NANOS = 270 * MILLISECOND_NANOS;

    /** The first successor starts its pre-vote here, so that the round trip overlaps the rest of the lease. */
    static final long PRE_VOTE_NANOS = 300 * MILLISECOND_NANOS;

    /** The additional delay of each further successor: enough for its predecessor's new term to arrive. */
    static final long SUCCESSOR_STAGGER_NANOS = 400 * MILLISECOND_NANOS;

    /** A peer has failed after this long without a frame. A follower withholds its vote for the same time. */
    static final long FAILURE_NANOS = 500 * MILLISECOND_NANOS;

    /** Shorter than {@link #FAILURE_NANOS}, which allows monotonic clock rates to differ by 7%. */
    static final long LEASE_NANOS = 465 * MILLISECOND_NANOS;

    /** A link works in both directions while the peer echoes a frame that is at most this old. */
    static final long ECHO_NANOS = 800 * MILLISECOND_NANOS;

    /** A disk has stalled when no sync completes for this long. */
    static final long DISK_STALL_NANOS = 2_000 * MILLISECOND_NANOS;

    /** A replica is current while its log and its state machine are at most this far behind. */
    static final long MAX_CURRENT_LAG_MILLIS = 500;

    /** A lag or a bad link counts after this time, in which the peers report whether they have it too. */
    static final long CONFIRMATION_NANOS = 600 * MILLISECOND_NANOS;

    private Timeouts() {}
}
