package io.sagaledger.replica.admission;

import io.sagaledger.replica.machine.MachineRequest;

/**
 * The total {@link MachineRequest#getWeight weight} of the client writes that one replica may have between forwarding and apply. Like a delay-based congestion window, it grows
 * while writes return within a target latency and shrinks otherwise. That latency covers the owner's worker, the disks of a majority
 * and the local worker, so the window bounds the backlog of each, however steeply the offered load rises.
 */
final class WriteWindow {
    /** Above the first commit of a healthy cluster with one site down, and below the timeouts that a backlog would trigger. */
    private static final long TARGET_LATENCY_NANOS = 500_000_000;

    private static final int MAX_GUARANTEE_DIVISOR = 32;

    /** Keeps the share of a distant site, and the throughput on slow disks, where a smaller window would not lower the latency. */
    private final double minSize;

    /**
     * At most {@code minSize}. It is a second window with twice the target, because the minimum windows of all replicas together can hold
     * many seconds of a link's bandwidth.
     */
    private double guaranteedSize;

    private double size;
    private int usedWeight;

    WriteWindow(long minSize) {
        this.minSize = (double) minSize;
        guaranteedSize = this.minSize;
        size = this.minSize;
    }

    int getSize() {
        return (int) size;
    }

    boolean isFull() {
        return usedWeight >= getSize();
    }

    int getUsedWeight() {
        return usedWeight;
    }

    void addWeight(int weight) {
        usedWeight += weight;
    }

    void removeWeight(int weight) {
        usedWeight -= weight;
    }

    /**
     * Records a write of {@code weight} that was applied {@code latencyNanos} after it was forwarded.
     *
     * @param demand the weight of the writes that are outstanding or wait for the window; a much larger window would be untested
     */
    void recordLatency(long latencyNanos, int weight, long demand) {
        // After one round trip the window has the size at which the observed throughput would take the target latency.
        double ratio = (double) TARGET_LATENCY_NANOS / Math.max(1, latencyNanos);
        guaranteedSize = Math.clamp(
                guaranteedSize + weight * (2 * ratio - 1), Math.ceil(minSize / MAX_GUARANTEE_DIVISOR), minSize);
        size = Math.clamp(size + weight * (ratio - 1), guaranteedSize, minSize + 2.0 * demand);
    }
}
