package io.sagaledger.bench.report;

import io.sagaledger.bench.metrics.LatencySummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether the cluster served a run correctly and without interruption. An injected fault excuses nothing.
 *
 * @param reasons those for a failure first; empty for a pass
 */
public record Verdict(Outcome outcome, List<String> reasons) {
    /** A longer wait is an outage, even if it affects too few requests to change a percentile. */
    private static final double OUTAGE_MILLIS = 5_000;

    /** A tenth of the usual p99 target. The generator's own delay is normally its tick of 2 ms. */
    static final double MAX_SEND_LAG_MILLIS = 50;

    /** The count is only sampled, so the limit may have been reached in between. */
    private static final int MAX_DESCRIPTOR_PERCENT = 95;

    public enum Outcome {
        PASS,
        DEGRADED,
        FAIL
    }

    static Verdict evaluateRun(long violationCount, long majorityOutageMillis, List<RateReport> rates) {
        List<String> reasons = new ArrayList<>();
        if (violationCount > 0) {
            reasons.add(formatReason("Violations: %,d", violationCount));
        }
        if (majorityOutageMillis > 0) {
            reasons.add(formatReason("Outage: no node reported a majority for %,d ms", majorityOutageMillis));
        }
        rates.forEach(rate -> addFailures(rate, reasons));
        boolean failed = !reasons.isEmpty();
        rates.forEach(rate -> addDegradations(rate, reasons));
        if (reasons.isEmpty()) {
            return new Verdict(Outcome.PASS, List.of());
        }
        return new Verdict(failed ? Outcome.FAIL : Outcome.DEGRADED, List.copyOf(reasons));
    }

    /** Adds the reasons for which a result other than a pass may not be the cluster's. */
    Verdict withGeneratorLimits(List<RateReport> rates, int descriptorPercent) {
        if (outcome == Outcome.PASS) {
            return this;
        }
        List<String> allReasons = new ArrayList<>(reasons);
        for (RateReport rate : rates) {
            LatencySummary sendLag = rate.otherLatencyMs().get("send_lag");
            if (sendLag != null && sendLag.exceedsP99(MAX_SEND_LAG_MILLIS)) {
                allReasons.add(formatReason(
                        "The generator limited the result at %,.0f/s: the p99 of its send_lag is %,.0f ms",
                        rate.offeredPerS(), sendLag.p99()));
            }
        }
        if (descriptorPercent >= MAX_DESCRIPTOR_PERCENT) {
            allReasons.add(formatReason(
                    "The generator limited the result: it used %d%% of its file descriptors", descriptorPercent));
        }
        return new Verdict(outcome, List.copyOf(allReasons));
    }

    private static void addFailures(RateReport rate, List<String> reasons) {
        if (rate.missCount() > 0) {
            reasons.add(formatReason("Misses at %,.0f/s: %,d", rate.offeredPerS(), rate.missCount()));
        }
        double maxMillis = findMaxLatencyMillis(rate);
        if (maxMillis > OUTAGE_MILLIS) {
            reasons.add(formatReason("Outage at %,.0f/s: a request waited %,.0f ms", rate.offeredPerS(), maxMillis));
        }
        if (!rate.meetsP99Target()) {
            reasons.add(formatReason(
                    "The p99 target of %.0f ms is not met at %,.0f/s", rate.targetP99Ms(), rate.offeredPerS()));
        }
    }

    private static void addDegradations(RateReport rate, List<String> reasons) {
        if (!rate.slowSeconds().isEmpty()) {
            reasons.add(formatReason(
                    "Seconds with a p99 above %.0f ms at %,.0f/s: %,d",
                    RateReport.getSlowP99Millis(rate.targetP99Ms()),
                    rate.offeredPerS(),
                    rate.slowSeconds().size()));
        }
        if (rate.warmupMissCount() > 0) {
            reasons.add(
                    formatReason("Misses in the warm-up at %,.0f/s: %,d", rate.offeredPerS(), rate.warmupMissCount()));
        }
    }

    /** Skips the infinite maximum of a kind with misses, which are a reason of their own. */
    private static double findMaxLatencyMillis(RateReport rate) {
        return Stream.concat(
                        Stream.of(rate.latencyMs()),
                        Stream.of("acknowledgement", "decision", "read").map(rate.otherLatencyMs()::get))
                .filter(latency -> latency != null && latency.missCount() == 0)
                .map(LatencySummary::max)
                .mapToDouble(millis -> Objects.requireNonNullElse(millis, 0.0))
                .max()
                .orElse(0);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String formatReason(String format, @Nullable Object... arguments) {
        return String.format(Locale.ROOT, format, arguments);
    }
}
