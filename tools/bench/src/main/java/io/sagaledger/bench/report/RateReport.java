package io.sagaledger.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sagaledger.bench.metrics.LatencySummary;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The figures of one offered rate. docs/internals/bench.md defines each field. */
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
        double writtenBytesPerTransfer,
        Map<String, Long> memoryBytesBySite,
        List<Integer> slowSeconds,
        Map<Long, Long> latencyCountsByMs,
        double targetP99Ms) {
    public static final double DEFAULT_TARGET_P99_MILLIS = 500;

    private static final double SLOW_SECOND_MARGIN_MILLIS = 50;

    /** Returns the p99 of one second to which a cluster must return after a fault. */
    static double getSlowP99Millis(double targetP99Millis) {
        return targetP99Millis + SLOW_SECOND_MARGIN_MILLIS;
    }

    /** Returns true if p99, with misses as infinitely slow, is within the target for the workload's main kind of saga. */
    @JsonProperty("meets_p99_target")
    public boolean meetsP99Target() {
        if (latencyMs.count() > 0) {
            return isWithinTarget(latencyMs);
        }
        // A waiting saga that is refused has no decision, so its miss is among the acknowledgements.
        return isWithinTarget(otherLatencyMs.get("acknowledgement")) && isWithinTarget(otherLatencyMs.get("decision"));
    }

    private boolean isWithinTarget(@Nullable LatencySummary latency) {
        return latency != null && !latency.exceedsP99(targetP99Ms);
    }
}
