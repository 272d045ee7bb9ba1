package io.sagaledger.replica.admission;

import io.sagaledger.replica.machine.MachineRequest;

/**
 * The total {@link MachineRequest#getWeight weight} of the client writes that one replica may have between forwarding and apply. Like a
 * delay-based congestion window, it grows while queues add little to the writes' latency and shrinks otherwise. That latency covers the
 * owner's worker, the links and disks of a majority and the local worker, so the window bounds the backlog of each, however steeply the
 * offered load rises. All windows that share a bottleneck measure its delay, so they need not communicate.
 */
final class WriteWindow {
    /** Above the first commit of a healthy cluster with one site down, and below the timeouts that a backlog would trigger. */
    private static final long MAX_TARGET_LATENCY_NANOS = 500_000_000;

    /** A worker's replicas share at most this many minimum windows, so that their backlog does not grow with the number of shards. */
    private static final int MIN_WINDOWS_PER_WORKER = 5;

    /** Much smaller entries would cost as much CPU time, and so only lower the throughput. */
    private static final int LEAST_SIZE = 12;

    private static final int RESERVE_DIVISOR = 2;

    /** A stall delays all writes in flight, but shrinks the window only by this factor. */
    private static final double MIN_RATIO = 0.5;

    private static final double MAX_RATIO = 2;
    private static final double MAX_SIZE_PER_DEMAND = 2;

    /** Returns a window that is hardly used to its minimum within a few seconds. */
    private static final double IDLE_DECAY_PER_TICK = 0.02;

    /**
     * All overloaded windows of the cluster shrink for a moment at the same time. That drains the queues, so a replica whose baseline
     * includes them, as after a change of owner, does not keep a larger part of the bottleneck.
     */
    private static final long PROBE_PERIOD_MILLIS = 30_000;

    private static final long PROBE_MILLIS = 600;

    /** A sudden rise of the load may queue this many windows, which is about 2 s of work, and a flood fewer. */
    private static final int SURGE_WINDOW_COUNT = 8;

    private static final int FLOOD_WINDOW_COUNT = 2;

    private static final double PEAK_TIME_CONSTANT_NANOS = 10e9;

    private final long configuredMinSize;
    private final CommitDelay commitDelay = new CommitDelay();

    /** Keeps the share of a distant site, and the throughput on slow disks, where a smaller window would not lower the latency. */
    private double minSize;

    /**
     * The part of {@code minSize} that is in force. It is a second window with a target of twice {@link #MAX_TARGET_LATENCY_NANOS},
     * because the minimum windows of all replicas together can hold many seconds of a link's bandwidth.
     */
    private double guaranteedSize;

    private double size;
    private double peakSize;
    private int usedWeight;
    private long delayNanos;
    private long tickNanos;
    private boolean probing;

    WriteWindow(long minSize) {
        configuredMinSize = minSize;
        this.minSize = (double) minSize;
        guaranteedSize = this.minSize;
        size = this.minSize;
    }

    int getSize() {
        return (int) Math.round(size);
    }

    /** A window opens in bursts, for which a light participant need not wait, because it may use the reserve. */
    boolean isFull(boolean includesReserve) {
        return usedWeight >= getSize() + (includesReserve ? getSize() / RESERVE_DIVISOR : 0);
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

    /** Returns how much queues have added to the fastest recent write. */
    long getDelayNanos() {
        return delayNanos;
    }

    /** Returns the weight that may wait for this window in a sudden rise of the load. There is no limit while the window grows quickly. */
    long getSurgeLimit(boolean flood) {
        return delayNanos < (flood ? SenderLoad.FLOOD : SenderLoad.OVERLOADED).targetDelayNanos / 2
                ? Long.MAX_VALUE
                : (long) ((flood ? FLOOD_WINDOW_COUNT : SURGE_WINDOW_COUNT) * peakSize);
    }

    /** Another {@code epoch} or {@code connectedSiteMask} has another latency. {@code replicaCount} is that of the worker. */
    void onTick(long epoch, int connectedSiteMask, int replicaCount, long clusterTimeMillis, long nowNanos) {
        probing = Math.floorMod(clusterTimeMillis, PROBE_PERIOD_MILLIS) < PROBE_MILLIS;
        commitDelay.recordQuorum(epoch, connectedSiteMask);
        delayNanos = commitDelay.measureDelayNanos(usedWeight == 0, nowNanos);
        double newMinSize = (double)
                Math.min(configuredMinSize, Math.ceilDiv(MIN_WINDOWS_PER_WORKER * configuredMinSize, replicaCount));
        if (newMinSize != minSize) {
            minSize = newMinSize;
            size = Math.max(minSize, size - guaranteedSize + minSize);
            guaranteedSize = minSize;
        }
        size -= IDLE_DECAY_PER_TICK * Math.max(0, size - minSize - 2 * MAX_SIZE_PER_DEMAND * usedWeight);
        peakSize = Math.max(size, peakSize * (1 - Math.clamp((nowNanos - tickNanos) / PEAK_TIME_CONSTANT_NANOS, 0, 1)));
        tickNanos = nowNanos;
    }

    /**
     * Records a write of {@code weight} that was applied {@code latencyNanos} after it was forwarded.
     *
     * @param initialSize the size of the window then, which has caused that latency
     * @param demand the weight of the writes that are outstanding or wait for the window; a much larger window would be untested
     */
    void recordLatency(long latencyNanos, int weight, int initialSize, long demand, SenderLoad sender) {
        commitDelay.recordLatency(latencyNanos);
        double latency = (double) Math.max(1, latencyNanos);
        guaranteedSize = Math.clamp(
                guaranteedSize + weight * (2 * MAX_TARGET_LATENCY_NANOS / latency - 1),
                Math.min(LEAST_SIZE, minSize),
                minSize);
        // Within a round trip the window approaches the size at which the observed throughput would take the target
        // latency.
        double desiredSize = Math.min(
                initialSize * computeRatio(latency, sender) + sender.growthFraction * guaranteedSize,
                minSize + MAX_SIZE_PER_DEMAND * demand);
        double gain = Math.min(1, (double) weight / initialSize);
        size += gain * (Math.max(sender == SenderLoad.NORMAL ? guaranteedSize : LEAST_SIZE, desiredSize) - size);
    }

    private double computeRatio(double latency, SenderLoad sender) {
        if (probing && sender != SenderLoad.NORMAL) {
            return MIN_RATIO;
        }
        long baselineNanos = commitDelay.getBaselineNanos();
        // A stall delays the writes in flight but leaves no queue, so only a flood yields to it.
        double standingLatency =
                sender == SenderLoad.FLOOD ? latency : Math.min(latency, (double) (baselineNanos + delayNanos));
        long targetNanos = Math.min(MAX_TARGET_LATENCY_NANOS, baselineNanos + sender.targetDelayNanos);
        return Math.clamp(targetNanos / Math.max(1, standingLatency), MIN_RATIO, MAX_RATIO);
    }
}
