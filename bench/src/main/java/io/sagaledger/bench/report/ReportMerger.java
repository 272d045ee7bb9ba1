package io.sagaledger.bench.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.bench.cluster.AdminClient;
import io.sagaledger.bench.metrics.LatencyKind;
import io.sagaledger.bench.metrics.LatencySummary;
import io.sagaledger.bench.metrics.Metrics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Combines the JSON reports of generators that loaded one cluster at the same time. */
public final class ReportMerger {
    /** The sums and percentiles of all generators for one element of {@code rates}. */
    public record MergedRate(double offeredPerS, double terminalPerS, LatencySummary latencyMs, long missCount) {}

    private ReportMerger() {}

    public static List<MergedRate> mergeReports(List<Path> reportFiles) throws IOException {
        var ratesByReport = new ArrayList<JsonNode>();
        for (Path file : reportFiles) {
            JsonNode rates = readRates(file);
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
        return IntStream.range(0, ratesByReport.getFirst().size())
                .mapToObj(index -> mergeRates(
                        ratesByReport.stream().map(rates -> rates.get(index)).toList()))
                .toList();
    }

    private static JsonNode readRates(Path file) throws IOException {
        try {
            JsonNode rates = AdminClient.JSON.readTree(Files.readAllBytes(file)).path("rates");
            if (!rates.at("/0/latency_counts_by_ms").isObject()) {
                throw new IOException(file + " is not a bench report with the field latency_counts_by_ms");
            }
            return rates;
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
