package io.sagaledger.bench.metrics;

import java.io.Serializable;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.HistogramIterationValue;
import org.HdrHistogram.IntCountsHistogram;
import org.jspecify.annotations.Nullable;

/** Counts and latencies of one time interval. Not thread-safe. */
public final class Metrics implements Serializable {
    private static final long serialVersionUID = 1;

    private static final int SIGNIFICANT_DIGITS = 3;
    private static final long NANOS_PER_UNIT = 100_000;
    private static final double UNITS_PER_MILLISECOND = 10;
    private static final int KIND_COUNT = LatencyKind.values().length;

    private final long[] counts = new long[Counter.values().length];
    private final long[] missCounts = new long[KIND_COUNT];
    private final @Nullable IntCountsHistogram[] histograms = new IntCountsHistogram[KIND_COUNT];

    public void incrementCounter(Counter counter) {
        counts[counter.ordinal()]++;
    }

    public void recordLatency(LatencyKind kind, long nanos) {
        recordLatencies(kind, nanos, 1);
    }

    public void recordLatencies(LatencyKind kind, long nanos, long count) {
        getHistogram(kind.ordinal()).recordValueWithCount(Math.ceilDiv(Math.max(0, nanos), NANOS_PER_UNIT), count);
    }

    public void recordMiss(LatencyKind kind) {
        recordMisses(kind, 1);
    }

    public void recordMisses(LatencyKind kind, long count) {
        missCounts[kind.ordinal()] += count;
    }

    public void addMetrics(Metrics other) {
        Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
        Arrays.setAll(missCounts, index -> missCounts[index] + other.missCounts[index]);
        for (int index = 0; index < KIND_COUNT; index++) {
            if (other.histograms[index] != null) {
                getHistogram(index).add(other.histograms[index]);
            }
        }
    }

    public long getCount(Counter counter) {
        return counts[counter.ordinal()];
    }

    public long getTerminalCount() {
        return getCount(Counter.COMPLETED) + getCount(Counter.COMPENSATED);
    }

    /** Returns the transfers that were scheduled in this interval, and have neither an answer nor a miss yet. */
    public long countUnansweredTransfers() {
        return getCount(Counter.TRANSFER_SCHEDULED)
                - summarizeLatency(LatencyKind.TRANSFER).count();
    }

    public long getMissCount() {
        return Arrays.stream(missCounts).sum() - missCounts[LatencyKind.UNAFFECTED_TRANSFER.ordinal()];
    }

    public LatencySummary summarizeLatency(LatencyKind kind) {
        long missCount = missCounts[kind.ordinal()];
        long count = getHistogram(kind.ordinal()).getTotalCount() + missCount;
        return new LatencySummary(
                count,
                missCount,
                getQuantile(kind, 0.5),
                getQuantile(kind, 0.99),
                getQuantile(kind, 0.999),
                getQuantile(kind, 1));
    }

    /** Returns the number of answers by latency, which is rounded up to milliseconds. */
    public SortedMap<Long, Long> countAnswersByMillis(LatencyKind kind) {
        var countsByMillis = new TreeMap<Long, Long>();
        for (HistogramIterationValue bucket : getHistogram(kind.ordinal()).recordedValues()) {
            long millis = (long) Math.ceil(bucket.getValueIteratedTo() / UNITS_PER_MILLISECOND);
            countsByMillis.merge(millis, bucket.getCountAtValueIteratedTo(), Long::sum);
        }
        return countsByMillis;
    }

    /** Returns the quantile in milliseconds, with every miss ranked above every answer. */
    private @Nullable Double getQuantile(LatencyKind kind, double quantile) {
        IntCountsHistogram histogram = getHistogram(kind.ordinal());
        long answerCount = histogram.getTotalCount();
        long rank = (long) Math.ceil(quantile * (answerCount + missCounts[kind.ordinal()]));
        if (rank == 0) {
            return null;
        }
        if (rank > answerCount) {
            return LatencySummary.INFINITE_MILLIS;
        }
        // Half a rank lower, so that rounding cannot select the next sample.
        return histogram.getValueAtPercentile(100 * (rank - 0.5) / answerCount) / UNITS_PER_MILLISECOND;
    }

    private IntCountsHistogram getHistogram(int kindIndex) {
        IntCountsHistogram histogram = histograms[kindIndex];
        if (histogram == null) {
            histogram = new IntCountsHistogram(SIGNIFICANT_DIGITS);
            histograms[kindIndex] = histogram;
        }
        return histogram;
    }
}
