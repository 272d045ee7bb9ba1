package io.sagaledger.consensus;

import java.util.Arrays;
import java.util.stream.IntStream;

/** The greatest delay of each of the last windows. A thread that runs in short bursts has no delay in between, so a mean would hide its pauses. */
final class PeakHistory {
    static final long WINDOW_NANOS = 250 * Timeouts.MILLISECOND_NANOS;

    private static final int WINDOW_COUNT = 8;
    /** Nodes with equal faults have their worst seconds at different times. */
    private static final long HOLD_INTERVAL_NANOS = 4_000 * Timeouts.MILLISECOND_NANOS;

    private final int[] peakMillis = new int[WINDOW_COUNT];
    private final RecentMinimum negatedMeans;
    private int nextIndex;
    private int sustainedMillis;

    PeakHistory(NodeTime time) {
        negatedMeans = new RecentMinimum(time, HOLD_INTERVAL_NANOS);
    }

    void addWindow(long peakNanos) {
        peakMillis[nextIndex] = Math.clamp(peakNanos / Timeouts.MILLISECOND_NANOS, 0, Integer.MAX_VALUE);
        nextIndex = (nextIndex + 1) % WINDOW_COUNT;
        int meanMillis = (int) Arrays.stream(peakMillis).average().orElseThrow();
        negatedMeans.recordSample(-Math.max(meanMillis, getMinimumMillis(2)));
        sustainedMillis = Math.min(meanMillis, Quantiles.selectLower(Arrays.stream(peakMillis), 2));
    }

    /** Returns the least peak of the last {@code windowCount} windows. */
    int getMinimumMillis(int windowCount) {
        return IntStream.rangeClosed(1, windowCount)
                .map(age -> peakMillis[Math.floorMod(nextIndex - age, WINDOW_COUNT)])
                .min()
                .orElseThrow();
    }

    /** Returns the delay that most windows have reached. A few pauses for garbage collection do not raise it. */
    int getSustainedMillis() {
        return sustainedMillis;
    }

    /** Returns the highest mean, or delay of two windows in a row, of the last 4 to 8 s. It rises early, so the peers know of a shared fault before their own is sustained. */
    int getRecentMillis() {
        return (int) -negatedMeans.getValue();
    }
}
