package io.sagaledger.server.adapter;

import java.time.Instant;

/** The node's estimate of log time and of the sites' wall time, for any thread. Neither depends on this host's wall clock alone. */
public final class LogClock {
    private volatile long offsetMillis;
    private volatile long leadMillis;

    /** Sets the difference between log time and {@link System#nanoTime}. */
    void setOffsetMillis(long offsetMillis) {
        this.offsetMillis = offsetMillis;
    }

    /** Sets how far log time is ahead of the wall time on which a majority of the sites agrees. */
    public void setLeadMillis(long leadMillis) {
        this.leadMillis = leadMillis;
    }

    /** Returns the majority's wall time, for timestamps that another party compares with its own clock. */
    public Instant getWallTime() {
        return Instant.ofEpochMilli(getTimeMillis() - leadMillis);
    }

    public long getTimeMillis() {
        return Math.floorDiv(System.nanoTime(), 1_000_000) + offsetMillis;
    }
}
