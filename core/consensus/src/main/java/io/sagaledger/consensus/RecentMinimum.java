package io.sagaledger.consensus;

/** The least sample of the last one to two intervals, which ignores a brief rise. Without new samples it keeps its value. */
final class RecentMinimum {
    private final NodeTime time;
    private final long intervalNanos;
    private long intervalStartNanos;
    private long minimum;
    private long previousMinimum;

    RecentMinimum(NodeTime time, long intervalNanos) {
        this.time = time;
        this.intervalNanos = intervalNanos;
    }

    void recordSample(long sample) {
        if (time.hasElapsed(intervalStartNanos, intervalNanos)) {
            intervalStartNanos = time.getNanos();
            previousMinimum = minimum;
            minimum = sample;
        }
        minimum = Math.min(minimum, sample);
    }

    long getValue() {
        return Math.min(minimum, previousMinimum);
    }
}
