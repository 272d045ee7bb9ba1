package io.sagaledger.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.metrics.Counter;
import io.sagaledger.bench.metrics.LatencyKind;
import io.sagaledger.bench.metrics.Metrics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProgressLineTest {
    @Test
    void ranksUnansweredTransfersAboveAnsweredOnesAndShowsTheGeneratorsLag() {
        var metrics = new Metrics();
        IntStream.range(0, 100).forEach(_ -> metrics.incrementCounter(Counter.TRANSFER_SCHEDULED));
        metrics.recordLatencies(LatencyKind.TRANSFER, 100_000_000, 60);
        metrics.recordLatency(LatencyKind.SEND_LAG, 80_000_000);

        assertThat(ProgressLine.formatLine(0, metrics, null))
                .contains("p50  100  p99 open")
                .endsWith("misses 0  unanswered 40  generator 80 ms behind");

        metrics.recordLatencies(LatencyKind.TRANSFER, 200_000_000, 40);
        assertThat(ProgressLine.formatLine(0, metrics, null))
                .contains("p99  200")
                .doesNotContain("unanswered");
    }
}
