package io.sagaledger.bench.timing;

import io.sagaledger.bench.metrics.LatencySummary;
import io.sagaledger.bench.timing.TimeTable.NetworkLimit;
import io.sagaledger.bench.timing.TimeTable.PhaseRow;
import io.sagaledger.bench.timing.TimeTable.Spread;
import io.sagaledger.bench.timing.TimeTable.ThreadRow;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;

/** Prints a {@link TimeTable} for the terminal. */
public record TimeTablePrinter(PrintWriter output) {
    /** {@code latency} is that of the generator's transfers in the table's interval. */
    public void printTable(TimeTable table, LatencySummary latency) {
        printLine(
                "%nWhere the time went at %,.0f/s, for %,d sagas of the cluster",
                table.offeredPerS(), table.sagaCount());
        printLine("  %-26s %7s %7s", "duration (ms)", "p50", "p99");
        printLine(
                "  %-26s %7s %7s",
                "transfer", LatencySummary.formatMillis(latency.p50()), LatencySummary.formatMillis(latency.p99()));
        for (NetworkLimit limit : table.networkLimits()) {
            printLine("  %-26s %7.0f %7.0f", "limit: " + limit.name(), limit.p50Ms(), limit.p99Ms());
        }
        printLine("  A limit adds up the least round trips between the sites, for evenly spread clients and owners.");
        printPhases(table);
        printThreads(table);
        printLine(
                "  Per node (median, 90%%, worst): %s busy cores; %s cores of steal on its host",
                formatSpread(table.cpuCores()), formatSpread(table.stealCores()));
        printLine(
                "  Last node: %s, with %.1f ms in the phases within a site, against the median's %.1f; %s",
                table.lastNode().node(),
                table.lastNode().localMs(),
                table.lastNode().medianLocalMs(),
                Objects.requireNonNullElse(table.lastNode().cause(), "its CPU, disk and steal are like the median's"));
        if (!table.unmeasuredNodes().isEmpty()) {
            printLine("  Not included, because they failed or restarted: %s", table.unmeasuredNodes());
        }
    }

    private void printPhases(TimeTable table) {
        printLine(
                "%n  %-18s %9s %7s %7s %7s   %s",
                "phase (ms)", "samples", "mean", "p50", "p99", "node's mean: median, 90%, worst");
        for (PhaseRow row : table.phases()) {
            printLine(
                    "  %-18s %,9d %7.2f %7.2f %7.2f   %s",
                    row.phase(),
                    row.sampleCount(),
                    row.meanMs(),
                    row.p50Ms(),
                    row.p99Ms(),
                    formatSpread(row.nodeMeanMs()));
        }
    }

    private void printThreads(TimeTable table) {
        printLine(
                "%n  %-10s %8s %9s %9s %9s %9s %9s %9s %8s %8s",
                "threads",
                "per node",
                "computing",
                "sending",
                "syncing",
                "disk wait",
                "core wait",
                "idle",
                "us/saga",
                "B/saga");
        for (ThreadRow row : table.threads()) {
            String shares = row.percentByState().values().stream()
                    .map(percent -> String.format(Locale.ROOT, "%8.1f%%", percent))
                    .collect(Collectors.joining(" "));
            printLine(
                    "  %-10s %8.0f %s %8.1f %,8.0f",
                    row.kind(), row.threadsPerNode(), shares, row.cpuUsPerSaga(), row.allocatedBytesPerSaga());
        }
        printLine(
                "  %-79s %8.1f %,8.0f",
                "all",
                table.threads().stream().mapToDouble(ThreadRow::cpuUsPerSaga).sum(),
                table.threads().stream()
                        .mapToDouble(ThreadRow::allocatedBytesPerSaga)
                        .sum());
    }

    private static String formatSpread(Spread spread) {
        return String.format(Locale.ROOT, "%.2f, %.2f, %.2f", spread.median(), spread.p90(), spread.worst());
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void printLine(String format, Object... arguments) {
        output.format(Locale.ROOT, format, arguments).println();
    }
}
