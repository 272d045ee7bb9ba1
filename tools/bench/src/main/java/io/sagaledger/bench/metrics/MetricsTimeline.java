package io.sagaledger.bench.metrics;

import java.util.ArrayList;
import java.util.List;

/**
 * One event loop's metrics, per second. A latency or miss belongs to the second in which its request was scheduled, so
 * a stall is charged to the requests that it delayed.
 */
public final class MetricsTimeline {
    private final RunClock clock;
    private final List<Metrics> seconds = new ArrayList<>();

    public MetricsTimeline(RunClock clock) {
        this.clock = clock;
    }

    public void incrementCounter(Counter counter, long nowNanos) {
        getSecond(clock.getSecondIndex(nowNanos)).incrementCounter(counter);
    }

    public void recordLatency(LatencyKind kind, long scheduledNanos, long nowNanos) {
        getSecond(clock.getSecondIndex(scheduledNanos)).recordLatency(kind, nowNanos - scheduledNanos);
    }

    /** Belongs to the second of the flush, so that it shows while the generator is still behind. */
    public void recordSendLag(long scheduledNanos, long nowNanos) {
        getSecond(clock.getSecondIndex(nowNanos)).recordLatency(LatencyKind.SEND_LAG, nowNanos - scheduledNanos);
    }

    public void recordMiss(LatencyKind kind, long scheduledNanos) {
        getSecond(clock.getSecondIndex(scheduledNanos)).recordMiss(kind);
    }

    public Metrics getSecond(int secondIndex) {
        while (seconds.size() <= secondIndex) {
            seconds.add(new Metrics());
        }
        return seconds.get(secondIndex);
    }
}
