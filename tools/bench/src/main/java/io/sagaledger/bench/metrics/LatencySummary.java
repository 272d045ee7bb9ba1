package io.sagaledger.bench.metrics;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Latency percentiles in milliseconds, which are null if {@code count} is 0.
 *
 * @param count answers plus misses
 */
public record LatencySummary(
        long count,
        long missCount,
        @Nullable Double p50,
        @Nullable Double p99,
        @Nullable Double p999,
        @Nullable Double max) {
    /** The latency of a miss. JSON has no infinity, and this value still fails every comparison with a target. */
    public static final double INFINITE_MILLIS = Double.MAX_VALUE;

    public static String formatMillis(@Nullable Double millis) {
        if (millis == null) {
            return "-";
        }
        return millis == INFINITE_MILLIS ? "inf" : String.format(Locale.ROOT, "%.0f", millis);
    }

    public boolean exceedsP99(double limitMillis) {
        return p99 != null && p99 > limitMillis;
    }
}
