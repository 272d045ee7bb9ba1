package io.sagaledger.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sagaledger.bench.metrics.LatencySummary;
import java.util.List;
import java.util.Map;

/** The figures of one offered rate. docs/benchmarking.md defines each field. */
public record RateReport(
        double offeredPerS,
        double completedPerS,
        double terminalPerS,
        double overloadedPerS,
        LatencySummary latencyMs,
        Map<String, LatencySummary> otherLatencyMs,
        long missCount,
        long warmupMissCount,
        long peakInFlight,
        double cpuUsPerTransfer,
        Map<String, Double> cpuUsPerTransferByProcess,
        double cpuCores,
        double stealCores,
        double maxIoWaitCores,
        Map<String, Long> memoryBytesBySite,
        List<Integer> slowSeconds,
        Map<Long, Long> latencyCountsByMs) {
    private static final double TARGET_P99_MILLIS = 500;

    /** Returns true if p99, with misses as infinitely slow, is within the target for the workload's main kind of saga. */
    @JsonProperty("meets_p99_target")
    public boolean meetsP99Target() {
        LatencySummary main = latencyMs.count() > 0 ? latencyMs : otherLatencyMs.getOrDefault("decision", latencyMs);
        return main.count() > 0 && !main.exceedsP99(TARGET_P99_MILLIS);
    }
}
