package io.sagaledger.gateway.operation;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import io.sagaledger.memory.MemoryBudget;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * The gateway's Prometheus metrics. Requests update plain adders, which a scrape converts to the client library's snapshots: its own
 * histogram costs more per observation (journal/metrics.md). Thread-safe.
 */
public final class GatewayMetrics {
    private static final long[] BUCKET_BOUNDS_MILLIS = {
        10, 25, 50, 100, 150, 200, 250, 300, 350, 400, 500, 750, 1_000, 3_000, 10_000, 30_000
    };
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final String PREFIX = "sagaledger_gateway_";
    private static final int STATUS_LIMIT = 600;

    private final LongAdder[] resultCounts = createCounters(STATUS_LIMIT);
    private final LongAdder[] bucketCounts = createCounters(BUCKET_BOUNDS_MILLIS.length + 1);
    private final LongAdder durationSumMicros = new LongAdder();
    private final IsoMetrics isoMetrics = new IsoMetrics();
    private final IntSupplier connectionCount;
    private final IntSupplier outstandingCount;
    private final MemoryBudget memoryBudget;

    GatewayMetrics(IntSupplier connectionCount, IntSupplier outstandingCount, MemoryBudget memoryBudget) {
        this.connectionCount = connectionCount;
        this.outstandingCount = outstandingCount;
        this.memoryBudget = memoryBudget;
    }

    public IsoMetrics getIsoMetrics() {
        return isoMetrics;
    }

    public void recordResults(int status, int count) {
        resultCounts[status].add(count);
    }

    /** Collects the durations of one event loop's transfers, without an atomic update for each. */
    final class DurationRecorder {
        private final int[] unpublishedCounts = new int[bucketCounts.length];
        private long unpublishedSumMicros;

        void recordTransferDuration(long durationNanos) {
            int bucket = 0;
            while (bucket < BUCKET_BOUNDS_MILLIS.length
                    && durationNanos > BUCKET_BOUNDS_MILLIS[bucket] * NANOS_PER_MILLI) {
                bucket++;
            }
            unpublishedCounts[bucket]++;
            unpublishedSumMicros += TimeUnit.NANOSECONDS.toMicros(durationNanos);
        }

        void publishDurations() {
            for (int bucket = 0; bucket < unpublishedCounts.length; bucket++) {
                if (unpublishedCounts[bucket] > 0) {
                    bucketCounts[bucket].add(unpublishedCounts[bucket]);
                    unpublishedCounts[bucket] = 0;
                }
            }
            durationSumMicros.add(unpublishedSumMicros);
            unpublishedSumMicros = 0;
        }
    }

    /** Returns the upper bounds of all duration buckets but the last, which is unbounded. */
    public static long[] getDurationBoundsMillis() {
        return BUCKET_BOUNDS_MILLIS.clone();
    }

    public long[] getDurationBucketCounts() {
        return Stream.of(bucketCounts).mapToLong(LongAdder::sum).toArray();
    }

    /** Returns the gateway's metrics and {@code nodeMetrics} in the Prometheus text format. */
    public String formatText(MetricSnapshots nodeMetrics) {
        MetricSnapshots.Builder snapshots = MetricSnapshots.builder()
                .metricSnapshot(collectResults())
                .metricSnapshot(collectDurations())
                .metricSnapshot(isoMetrics.collectTransactions())
                .metricSnapshot(isoMetrics.collectInvalidMessages())
                .metricSnapshot(collectGauge(
                        "outstanding_operations", "Operations that await a result.", outstandingCount.getAsInt()))
                .metricSnapshot(collectGauge("connections", "Open client connections.", connectionCount.getAsInt()))
                .metricSnapshot(collectGauge(
                        "memory_reserved_bytes",
                        "Reserved bytes of the memory budget.",
                        memoryBudget.getReservedBytes()))
                .metricSnapshot(collectGauge(
                        "memory_budget_bytes", "Capacity of the memory budget.", memoryBudget.getCapacityBytes()));
        nodeMetrics.forEach(snapshots::metricSnapshot);
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, snapshots.build());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return text.toString(StandardCharsets.UTF_8);
    }

    private MetricSnapshot collectResults() {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + "results").help("Responses and batch results by HTTP status.");
        for (int status = 0; status < STATUS_LIMIT; status++) {
            long resultCount = resultCounts[status].sum();
            if (resultCount > 0) {
                counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                        .labels(Labels.of("status", Integer.toString(status)))
                        .value((double) resultCount)
                        .build());
            }
        }
        return counter.build();
    }

    private MetricSnapshot collectDurations() {
        double[] boundsSeconds = DoubleStream.concat(
                        Arrays.stream(BUCKET_BOUNDS_MILLIS).mapToDouble(Unit::millisToSeconds),
                        DoubleStream.of(Double.POSITIVE_INFINITY))
                .toArray();
        return HistogramSnapshot.builder()
                .name(PREFIX + "transfer_duration_seconds")
                .help("Time from submission to the terminal state.")
                .dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(boundsSeconds, getDurationBucketCounts()))
                        .sum(durationSumMicros.sum() / 1e6)
                        .build())
                .build();
    }

    private static MetricSnapshot collectGauge(String name, String help, long value) {
        return GaugeSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .value((double) value)
                        .build())
                .build();
    }

    private static LongAdder[] createCounters(int count) {
        return Stream.generate(LongAdder::new).limit(count).toArray(LongAdder[]::new);
    }
}
