package io.sagaledger.consensus;

/** The state of one direction of a connected link, by how long its frames wait. */
enum LinkHealth {
    CLEAR,
    /** Full, at a backlog that admission can hold. */
    BUSY,
    /** Carries less than it is given. */
    CONGESTED;

    private static final long BUSY_BACKLOG_NANOS = 100 * Timeouts.MILLISECOND_NANOS;
    private static final long CONGESTED_BACKLOG_NANOS = 1_000 * Timeouts.MILLISECOND_NANOS;

    static LinkHealth ofBacklog(long backlogNanos) {
        if (backlogNanos > CONGESTED_BACKLOG_NANOS) {
            return CONGESTED;
        }
        return backlogNanos > BUSY_BACKLOG_NANOS ? BUSY : CLEAR;
    }
}
