package io.sagaledger.bench.timing;

import java.util.Arrays;

final class Statistics {
    private Statistics() {}

    /** Returns the least of {@code values} that is at least as great as {@code fraction} of them, rounded. */
    static double selectQuantile(double[] values, double fraction) {
        double[] sorted = Arrays.stream(values).sorted().toArray();
        return roundValue(sorted[Math.max(0, (int) Math.ceil(fraction * sorted.length) - 1)]);
    }

    /** Rounds to two decimals. */
    static double roundValue(double value) {
        return Math.round(100 * value) / 100.0;
    }
}
