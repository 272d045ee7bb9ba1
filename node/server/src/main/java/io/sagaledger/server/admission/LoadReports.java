package io.sagaledger.server.admission;

import io.sagaledger.consensus.NodeIds;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The queue delays that the cluster's nodes reported recently. Thread-safe. A report has one byte per worker. It is negative, because
 * the nodes that are not yet upgraded read positive bytes as percentages to refuse.
 */
final class LoadReports {
    private static final long NANOS_PER_UNIT = Duration.ofMillis(10).toNanos();
    private static final int MAX_UNITS = 100;
    private static final long LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

    private record Report(byte[] unitsByWorker, long receivedNanos) {}

    private final int workerCount;
    private final Map<Integer, Report> reportsByNode = new ConcurrentHashMap<>();

    LoadReports(int workerCount) {
        this.workerCount = workerCount;
    }

    static byte[] encodeReport(List<WorkerDelay> workers) {
        byte[] report = new byte[workers.size()];
        for (int worker = 0; worker < report.length; worker++) {
            report[worker] = (byte) -Math.min(MAX_UNITS, workers.get(worker).getNanos() / NANOS_PER_UNIT);
        }
        return report;
    }

    void recordReport(int node, byte[] report, long nowNanos) {
        reportsByNode.put(node, new Report(report, nowNanos));
    }

    void removeExpiredReports(long nowNanos) {
        reportsByNode.values().removeIf(report -> nowNanos - report.receivedNanos() > LIFETIME_NANOS);
    }

    boolean isEmpty() {
        return reportsByNode.isEmpty();
    }

    boolean hasReport(int node) {
        return reportsByNode.containsKey(node);
    }

    /** Returns 0 if {@code node} does not report. */
    long getWorkerDelayNanos(int node, int worker) {
        Report report = reportsByNode.get(node);
        return report == null ? 0 : Math.max(0, -report.unitsByWorker()[worker]) * NANOS_PER_UNIT;
    }

    /** Returns the delay that two workers reach in each of two sites, so neither a hot shard nor a slow site determines it. */
    long computeClusterDelayNanos() {
        return findSecondHighest(IntStream.range(0, NodeIds.SITE_COUNT).mapToObj(this::computeSiteDelayNanos));
    }

    private long computeSiteDelayNanos(int site) {
        return findSecondHighest(reportsByNode.keySet().stream()
                .filter(node -> NodeIds.getSite(node) == site)
                .flatMap(
                        node -> IntStream.range(0, workerCount).mapToObj(worker -> getWorkerDelayNanos(node, worker))));
    }

    private static long findSecondHighest(Stream<Long> values) {
        return values.sorted(Comparator.reverseOrder()).skip(1).findFirst().orElse(0L);
    }
}
