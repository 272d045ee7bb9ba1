package io.sagaledger.bench.report;

import io.sagaledger.bench.cluster.StatusMonitor;
import io.sagaledger.bench.metrics.LatencyKind;
import io.sagaledger.bench.metrics.LatencySummary;
import io.sagaledger.bench.metrics.Metrics;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The line that is printed for each second while the load runs, when some of that second's requests may still be open. */
public final class ProgressLine {
    private ProgressLine() {}

    public static String formatLine(int second, Metrics metrics, StatusMonitor.@Nullable Totals totals) {
        TimelinePoint point = TimelinePoint.fromMetrics(second, metrics, totals);
        long unansweredCount = metrics.countUnansweredTransfers();
        // The percentiles of the answered transfers alone would hide a backlog, so the others rank above them.
        var ranked = new Metrics();
        ranked.addMetrics(metrics);
        ranked.recordMisses(LatencyKind.TRANSFER, unansweredCount);
        LatencySummary transfers = ranked.summarizeLatency(LatencyKind.TRANSFER);
        Double sendLagMillis = metrics.summarizeLatency(LatencyKind.SEND_LAG).max();
        return String.format(
                Locale.ROOT,
                "%5d s  submitted %,8d  terminal %,8d  p50 %4s  p99 %4s  decision p99 %4s  read p99 %4s ms  in flight %9s  misses %,d%s%s",
                second,
                point.submitted(),
                point.terminal(),
                formatPercentile(transfers.p50(), point.p50Ms()),
                formatPercentile(transfers.p99(), point.p99Ms()),
                LatencySummary.formatMillis(point.decisionP99Ms()),
                LatencySummary.formatMillis(point.readP99Ms()),
                point.inFlight() == null ? "-" : String.format(Locale.ROOT, "%,d", point.inFlight()),
                point.missCount(),
                unansweredCount > 0 ? String.format(Locale.ROOT, "  unanswered %,d", unansweredCount) : "",
                sendLagMillis != null && sendLagMillis > Verdict.MAX_SEND_LAG_MILLIS
                        ? String.format(Locale.ROOT, "  generator %,.0f ms behind", sendLagMillis)
                        : "");
    }

    private static String formatPercentile(@Nullable Double rankedMillis, @Nullable Double finishedMillis) {
        boolean unanswered = Objects.equals(rankedMillis, LatencySummary.INFINITE_MILLIS)
                && !Objects.equals(finishedMillis, rankedMillis);
        return unanswered ? "open" : LatencySummary.formatMillis(rankedMillis);
    }
}
