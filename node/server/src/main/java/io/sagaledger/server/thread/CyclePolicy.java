package io.sagaledger.server.thread;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the least time between two cycles, and whether one thread runs them all. A longer interval spreads each wakeup, frame and
 * fsync over more transfers, and adds latency, so it is used only while threads wait for a core or a worker is busy.
 */
final class CyclePolicy {
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** The interval grows while a thread waits for a core for more than this fraction of the time, and shrinks below it. */
    private static final double TARGET_WAIT_FRACTION = 0.2;

    private static final double MAX_GROWTH_PER_SAMPLE = 1.25;
    private static final double MAX_DECAY_PER_SAMPLE = 0.95;

    /** Above this utilization of a worker, the interval grows with the cube of the utilization. */
    private static final double UTILIZATION_AT_MINIMUM = 0.27;

    private static final double MAX_UTILIZATION_FACTOR = 6;
    private static final double UTILIZATION_GAIN = 0.2;

    // Each pair of thresholds has a gap, so that the threads do not alternate between the modes.
    private static final double START_SHARING_FACTOR = 2;
    private static final double STOP_SHARING_FACTOR = 1.25;
    private static final double START_SHARING_CORES = 0.7;
    private static final double STOP_SHARING_CORES = 0.8;

    /**
     * What the threads did in one sampling period, as fractions of it.
     *
     * @param waitFraction the longest time that one thread was runnable without a core
     * @param workerUtilization the CPU time of the busiest worker thread
     * @param coreCount the CPU time of all threads that run cycles
     */
    record Sample(double waitFraction, double workerUtilization, double coreCount) {}

    private final long minimumNanos;
    private final double maxFactor;
    private double scarcityFactor = 1;
    private double workerUtilization;
    private double coreCount;
    private volatile double utilization;
    private volatile long intervalNanos;
    private volatile boolean shared;

    CyclePolicy(long minimumNanos) {
        this.minimumNanos = minimumNanos;
        maxFactor = minimumNanos == 0 ? 1 : Math.max(1, (double) MAX_INTERVAL_NANOS / minimumNanos);
        intervalNanos = minimumNanos;
    }

    /** Must be called by one thread, about ten times per second. */
    void recordSample(Sample sample) {
        double excess = sample.waitFraction() / TARGET_WAIT_FRACTION - 1;
        double change = Math.min(1 + excess * (1 - MAX_DECAY_PER_SAMPLE) * (excess > 0 ? 4 : 1), MAX_GROWTH_PER_SAMPLE);
        scarcityFactor = Math.clamp(scarcityFactor * change, 1, maxFactor);
        workerUtilization += (sample.workerUtilization() - workerUtilization) * UTILIZATION_GAIN;
        coreCount += (sample.coreCount() - coreCount) * UTILIZATION_GAIN;
        double busyFraction = sample.waitFraction() + (shared ? sample.coreCount() : sample.workerUtilization());
        utilization = Math.min(1, (getUtilization() + busyFraction) / 2);
        double utilizationFactor =
                Math.min(Math.pow(workerUtilization / UTILIZATION_AT_MINIMUM, 3), MAX_UTILIZATION_FACTOR);
        intervalNanos = (long) (minimumNanos * Math.clamp(utilizationFactor, scarcityFactor, maxFactor));
        shared = shared
                ? scarcityFactor > STOP_SHARING_FACTOR && coreCount < STOP_SHARING_CORES
                : scarcityFactor >= START_SHARING_FACTOR && coreCount < START_SHARING_CORES;
    }

    /** Returns the recent fraction of time in which the busiest thread that runs a worker had a core or waited for one. */
    double getUtilization() {
        return utilization;
    }

    long getIntervalNanos() {
        return intervalNanos;
    }

    /** Returns whether the {@link SharedCycle} should replace the threads of the peer loop and the workers. */
    boolean isShared() {
        return shared;
    }
}
