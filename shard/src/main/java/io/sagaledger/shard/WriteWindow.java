package io.sagaledger.shard;

/**
 * The number of client writes that one replica may have between forwarding and apply. Like a delay-based congestion window, it grows
 * while writes return within a target latency and shrinks otherwise. That latency covers the owner's worker, the disks of a majority
 * and the local worker, so the window bounds the backlog of each, however steeply the offered load rises.
 */
final class WriteWindow {
    /** Above the first commit of a healthy cluster with one site down, and below the timeouts that a backlog would trigger. */
    private static final long TARGET_LATENCY_NANOS = 500_000_000;

    /** Keeps a distant site, whose latency is always the highest, from losing its whole share. */
    private static final int GROWTH_PER_ROUND_TRIP = 32;

    /** Halves the window per round trip. */
    private static final double MAX_DECREASE_PER_WRITE = 0.5;

    private final long initialSize;
    private double size;

    WriteWindow(long initialSize) {
        this.initialSize = initialSize;
        size = (double) initialSize;
    }

    int getSize() {
        return (int) size;
    }

    /**
     * Records a write that was applied {@code latencyNanos} after it was forwarded.
     *
     * @param demand the writes that are outstanding or wait for the window; a much larger window would be untested
     */
    void recordLatency(long latencyNanos, int demand) {
        double slack = (double) (TARGET_LATENCY_NANOS - latencyNanos) / Math.max(TARGET_LATENCY_NANOS, latencyNanos);
        double change = Math.max(slack, -MAX_DECREASE_PER_WRITE) + GROWTH_PER_ROUND_TRIP / size;
        size = Math.min(size + change, initialSize + 2.0 * demand);
    }
}
