package io.sagaledger.server.admission;

import io.sagaledger.consensus.NodeIds;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The latest {@link LoadReport} of each node that has sent one recently. Thread-safe. */
final class LoadReports {
    private static final long LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

    private record Received(LoadReport report, long timeNanos) {}

    private final Map<Integer, Received> reportsByNode = new ConcurrentHashMap<>();

    void recordReport(int node, LoadReport report, long nowNanos) {
        reportsByNode.put(node, new Received(report, nowNanos));
    }

    void removeExpiredReports(long nowNanos) {
        reportsByNode.values().removeIf(received -> nowNanos - received.timeNanos() > LIFETIME_NANOS);
    }

    boolean anyMatch(Predicate<LoadReport> condition) {
        return reportsByNode.values().stream().map(Received::report).anyMatch(condition);
    }

    boolean isOverloaded(int node) {
        Received received = reportsByNode.get(node);
        return received != null && received.report().overloaded();
    }

    Demands combineDemands() {
        return Demands.combine(reportsByNode.values().stream()
                .map(received -> received.report().demands())
                .toList());
    }

    /** Returns 0 unless {@code node} is overloaded. */
    long getSustainedDelayNanos(int node, int worker) {
        Received received = reportsByNode.get(node);
        return received == null || !received.report().overloaded()
                ? 0
                : TimeUnit.MICROSECONDS.toNanos(received.report().workerDelaysMicros()[worker]);
    }

    /** Only the reports that satisfy {@code filter} count. */
    long computeClusterDelayNanos(Predicate<LoadReport> filter) {
        return TimeUnit.MICROSECONDS.toNanos(computeClusterValue(filter, LoadReport::workerDelaysMicros));
    }

    double computeClusterUtilization() {
        return computeClusterValue(_ -> true, LoadReport::workerUtilizationPercents) / 100.0;
    }

    /** Returns the value that two workers reach in each of two sites, so neither a hot shard nor a slow site determines it. */
    private long computeClusterValue(Predicate<LoadReport> filter, Function<LoadReport, long[]> workerValues) {
        return findSecondHighest(IntStream.range(0, NodeIds.SITE_COUNT)
                .mapToLong(site -> findSecondHighest(reportsByNode.entrySet().stream()
                        .filter(entry -> NodeIds.getSite(entry.getKey()) == site
                                && filter.test(entry.getValue().report()))
                        .flatMapToLong(entry -> Arrays.stream(
                                workerValues.apply(entry.getValue().report()))))));
    }

    /** Returns the backlog of the fullest link that {@code filter} accepts. Every site stores every entry, so no transfer can avoid that link's sites. */
    long computeLinkDelayNanos(Predicate<LoadReport> filter) {
        return TimeUnit.MICROSECONDS.toNanos(reportsByNode.values().stream()
                .map(Received::report)
                .filter(filter)
                .mapToLong(LoadReport::linkDelayMicros)
                .max()
                .orElse(0));
    }

    private static long findSecondHighest(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length < 2 ? 0 : sorted[sorted.length - 2];
    }
}
