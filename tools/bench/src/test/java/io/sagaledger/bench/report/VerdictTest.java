package io.sagaledger.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.metrics.LatencySummary;
import io.sagaledger.bench.report.Verdict.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VerdictTest {
    private static final LatencySummary FAST = new LatencySummary(100, 0, 250.0, 400.0, 400.0, 400.0);
    private static final LatencySummary STALLED = new LatencySummary(100_000, 0, 250.0, 400.0, 400.0, 28_000.0);
    private static final RateReport HEALTHY = createRate(FAST, FAST, 0, List.of());

    @Test
    void passesHealthyRun() {
        assertThat(Verdict.evaluateRun(0, 0, List.of(HEALTHY))).isEqualTo(new Verdict(Outcome.PASS, List.of()));
    }

    @Test
    void failsViolationAndLostMajority() {
        assertFailure(Verdict.evaluateRun(2, 0, List.of(HEALTHY)), "Violations: 2");
        assertFailure(
                Verdict.evaluateRun(0, 28_000, List.of(HEALTHY)), "Outage: no node reported a majority for 28,000 ms");
    }

    @Test
    void failsOutageThatChangesNoPercentile() {
        String expectedReason = "Outage at 1,000/s: a request waited 28,000 ms";
        assertFailure(evaluateSecondRate(createRate(STALLED, FAST, 0, List.of())), expectedReason);
        assertFailure(evaluateSecondRate(createRate(FAST, STALLED, 0, List.of())), expectedReason);
    }

    @Test
    void failsMissAndHighP99() {
        LatencySummary missed = new LatencySummary(100_000, 1, 250.0, 400.0, 400.0, LatencySummary.INFINITE_MILLIS);
        LatencySummary slow = new LatencySummary(100, 0, 250.0, 501.0, 501.0, 501.0);
        assertFailure(evaluateSecondRate(createRate(missed, FAST, 0, List.of())), "Misses at 1,000/s: 1");
        assertFailure(
                evaluateSecondRate(createRate(slow, FAST, 0, List.of())),
                "The p99 target of 500 ms is not met at 1,000/s");
    }

    @Test
    void reportsSlowSecondsAndWarmupMissesAsDegraded() {
        assertThat(evaluateSecondRate(createRate(FAST, FAST, 3, List.of(10, 11))))
                .isEqualTo(new Verdict(
                        Outcome.DEGRADED,
                        List.of(
                                "Seconds with a p99 above 550 ms at 1,000/s: 2",
                                "Misses in the warm-up at 1,000/s: 3")));
    }

    @Test
    void saysThatTheGeneratorLimitedAResultOtherThanAPass() {
        LatencySummary slow = new LatencySummary(100, 0, 2.0, 900.0, 900.0, 900.0);
        List<RateReport> lagging = List.of(createRate(slow, Map.of("send_lag", slow), 0, List.of()));
        Verdict failure = Verdict.evaluateRun(0, 0, lagging);

        assertThat(failure.withGeneratorLimits(lagging, 99).reasons())
                .endsWith(
                        "The generator limited the result at 1,000/s: the p99 of its send_lag is 900 ms",
                        "The generator limited the result: it used 99% of its file descriptors");
        assertThat(failure.withGeneratorLimits(List.of(HEALTHY), 50)).isEqualTo(failure);
        assertThat(Verdict.evaluateRun(0, 0, List.of(HEALTHY))
                        .withGeneratorLimits(lagging, 99)
                        .reasons())
                .isEmpty();
    }

    private static Verdict evaluateSecondRate(RateReport rate) {
        return Verdict.evaluateRun(0, 0, List.of(HEALTHY, rate));
    }

    private static void assertFailure(Verdict verdict, String expectedReason) {
        assertThat(verdict).isEqualTo(new Verdict(Outcome.FAIL, List.of(expectedReason)));
    }

    private static RateReport createRate(
            LatencySummary transfers, LatencySummary decisions, long warmupMissCount, List<Integer> slowSeconds) {
        return createRate(transfers, Map.of("decision", decisions), warmupMissCount, slowSeconds);
    }

    private static RateReport createRate(
            LatencySummary transfers,
            Map<String, LatencySummary> otherLatencies,
            long warmupMissCount,
            List<Integer> slowSeconds) {
        return new RateReport(
                1000,
                0,
                0,
                0,
                transfers,
                otherLatencies,
                transfers.missCount(),
                warmupMissCount,
                0,
                0,
                Map.of(),
                0,
                0,
                0,
                0,
                Map.of(),
                slowSeconds,
                Map.of(),
                RateReport.DEFAULT_TARGET_P99_MILLIS);
    }
}
