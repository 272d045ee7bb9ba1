package io.sagaledger.bench.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetricsTest {
    @ParameterizedTest
    @CsvSource({"10, false", "11, true"})
    void exceedsP99OnlyWithMoreThanOnePercentMisses(int missCount, boolean expectedExceeded) {
        var metrics = new Metrics();
        IntStream.range(0, missCount).forEach(_ -> metrics.recordMiss(LatencyKind.TRANSFER));
        IntStream.range(missCount, 1000).forEach(_ -> metrics.recordLatency(LatencyKind.TRANSFER, 100_000_000));

        LatencySummary summary = metrics.summarizeLatency(LatencyKind.TRANSFER);

        assertThat(summary.p50()).isEqualTo(100);
        assertThat(summary.exceedsP99(500)).isEqualTo(expectedExceeded);
        assertThat(summary.p999()).isEqualTo(LatencySummary.INFINITE_MILLIS);
    }

    @Test
    void reportsNearestRankPercentiles() {
        var metrics = new Metrics();
        LongStream.rangeClosed(1, 1000).forEach(rank -> metrics.recordLatency(LatencyKind.READ, rank * 100_000));

        assertThat(metrics.summarizeLatency(LatencyKind.READ))
                .isEqualTo(new LatencySummary(1000, 0, 50.0, 99.0, 99.9, 100.0));
    }
}
