package io.sagaledger.server.thread;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the least time between two cycles, and how many {@link CycleThread}s run them. A longer interval spreads each wakeup, frame
 * and fsync over more transfers, and adds latency, so it is used only while threads wait for a core or a worker is busy.
 */
final class CyclePolicy {
    /** Each millisecond adds about 8 to a transfer. */
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The interval grows while a thread waits for a core for longer than this per interval, and shrinks below it. */
    private static final double TARGET_WAIT_NANOS = 600_000;

    /** The target wait is at least half of the interval's excess over this, so only a host that cannot keep up gets a long interval. */
    private static final double LONG_INTERVAL_NANOS = 8_000_000;

    /** A write waits for the cycles of its origin, its owner and a follower, and for a sync. */
    private static final int INTERVALS_PER_COMMIT = 4;

    private static final double MAX_GROWTH_PER_SAMPLE = 1.25;
    private static final double MAX_DECAY_PER_SAMPLE = 0.95;

    /** Above this utilization of a worker, the interval grows with the cube of the utilization. */
    private static final double UTILIZATION_AT_MINIMUM = 0.27;

    private static final double MAX_UTILIZATION_FACTOR = 6;
    private static final double UTILIZATION_GAIN = 0.2;

    // Each pair of thresholds has a gap, so that the threads do not alternate between the modes.
    private static final double START_CYCLES_FACTOR = 2;
    private static final double STOP_CYCLES_FACTOR = 1.25;
    private static final double START_SHARING_CORES = 0.7;
    private static final double STOP_SHARING_CORES = 0.8;

    /**
     * What the threads did in one sampling period, as fractions of it.
     *
     * @param waitFraction the longest time that one thread was runnable without a core
     * @param workerUtilization the CPU time of the busiest thread that runs a worker
     * @param coreCount the CPU time of all threads that run cycles
     */
    record Sample(double waitFraction, double workerUtilization, double coreCount) {}

    private final long minimumNanos;
    private final int workerCount;
    private final double maxFactor;
    private double scarcityFactor = 1;
    private double workerUtilization;
    private double coreCount;
    private volatile double utilization;
    private volatile long intervalNanos;
    private volatile int cycleCount;

    CyclePolicy(long minimumNanos, int workerCount) {
        this.workerCount = workerCount;
        this.minimumNanos = minimumNanos;
        maxFactor = minimumNanos == 0 ? 1 : Math.max(1, (double) MAX_INTERVAL_NANOS / minimumNanos);
        intervalNanos = minimumNanos;
    }

    /** Must be called by one thread, about ten times per second. */
    void recordSample(Sample sample) {
        double targetWaitNanos = Math.max(TARGET_WAIT_NANOS, (intervalNanos - LONG_INTERVAL_NANOS) / 2);
        double excess = sample.waitFraction() * intervalNanos / targetWaitNanos - 1;
        double change = Math.min(1 + excess * (1 - MAX_DECAY_PER_SAMPLE) * (excess > 0 ? 4 : 1), MAX_GROWTH_PER_SAMPLE);
        scarcityFactor = Math.clamp(scarcityFactor * change, 1, maxFactor);
        workerUtilization += (sample.workerUtilization() - workerUtilization) * UTILIZATION_GAIN;
        coreCount += (sample.coreCount() - coreCount) * UTILIZATION_GAIN;
        double busyFraction = sample.waitFraction() + sample.workerUtilization();
        utilization = Math.min(1, (getUtilization() + busyFraction) / 2);
        double utilizationFactor =
                Math.min(Math.pow(workerUtilization / UTILIZATION_AT_MINIMUM, 3), MAX_UTILIZATION_FACTOR);
        intervalNanos = (long) (minimumNanos * Math.clamp(utilizationFactor, scarcityFactor, maxFactor));
        cycleCount = selectCycleCount();
    }

    private int selectCycleCount() {
        if (scarcityFactor < (cycleCount == 0 ? START_CYCLES_FACTOR : STOP_CYCLES_FACTOR)) {
            return 0;
        }
        return coreCount < (cycleCount == 1 ? STOP_SHARING_CORES : START_SHARING_CORES) ? 1 : workerCount;
    }

    /** Returns the recent fraction of time in which the busiest thread that runs a worker had a core or waited for one. */
    double getUtilization() {
        return utilization;
    }

    /** Returns how much a long interval adds to a commit. Refusing work would hardly reduce it, so it is no sign of overload. */
    long getBatchingDelayNanos() {
        return (long) (INTERVALS_PER_COMMIT * Math.max(0, intervalNanos - LONG_INTERVAL_NANOS));
    }

    long getIntervalNanos() {
        return intervalNanos;
    }

    /** Returns how many cycle threads replace the threads of the peer loop and the workers: none, one, or one per worker. */
    int getCycleCount() {
        return cycleCount;
    }
}
