package io.sagaledger.bench.load;

/** Compresses the arrivals of each period into its first {@code 1 / factor}. The mean rate is unchanged. */
public record Bursts(double factor, long periodNanos) {
    public static final Bursts NONE = new Bursts(1, 1);

    /** Maps an evenly spaced arrival to its time in a burst. Both times count from the start of the measured interval. */
    long compressOffset(long offsetNanos) {
        long periodOffsetNanos = offsetNanos % periodNanos;
        return offsetNanos - periodOffsetNanos + (long) (periodOffsetNanos / factor);
    }
}
