package io.sagaledger.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.sagaledger.bench.check.EventFollower;
import io.sagaledger.bench.check.FinalCheck;
import io.sagaledger.bench.check.WindowCloser;
import io.sagaledger.bench.timing.TimeTable;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The result of a run, in the shape of its JSON file. docs/internals/bench.md defines each field. */
public record Report(
        @JsonUnwrapped RunSettings settings,
        @JsonUnwrapped RateReport headline,
        Map<String, Long> missCauses,
        long violationCount,
        List<String> violations,
        FinalCheck.Summary checks,
        @JsonUnwrapped FaultReport faultReport,
        long majorityOutageMs,
        int generatorDescriptorPercent,
        @Nullable FloodReport flood,
        @Nullable DiskReport disk,
        EventFollower.@Nullable Summary events,
        WindowCloser.@Nullable Summary windows,
        @Nullable PreloadReport preload,
        List<RateReport> ratesBeforePreload,
        Map<String, Double> stageSeconds,
        List<RateReport> rates,
        List<TimeTable> timeTables,
        List<TimelinePoint> timeline) {

    @JsonProperty("verdict")
    public Verdict computeVerdict() {
        return Verdict.evaluateRun(
                        violationCount,
                        majorityOutageMs,
                        Stream.concat(ratesBeforePreload.stream(), rates.stream())
                                .toList())
                .withGeneratorLimits(rates, generatorDescriptorPercent);
    }
}
