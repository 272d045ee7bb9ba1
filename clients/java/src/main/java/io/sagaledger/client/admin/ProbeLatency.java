package io.sagaledger.client.admin;

import java.time.Duration;
import java.util.Arrays;

/** The latency of a node's recent readiness probes. A machine that lacks CPU time delays only some of them, so a high percentile counts. Thread-safe. */
public final class ProbeLatency {
    private static final int SAMPLE_COUNT = 20;
    /** A pause for garbage collection delays fewer of the samples. */
    private static final int IGNORED_SAMPLE_COUNT = 2;
    /** Exceeds the difference between an idle and a busy node. */
    private static final long MIN_EXCESS_NANOS = Duration.ofMillis(20).toNanos();

    private final long[] samplesNanos = new long[SAMPLE_COUNT];
    private long recordedCount;
    private long minimumNanos = Long.MAX_VALUE;
    private long highNanos;

    public synchronized void recordSample(long latencyNanos) {
        samplesNanos[(int) (recordedCount++ % SAMPLE_COUNT)] = latencyNanos;
        minimumNanos = Math.min(minimumNanos, latencyNanos);
        highNanos = Arrays.stream(samplesNanos).sorted().toArray()[SAMPLE_COUNT - 1 - IGNORED_SAMPLE_COUNT];
    }

    /** Returns the 90th percentile of the last samples, or {@link Long#MAX_VALUE} until there are enough. */
    public synchronized long getHighNanos() {
        return recordedCount < SAMPLE_COUNT ? Long.MAX_VALUE : highNanos;
    }

    /** Returns whether the node answers much later than {@code referenceNanos}, which may be {@link Long#MAX_VALUE}. */
    public synchronized boolean exceedsReference(long referenceNanos) {
        return recordedCount >= SAMPLE_COUNT && highNanos - referenceNanos > Math.max(MIN_EXCESS_NANOS, referenceNanos);
    }

    /** Returns whether the node answers much later than it once did, which its distance does not explain. */
    public synchronized boolean isElevated() {
        return exceedsReference(minimumNanos);
    }
}
