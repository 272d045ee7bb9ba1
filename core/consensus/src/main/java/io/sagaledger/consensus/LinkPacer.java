package io.sagaledger.consensus;

/**
 * Paces one link by its backlog. It chooses the least time between two frames, and the bytes that the link may carry for a peer that
 * is behind: committed entries, and the log copies of a recovery.
 */
final class LinkPacer {
    /** Above this backlog a link is full, at a level that admission can hold. */
    static final long BUSY_BACKLOG_NANOS = 100 * Timeouts.MILLISECOND_NANOS;

    /** Above this backlog a link carries less than it is given. */
    static final long CONGESTED_BACKLOG_NANOS = 1_000 * Timeouts.MILLISECOND_NANOS;

    /** A smaller backlog is the jitter of busy hosts. */
    private static final long MIN_BACKLOG_NANOS = 30 * Timeouts.MILLISECOND_NANOS;

    private static final int BACKLOG_PER_INTERVAL = 4;
    private static final long MAX_INTERVAL_NANOS = 16 * Timeouts.MILLISECOND_NANOS;

    /** One millisecond per second. The interval falls slowly, or its own effect would end it. */
    private static final long DECREASE_PER_TICK_NANOS = ConsensusNode.TICK_INTERVAL_NANOS / 1_000;

    /** 12 MB/s above the rate of new entries, so a follower gains on the log at any load. Four such links keep its workers busy. */
    private static final long CATCH_UP_BYTES_PER_TICK = 120_000;

    private static final long TICKS_PER_SECOND = 1_000 * Timeouts.MILLISECOND_NANOS / ConsensusNode.TICK_INTERVAL_NANOS;

    private long backlogNanos;
    private long frameIntervalNanos;
    private long spareBytes = CATCH_UP_BYTES_PER_TICK;
    private long guaranteedBytes;

    /** {@code spareBytesPerSecond} is the node's estimate, which paces snapshot copies too. */
    void onTick(long newBacklogNanos, long spareBytesPerSecond) {
        backlogNanos = newBacklogNanos;
        long requiredNanos =
                Math.clamp((backlogNanos - MIN_BACKLOG_NANOS) / BACKLOG_PER_INTERVAL, 0, MAX_INTERVAL_NANOS);
        frameIntervalNanos = Math.max(frameIntervalNanos - DECREASE_PER_TICK_NANOS, requiredNanos);
        long tickBytes = Math.min(spareBytesPerSecond / TICKS_PER_SECOND, CATCH_UP_BYTES_PER_TICK);
        spareBytes = Math.min(spareBytes + tickBytes, tickBytes);
        guaranteedBytes = isBusy() ? Math.min(guaranteedBytes, 0) : 0;
    }

    boolean isBusy() {
        return backlogNanos > BUSY_BACKLOG_NANOS;
    }

    /** Larger frames save headers and acknowledgements, which are half of the bytes on a link that is not full. */
    long getFrameIntervalNanos() {
        return frameIntervalNanos;
    }

    /** On a busy link, a follower still gets a quarter more than the new entries, so that it cannot stay behind for ever. */
    void recordNewEntry(long byteCount) {
        spareBytes += byteCount;
        guaranteedBytes += byteCount + byteCount / 4;
    }

    /** A group that is {@code urgent} lacks a majority until the peer has caught up, so it does not give way to other traffic. */
    long getCatchUpBytes(boolean urgent) {
        if (!isBusy()) {
            return urgent ? Math.max(spareBytes, CATCH_UP_BYTES_PER_TICK) : spareBytes;
        }
        if (urgent) {
            return spareBytes;
        }
        return backlogNanos > CONGESTED_BACKLOG_NANOS ? 0 : guaranteedBytes;
    }

    void consumeCatchUpBytes(long byteCount) {
        // A slice may exceed the budget, and an urgent group ignores the debt. It must not starve the others
        // afterwards.
        spareBytes = Math.max(spareBytes - byteCount, -RaftLog.MAX_SLICE_BYTES);
        guaranteedBytes -= byteCount;
    }
}
