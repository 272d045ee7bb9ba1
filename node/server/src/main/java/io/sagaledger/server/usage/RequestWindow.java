package io.sagaledger.server.usage;

import com.carrotsearch.hppc.IntLongHashMap;
import io.sagaledger.gateway.RequestUsage;
import io.sagaledger.server.wire.RequestReport;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** The requests of each participant in the last minute, summed over the reports of all nodes. Thread-safe. */
public final class RequestWindow {
    private static final long BUCKET_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long RATE_WINDOW_NANOS = 2 * BUCKET_NANOS;
    private static final long WINDOW_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Further reports are dropped while no thread merges them. */
    private static final int MAX_QUEUED_REPORT_COUNT = 1_024;

    /** The counts by participant id. */
    private record Bucket(long startNanos, IntLongHashMap requestCounts, IntLongHashMap refusalCounts) {}

    private final Queue<RequestReport> reports = new LinkedBlockingQueue<>(MAX_QUEUED_REPORT_COUNT);
    private final ArrayDeque<Bucket> buckets = new ArrayDeque<>();
    private long mergeNanos;

    public RequestWindow(long nowNanos) {
        mergeNanos = nowNanos;
    }

    /** Only queues {@code report}, because the caller also runs consensus. */
    public void queueReport(RequestReport report) {
        reports.offer(report);
    }

    /** Counts the queued reports for the time since the previous call. */
    synchronized void mergeReports(long nowNanos) {
        if (buckets.isEmpty() || mergeNanos - buckets.getLast().startNanos() >= BUCKET_NANOS) {
            buckets.add(new Bucket(mergeNanos, new IntLongHashMap(), new IntLongHashMap()));
        }
        Bucket newest = buckets.getLast();
        while (!reports.isEmpty()) {
            RequestReport report = reports.remove();
            for (int index = 0; index < report.getParticipantIdsCount(); index++) {
                newest.requestCounts().addTo(report.getParticipantIds(index), report.getRequestCounts(index));
                newest.refusalCounts().addTo(report.getParticipantIds(index), report.getRefusalCounts(index));
            }
        }
        mergeNanos = nowNanos;
        buckets.removeIf(bucket -> nowNanos - bucket.startNanos() > WINDOW_NANOS);
    }

    public synchronized Map<Integer, RequestUsage> getUsages() {
        long rateNanos = buckets.stream()
                .mapToLong(bucket -> mergeNanos - bucket.startNanos())
                .filter(ageNanos -> ageNanos <= RATE_WINDOW_NANOS)
                .reduce(1, Math::max);
        Map<Integer, RequestUsage> usages = new HashMap<>();
        for (Bucket bucket : buckets) {
            double ratePerRequest = mergeNanos - bucket.startNanos() <= rateNanos ? 1e9 / rateNanos : 0;
            for (var count : bucket.requestCounts()) {
                usages.merge(
                        count.key,
                        new RequestUsage(
                                ratePerRequest * count.value,
                                count.value,
                                bucket.refusalCounts().get(count.key)),
                        RequestUsage::plus);
            }
        }
        return usages;
    }
}
