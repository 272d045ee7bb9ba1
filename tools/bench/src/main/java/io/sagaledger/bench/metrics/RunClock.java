package io.sagaledger.bench.metrics;

import java.util.concurrent.TimeUnit;

/**
 * Converts between monotonic time and the seconds of a run.
 *
 * @param startNanos when the load starts; second indexes count from here
 * @param warmupSeconds the length of the first warm-up; times in options and reports count from its end
 */
public record RunClock(long startNanos, int warmupSeconds) {
    public static final long NANOS_PER_SECOND = 1_000_000_000;

    public int getSecondIndex(long nanos) {
        return (int) Math.max(0, (nanos - startNanos) / NANOS_PER_SECOND);
    }

    public long getStartOfSecond(int secondIndex) {
        return startNanos + secondIndex * NANOS_PER_SECOND;
    }

    public long toNanos(double reportSeconds) {
        return getStartOfSecond(warmupSeconds) + Math.round(reportSeconds * NANOS_PER_SECOND);
    }

    /** Returns the report time of {@code nanos}, in seconds with three decimals. */
    public double toReportSeconds(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(nanos - getStartOfSecond(warmupSeconds)) / 1000.0;
    }

    public static void sleepUntil(long nanos) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(nanos - System.nanoTime());
    }
}
