package io.sagaledger.bench.report;

import io.sagaledger.bench.load.Flood;
import io.sagaledger.bench.load.Phase;
import io.sagaledger.bench.metrics.LatencySummary;
import io.sagaledger.bench.metrics.Metrics;
import java.util.List;
import java.util.Map;

/** What the flooding participant got, over all rates of a run. */
public record FloodReport(
        String kind, double offeredPerS, long servedPerS, LatencySummary latencyMs, Map<String, Long> missCauses) {
    public static FloodReport fromMetrics(
            Flood flood, List<Phase> phases, Metrics metrics, Map<String, Long> missCauses) {
        LatencySummary latency = metrics.summarizeLatency(flood.kind().getLatencyKind());
        int durationSeconds =
                phases.stream().mapToInt(Phase::getDurationSeconds).sum();
        return new FloodReport(
                flood.kind().toString(),
                flood.rate(),
                (latency.count() - latency.missCount()) / durationSeconds,
                latency,
                missCauses);
    }
}
