package io.sagaledger.bench.report;

import io.sagaledger.bench.check.WindowCloser;
import io.sagaledger.bench.cluster.FaultRunner;
import io.sagaledger.bench.cluster.Resumption;
import io.sagaledger.bench.cluster.Takeover;
import io.sagaledger.bench.metrics.LatencySummary;
import io.sagaledger.bench.timing.TimeTable;
import io.sagaledger.bench.timing.TimeTablePrinter;
import java.io.PrintWriter;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Prints the main figures of a report for the terminal. */
public final class SummaryPrinter {
    private static final double BYTES_PER_GIBIBYTE = 1 << 30;
    private static final int MAX_PRINTED_VIOLATIONS = 10;

    private final PrintWriter output;

    public SummaryPrinter(PrintWriter output) {
        this.output = output;
    }

    public void printSummary(Report report) {
        report.ratesBeforePreload().forEach(rate -> printRate(report.settings(), rate));
        if (report.preload() != null) {
            printPreload(report.preload());
        }
        var tables = new ArrayDeque<>(report.timeTables());
        for (RateReport rate : report.rates()) {
            printRate(report.settings(), rate);
            TimeTable table = takeTable(tables, rate.offeredPerS());
            if (table != null) {
                new TimeTablePrinter(output).printTable(table, rate.latencyMs());
            }
        }
        if (report.flood() != null) {
            printFlood(report.flood());
        }
        printFaults(report.faultReport());
        if (report.majorityOutageMs() > 0) {
            printLine(
                    "No node reported a majority for %,d ms, after which the 30 s of a saga restart",
                    report.majorityOutageMs());
        }
        if (report.disk() != null) {
            printLine(
                    "Retained disk: %,d B per transfer per replica",
                    report.disk().retainedBytesPerTransfer());
        }
        if (report.events() != null) {
            printLine(
                    "Events: %,d received, lag p99 %s ms",
                    report.events().eventCount(),
                    LatencySummary.formatMillis(report.events().lagMs().p99()));
        }
        WindowCloser.Summary windows = report.windows();
        if (windows != null) {
            printLine(
                    "Windows: %,d closed, in %s ms (p50) and at most %s ms; %,d exported with %,d payments",
                    windows.closedCount(),
                    LatencySummary.formatMillis(windows.closeMs().p50()),
                    LatencySummary.formatMillis(windows.closeMs().max()),
                    windows.exportedWindowCount(),
                    windows.exportedPaymentCount());
        }
        if (!report.missCauses().isEmpty()) {
            printLine("Miss causes, warm-up included: %s", report.missCauses());
        }
        printLine(
                "Checked %,d keys, %,d accounts and the audit: %,d violations",
                report.checks().keyCount(), report.checks().accountCount(), report.violationCount());
        report.violations().stream()
                .limit(MAX_PRINTED_VIOLATIONS)
                .forEach(message -> printLine("  %s", message.replaceAll("\\p{Cc}", "?")));
        Verdict verdict = report.computeVerdict();
        printLine("%nVerdict: %s", verdict.outcome());
        verdict.reasons().forEach(reason -> printLine("  %s", reason));
        output.flush();
    }

    /** {@code tables} are in the order of the rates, which can repeat. A rate at which no node was measured has none. */
    static @Nullable TimeTable takeTable(Queue<TimeTable> tables, double offeredPerS) {
        return !tables.isEmpty() && tables.element().offeredPerS() == offeredPerS ? tables.remove() : null;
    }

