package io.sagaledger.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sagaledger.bench.metrics.LatencySummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportMergerTest {
    private static final String FAST_REPORT = """
            {"rates": [{"offered_per_s": 990, "terminal_per_s": 990, "latency_counts_by_ms": {"100": 500, "120": 490}}]}""";
    private static final String SLOW_REPORT = """
            {"rates": [{"offered_per_s": 10, "terminal_per_s": 9, "latency_counts_by_ms": {"200": 9},
                        "miss_count": 1, "latency_ms": {"miss_count": 1}}]}""";

    @TempDir
    private Path directory;

    @Test
    void computesPercentilesOfAllRequestsWithMissesAsInfinite() throws IOException {
        var expectedLatency = new LatencySummary(1000, 1, 100.0, 120.0, 200.0, LatencySummary.INFINITE_MILLIS);

        assertThat(mergeWithFastReport(SLOW_REPORT))
                .containsExactly(new ReportMerger.MergedRate(1000, 999, expectedLatency, 1));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "<html> | other.json is not JSON",
                "{\"rates\": [{}]} | other.json is not a bench report",
                "{\"rates\": [{\"latency_counts_by_ms\": {}}, {}]} | other.json has 2 rates"
            })
    void namesUnusableReport(String content, String expectedMessage) {
        assertThatIOException().isThrownBy(() -> mergeWithFastReport(content)).withMessageContaining(expectedMessage);
    }

    @Test
    void addsOnlyRatesThatWereMeasuredAtTheSameTime() throws IOException {
        assertThat(ReportMerger.mergeReports(List.of(writeReport(100_000), writeReport(102_000))))
                .hasSize(1);
        assertThatIOException()
                .isThrownBy(() -> ReportMerger.mergeReports(List.of(writeReport(130_000), writeReport(100_000))))
                .withMessageContaining("started 30000 ms apart");
    }

    private Path writeReport(long startUnixMillis) throws IOException {
        String settings = "{\"start_unix_ms\": %d, \"duration_s\": 60, ".formatted(startUnixMillis);
        return Files.writeString(directory.resolve(startUnixMillis + ".json"), settings + FAST_REPORT.substring(1));
    }

    private List<ReportMerger.MergedRate> mergeWithFastReport(String content) throws IOException {
        return ReportMerger.mergeReports(List.of(
                Files.writeString(directory.resolve("fast.json"), FAST_REPORT),
                Files.writeString(directory.resolve("other.json"), content)));
    }
}
