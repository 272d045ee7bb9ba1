package io.sagaledger.bench.load;

import io.sagaledger.bench.metrics.RunClock;
import java.util.List;
import java.util.function.DoubleSupplier;

/** Send times that depend on the phases alone, and never on the cluster's answers. */
public final class ArrivalSchedule {
    /** The value of {@link #getNextNanos()} after the last arrival. */
    public static final long END = Long.MAX_VALUE;

    private final RunClock clock;
    private final double[] arrivalsBySecond;
    private final Phase[] phasesBySecond;
    private final DoubleSupplier gapSupplier;
    private int secondIndex;
    /** The position of the next arrival among the arrivals of {@code secondIndex}. Fractions carry over. */
    private double position;

    private long nextNanos;

    /** Schedules the fraction {@code share} of each phase's rate. */
    public ArrivalSchedule(List<Phase> phases, double share, RunClock clock) {
        this(phases, share, clock, () -> 1);
    }

    /** {@code gapSupplier} gives each interval between two arrivals, as a multiple of the mean interval. */
    public ArrivalSchedule(List<Phase> phases, double share, RunClock clock, DoubleSupplier gapSupplier) {
        this.clock = clock;
        this.gapSupplier = gapSupplier;
        arrivalsBySecond = new double[phases.getLast().endSecond()];
        phasesBySecond = new Phase[arrivalsBySecond.length];
        double previousRate = 0;
        for (Phase phase : phases) {
            for (int second = phase.startSecond(); second < phase.endSecond(); second++) {
                phasesBySecond[second] = phase;
                double rampFraction = Math.min(1, (second - phase.startSecond() + 1.0) / (phase.rampSeconds() + 1));
                arrivalsBySecond[second] = share * (previousRate + (phase.rate() - previousRate) * rampFraction);
            }
            previousRate = phase.rate();
        }
        updateNextNanos();
    }

    public long getNextNanos() {
        return nextNanos;
    }

    /** Returns the next send time and moves past it. */
    public long removeNext() {
        long scheduledNanos = nextNanos;
        position += gapSupplier.getAsDouble();
        updateNextNanos();
        return scheduledNanos;
    }

    private void updateNextNanos() {
        while (secondIndex < arrivalsBySecond.length && position >= arrivalsBySecond[secondIndex]) {
            position -= arrivalsBySecond[secondIndex++];
        }
        nextNanos = secondIndex == arrivalsBySecond.length ? END : computeNextNanos();
    }

    private long computeNextNanos() {
        long evenNanos = clock.getStartOfSecond(secondIndex)
                + (long) (position / arrivalsBySecond[secondIndex] * RunClock.NANOS_PER_SECOND);
        Phase phase = phasesBySecond[secondIndex];
        long measureNanos = clock.getStartOfSecond(phase.measureSecond());
        return evenNanos < measureNanos
                ? evenNanos
                : measureNanos + phase.bursts().compressOffset(evenNanos - measureNanos);
    }
}
