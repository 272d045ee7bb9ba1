package io.sagaledger.consensus;

/** The bytes that one link may carry for a peer that is behind: committed entries, and the log copies of a recovery. */
final class CatchUpBudget {
    /** 12 MB/s above the rate of new entries, so a follower gains on the log at any load. Four such links keep its workers busy. */
    private static final long BYTES_PER_TICK = 120_000;

    private long spareBytes = BYTES_PER_TICK;
    private long guaranteedBytes;
    private LinkHealth health = LinkHealth.CLEAR;

    void onTick(LinkHealth newHealth) {
        health = newHealth;
        spareBytes = Math.min(spareBytes + BYTES_PER_TICK, BYTES_PER_TICK);
        guaranteedBytes = health == LinkHealth.CLEAR ? 0 : Math.min(guaranteedBytes, 0);
    }

    /** On a busy link, a follower still gets a quarter more than the new entries, so that it cannot stay behind for ever. */
    void recordNewEntry(long byteCount) {
        spareBytes += byteCount;
        guaranteedBytes += byteCount + byteCount / 4;
    }

    /** A group that is {@code urgent} lacks a majority until the peer has caught up, so it does not give way to other traffic. */
    long getAvailableBytes(boolean urgent) {
        return switch (health) {
            case CLEAR -> urgent ? Math.max(spareBytes, BYTES_PER_TICK) : spareBytes;
            case BUSY -> urgent ? spareBytes : guaranteedBytes;
            case CONGESTED -> urgent ? spareBytes : 0;
        };
    }

    void consumeBytes(long byteCount) {
        // A slice may exceed the budget, and an urgent group ignores the debt. It must not starve the others
        // afterwards.
        spareBytes = Math.max(spareBytes - byteCount, -RaftLog.MAX_SLICE_BYTES);
        guaranteedBytes -= byteCount;
    }
}
