package io.sagaledger.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.metrics.LatencySummary;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RateReportTest {
    private static final double INFINITE = LatencySummary.INFINITE_MILLIS;
    private static final LatencySummary EMPTY = new LatencySummary(0, 0, null, null, null, null);
    private static final LatencySummary FAST = new LatencySummary(100, 0, 250.0, 400.0, 400.0, 400.0);
    private static final LatencySummary REFUSED = new LatencySummary(1000, 900, INFINITE, INFINITE, INFINITE, INFINITE);

    @Test
    void meetsTargetWhenWaitingSagasAreAcknowledgedAndDecidedInTime() {
        assertThat(createReport(Map.of("acknowledgement", FAST, "decision", FAST))
                        .meetsP99Target())
                .isTrue();
    }

    @Test
    void missesTargetWhenWaitingSagasAreRefused() {
        assertThat(createReport(Map.of("acknowledgement", REFUSED, "decision", FAST))
                        .meetsP99Target())
                .isFalse();
    }

    @Test
    void missesTargetWithoutAnySaga() {
        assertThat(createReport(Map.of()).meetsP99Target()).isFalse();
    }

    private static RateReport createReport(Map<String, LatencySummary> otherLatencies) {
        return new RateReport(
                1000,
                0,
                0,
                0,
                EMPTY,
                otherLatencies,
                0,
                0,
                0,
                0,
                Map.of(),
                0,
                0,
                0,
                0,
                Map.of(),
                List.of(),
                Map.of(),
                RateReport.DEFAULT_TARGET_P99_MILLIS);
    }
}
