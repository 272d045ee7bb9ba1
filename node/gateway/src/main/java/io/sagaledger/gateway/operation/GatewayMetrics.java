package io.sagaledger.gateway.operation;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** The gateway's Prometheus metrics. Thread-safe. */
public final class GatewayMetrics {
    private static final long[] BUCKET_BOUNDS_MILLIS = {
        10, 25, 50, 100, 150, 200, 250, 300, 350, 400, 500, 750, 1_000, 3_000, 10_000, 30_000
    };
    private static final int STATUS_LIMIT = 600;

    private final LongAdder[] resultCounts = createCounters(STATUS_LIMIT);
    private final LongAdder[] bucketCounts = createCounters(BUCKET_BOUNDS_MILLIS.length + 1);
    private final LongAdder durationSumMicros = new LongAdder();
    private final IntSupplier connectionCount;
    private final IntSupplier outstandingCount;

    GatewayMetrics(IntSupplier connectionCount, IntSupplier outstandingCount) {
        this.connectionCount = connectionCount;
        this.outstandingCount = outstandingCount;
    }

    public void recordResult(int status) {
        resultCounts[status].increment();
    }

    void recordTransferDuration(long durationNanos) {
        int bucket = 0;
        while (bucket < BUCKET_BOUNDS_MILLIS.length
                && durationNanos > TimeUnit.MILLISECONDS.toNanos(BUCKET_BOUNDS_MILLIS[bucket])) {
            bucket++;
        }
        bucketCounts[bucket].increment();
        durationSumMicros.add(TimeUnit.NANOSECONDS.toMicros(durationNanos));
    }

    /** Returns the upper bounds of all duration buckets but the last, which is unbounded. */
    public static long[] getDurationBoundsMillis() {
        return BUCKET_BOUNDS_MILLIS.clone();
    }

    public long[] getDurationBucketCounts() {
        return Stream.of(bucketCounts).mapToLong(LongAdder::sum).toArray();
    }

    public String formatText() {
        StringBuilder text = new StringBuilder();
        String results = appendHeader(text, "results_total", "counter", "Responses and batch results by HTTP status.");
        for (int status = 0; status < STATUS_LIMIT; status++) {
            if (resultCounts[status].sum() > 0) {
                appendSample(text, results + "{status=\"" + status + "\"}", resultCounts[status].sum());
            }
        }
        String outstanding = appendHeader(text, "outstanding_operations", "gauge", "Operations that await a result.");
        appendSample(text, outstanding, outstandingCount.getAsInt());
        String connections = appendHeader(text, "connections", "gauge", "Open client connections.");
        appendSample(text, connections, connectionCount.getAsInt());
        appendDurations(text);
        return text.toString();
    }

    private void appendDurations(StringBuilder text) {
        String name = appendHeader(
                text, "transfer_duration_seconds", "histogram", "Time from submission to the terminal state.");
        long cumulativeCount = 0;
        for (int bucket = 0; bucket < bucketCounts.length; bucket++) {
            cumulativeCount += bucketCounts[bucket].sum();
            String bound =
                    bucket < BUCKET_BOUNDS_MILLIS.length ? Double.toString(BUCKET_BOUNDS_MILLIS[bucket] / 1e3) : "+Inf";
            appendSample(text, name + "_bucket{le=\"" + bound + "\"}", cumulativeCount);
        }
        appendSample(text, name + "_sum", durationSumMicros.sum() / 1e6);
        appendSample(text, name + "_count", cumulativeCount);
    }

    /** Returns the full name of the metric. */
    private static String appendHeader(StringBuilder text, String suffix, String type, String help) {
        String name = "sagaledger_gateway_" + suffix;
        text.append("# HELP %s %s\n# TYPE %s %s\n".formatted(name, help, name, type));
        return name;
    }

    private static void appendSample(StringBuilder text, String series, Number value) {
        text.append(series).append(' ').append(value).append('\n');
    }

    private static LongAdder[] createCounters(int count) {
        return Stream.generate(LongAdder::new).limit(count).toArray(LongAdder[]::new);
    }
}
