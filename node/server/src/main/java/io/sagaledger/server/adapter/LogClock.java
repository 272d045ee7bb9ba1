package io.sagaledger.server.adapter;

/** The node's estimate of log time, for any thread. */
public final class LogClock {
    private volatile long offsetMillis;

    /** Sets the difference between log time and {@link System#nanoTime}. */
    void setOffsetMillis(long offsetMillis) {
        this.offsetMillis = offsetMillis;
    }

    public long getTimeMillis() {
        return Math.floorDiv(System.nanoTime(), 1_000_000) + offsetMillis;
    }
}