    private void printRate(RunSettings settings, RateReport rate) {
        printLine(
                "%n%s at %,.0f/s for %d s after a %d s warm-up",
                settings.workload(), rate.offeredPerS(), settings.durationS(), settings.warmupS());
        printLine(
                "  %,.0f completed/s, %,.0f terminal/s, %,.0f refused/s, %,d in flight, %,d misses (%,d in the warm-up)",
                rate.completedPerS(),
                rate.terminalPerS(),
                rate.overloadedPerS(),
                rate.peakInFlight(),
                rate.missCount(),
                rate.warmupMissCount());
        printLine("  %-23s %12s %7s %7s %7s %7s", "latency (ms)", "count", "p50", "p99", "p99.9", "max");
        printLatency("transfer", rate.latencyMs());
        rate.otherLatencyMs().forEach(this::printLatency);
        if (!rate.slowSeconds().isEmpty()) {
            printLine(
                    "  Seconds with a p99 above %.0f ms: %s",
                    RateReport.getSlowP99Millis(rate.targetP99Ms()), rate.slowSeconds());
        }
        printLine(
                "  CPU: %.1f us per transfer %s, %.1f cores; steal %.1f cores; I/O wait up to %.1f cores",
                rate.cpuUsPerTransfer(),
                rate.cpuUsPerTransferByProcess(),
                rate.cpuCores(),
                rate.stealCores(),
                rate.maxIoWaitCores());
        if (rate.writtenBytesPerTransfer() > 0) {
            printLine("  Disk: %,.0f B written per transfer per replica", rate.writtenBytesPerTransfer());
        }
        rate.memoryBytesBySite().values().stream()
                .max(Long::compare)
                .ifPresent(bytes ->
                        printLine("  Memory: %.2f GiB resident in the largest site", bytes / BYTES_PER_GIBIBYTE));
    }

    private void printFlood(FloodReport flood) {
        printLine(
                "%nFlood of %s, not included above: %,.0f/s offered, %,d/s served, misses %s",
                flood.kind(), flood.offeredPerS(), flood.servedPerS(), flood.missCauses());
        printLatency("flood", flood.latencyMs());
    }

    private void printPreload(PreloadReport preload) {
        printLine(
                "%nMaximum rate: %,d/s at the start, %,d/s after %,d keys (%d%%)",
                preload.emptyPerS(), preload.fullPerS(), preload.keyCount(), preload.computeFullSpeedPercent());
        printLine("Retried the earliest %,d keys", preload.retriedKeyCount());
    }

    private void printLatency(String name, LatencySummary latency) {
        printLine(
                "  %-23s %,12d %7s %7s %7s %7s",
                name,
                latency.count(),
                LatencySummary.formatMillis(latency.p50()),
                LatencySummary.formatMillis(latency.p99()),
                LatencySummary.formatMillis(latency.p999()),
                LatencySummary.formatMillis(latency.max()));
    }

    private void printFaults(FaultReport report) {
        printLine(
                "%nOwner changes: %,d; fenced decisions: %,d; stale verdicts: %,d",
                report.ownerChangeCount(), report.fencedDecisionCount(), report.staleVerdictCount());
        for (FaultRunner.InjectedFault fault : report.faults()) {
            printLine(
                    "Fault at %.1f s: %s %s%s",
                    fault.atS(),
                    fault.action(),
                    fault.targets(),
                    fault.readyMs() == null ? "" : ", ready " + formatDelay(fault.readyMs()));
        }
        for (Takeover takeover : report.takeovers()) {
            printLine(
                    "Takeover of %s at %.1f s: %,d sagas on %d shards, owned %s, finished %s",
                    takeover.site(),
                    takeover.atS(),
                    takeover.sagaCount(),
                    takeover.shardCount(),
                    formatDelay(takeover.ownedMs()),
                    formatDelay(takeover.finishedMs()));
        }
        for (Resumption resumption : report.resumptions()) {
            printLine(
                    "Resumption at %.1f s: majority %s, interrupted sagas finished %s, or %s from the majority",
                    resumption.atS(),
                    formatDelay(resumption.majorityMs()),
                    formatDelay(resumption.finishedMs()),
                    formatDelay(resumption.finishedAfterMajorityMs()));
        }
        report.refusedMsBySite()
                .forEach((site, millis) -> printLine("Cut-off site %s refused %s", site, formatDelay(millis)));
    }

    private static String formatDelay(@Nullable Long millis) {
        return millis == null ? "(not observed)" : "after " + millis + " ms";
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void printLine(String format, Object... arguments) {
        output.format(Locale.ROOT, format, arguments).println();
    }
}
