package io.sagaledger.server.thread;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the least time between two cycles. Most of a cycle's cost is fixed, so a node spends its whole latency budget as soon as that
 * cost matters, and exceeds it only while its threads wait for a core (journal/fixed-costs.md).
 */
final class CycleInterval {
    /** What a transfer may spend waiting for the next cycle, in all nodes together. */
    static final long LATENCY_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(21);

    /** A transfer waits for half an interval about fourteen times. */
    private static final int INTERVALS_PER_TRANSFER = 7;

    static final long BUDGET_INTERVAL_NANOS = LATENCY_BUDGET_NANOS / INTERVALS_PER_TRANSFER;
    static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Cycles that take less than this part of a core need no batching. */
    private static final double NEGLIGIBLE_CORES = 0.15;

    /** Wakeups alone make a thread wait for a core for up to this part of the time. Above it, the interval grows in proportion. */
    private static final double MIN_SCARCE_WAIT = 0.1;

    private static final int CYCLES_PER_ENTRY = 2;

    /** Beyond this, fewer entries save no more CPU time than longer cycles with the same latency (journal/cycle-costs.md). */
    private static final long MAX_ENTRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

    /** The weight of the newest sample. */
    private static final double SAMPLE_GAIN = 0.2;

    /**
     * What the threads did in one sampling period.
     *
     * @param cpuNanosPerCycle of all threads together
     * @param waitFraction the longest time that one thread was runnable without a core, as a part of the period
     */
    record Sample(double cpuNanosPerCycle, double waitFraction) {}

    private final long minimumNanos;
    private double cpuNanosPerCycle;
    private double waitFraction;
    private volatile long intervalNanos;

    CycleInterval(long minimumNanos) {
        this.minimumNanos = minimumNanos;
        intervalNanos = minimumNanos;
    }

    /** Must be called by one thread, about ten times per second. */
    void recordSample(Sample sample) {
        cpuNanosPerCycle += (sample.cpuNanosPerCycle() - cpuNanosPerCycle) * SAMPLE_GAIN;
        waitFraction += (Math.min(1, sample.waitFraction()) - waitFraction) * SAMPLE_GAIN;
        double scarcity = Math.clamp((waitFraction - MIN_SCARCE_WAIT) / (1 - MIN_SCARCE_WAIT), 0, 1);
        double budgetNanos = Math.min((double) BUDGET_INTERVAL_NANOS, cpuNanosPerCycle / NEGLIGIBLE_CORES);
        intervalNanos = Math.max(minimumNanos, Math.round(budgetNanos + (MAX_INTERVAL_NANOS - budgetNanos) * scarcity));
    }

    /** Returns the least time between two entries of a shard. A transfer waits for two entries, but for fourteen cycles. */
    long getEntryIntervalNanos() {
        long cycleNanos = intervalNanos;
        return cycleNanos < BUDGET_INTERVAL_NANOS
                ? 0
                : Math.min(CYCLES_PER_ENTRY * cycleNanos, MAX_ENTRY_INTERVAL_NANOS);
    }

    long getNanos() {
        return intervalNanos;
    }
}
