package io.sagaledger.bench.report;

import io.sagaledger.bench.cluster.StatusMonitor;
import io.sagaledger.bench.metrics.Counter;
import io.sagaledger.bench.metrics.LatencyKind;
import io.sagaledger.bench.metrics.LatencySummary;
import io.sagaledger.bench.metrics.Metrics;
import org.jspecify.annotations.Nullable;

/**
 * One second of a run. The latencies and misses are those of the requests scheduled in it.
 *
 * @param second negative during the first warm-up
 * @param inFlight as the cluster reports it, or null if no site with a majority answered
 */
public record TimelinePoint(
        int second,
        long submitted,
        long completed,
        long terminal,
        long overloaded,
        long missCount,
        @Nullable Long inFlight,
        @Nullable Double p50Ms,
        @Nullable Double p99Ms,
        @Nullable Double maxMs,
        @Nullable Double decisionP99Ms,
        @Nullable Double readP99Ms) {

    public static TimelinePoint fromMetrics(int second, Metrics metrics, StatusMonitor.@Nullable Totals totals) {
        LatencySummary transfers = metrics.summarizeLatency(LatencyKind.TRANSFER);
        return new TimelinePoint(
                second,
                metrics.getCount(Counter.SUBMITTED),
                metrics.getCount(Counter.COMPLETED),
                metrics.getTerminalCount(),
                metrics.getCount(Counter.OVERLOADED),
                metrics.getMissCount(),
                totals == null ? null : totals.inFlight(),
                transfers.p50(),
                transfers.p99(),
                transfers.max(),
                metrics.summarizeLatency(LatencyKind.DECISION).p99(),
                metrics.summarizeLatency(LatencyKind.READ).p99());
    }
}
