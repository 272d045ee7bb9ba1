package io.sagaledger.consensus;

import java.util.stream.IntStream;

final class Quantiles {
    private Quantiles() {}

    /** Returns the value that ends the lowest of {@code partCount} equal parts, or 0 without values. With 2 parts, that is the lower median. */
    static int selectLower(IntStream values, int partCount) {
        int[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / partCount];
    }
}
