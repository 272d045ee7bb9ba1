package io.sagaledger.bench.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.bench.cluster.OperatorApi;
import io.sagaledger.bench.metrics.LatencyKind;
import io.sagaledger.bench.metrics.LatencySummary;
import io.sagaledger.bench.metrics.Metrics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Combines the JSON reports of generators that loaded one cluster at the same time. */
public final class ReportMerger {
    /** The sums and percentiles of all generators for one element of {@code rates}. */
    public record MergedRate(double offeredPerS, double terminalPerS, LatencySummary latencyMs, long missCount) {}

    private static final int MAX_START_SPREAD_PERCENT = 10;

    private ReportMerger() {}

    public static List<MergedRate> mergeReports(List<Path> reportFiles) throws IOException {
        var ratesByReport = new ArrayList<JsonNode>();
        var reports = new ArrayList<JsonNode>();
        for (Path file : reportFiles) {
            reports.add(readReport(file));
            JsonNode rates = reports.getLast().path("rates");
            ratesByReport.add(rates);
            if (rates.size() != ratesByReport.getFirst().size()) {
                throw new IOException("%s has %d rates, but %s has %d"
                        .formatted(
                                file,
                                rates.size(),
                                reportFiles.getFirst(),
                                ratesByReport.getFirst().size()));
            }
        }
        checkSimultaneous(reports);
        return IntStream.range(0, ratesByReport.getFirst().size())
                .mapToObj(index -> mergeRates(
                        ratesByReport.stream().map(rates -> rates.get(index)).toList()))
                .toList();
    }

    /** The sum of rates that were measured at different times would overstate the throughput. */
    private static void checkSimultaneous(List<JsonNode> reports) throws IOException {
        LongSummaryStatistics startTimes = reports.stream()
                .map(report -> report.path("start_unix_ms"))
                .filter(JsonNode::isNumber)
                .mapToLong(JsonNode::asLong)
                .summaryStatistics();
        long spreadMillis = startTimes.getCount() == 0 ? 0 : startTimes.getMax() - startTimes.getMin();
        long durationSeconds = reports.getFirst().path("duration_s").asLong();
        if (100 * spreadMillis > MAX_START_SPREAD_PERCENT * TimeUnit.SECONDS.toMillis(durationSeconds)) {
            throw new IOException(
                    "the generators started %d ms apart, above %d%% of duration_s=%d; align them with --start-at"
                            .formatted(spreadMillis, MAX_START_SPREAD_PERCENT, durationSeconds));
        }
    }

    private static JsonNode readReport(Path file) throws IOException {
        try {
            JsonNode report = OperatorApi.JSON.readTree(Files.readAllBytes(file));
            if (!report.at("/rates/0/latency_counts_by_ms").isObject()) {
                throw new IOException(file + " is not a bench report with the field latency_counts_by_ms");
            }
            return report;
        } catch (JsonProcessingException exception) {
            throw new IOException(file + " is not JSON: " + exception.getOriginalMessage(), exception);
        }
    }

    private static MergedRate mergeRates(List<JsonNode> rates) {
        var metrics = new Metrics();
        for (JsonNode rate : rates) {
            rate.path("latency_counts_by_ms")
                    .forEachEntry((millis, count) -> metrics.recordLatencies(
                            LatencyKind.TRANSFER,
                            TimeUnit.MILLISECONDS.toNanos(Long.parseLong(millis)),
                            count.asLong()));
            metrics.recordMisses(
                    LatencyKind.TRANSFER, rate.at("/latency_ms/miss_count").asLong());
        }
        return new MergedRate(
                sumField(rates, "offered_per_s"),
                sumField(rates, "terminal_per_s"),
                metrics.summarizeLatency(LatencyKind.TRANSFER),
                Math.round(sumField(rates, "miss_count")));
    }

    /** Rounds to one decimal, as the reports do. */
    private static double sumField(List<JsonNode> rates, String field) {
        return Math.round(10
                        * rates.stream()
                                .mapToDouble(rate -> rate.path(field).asDouble())
                                .sum())
                / 10.0;
    }
}
