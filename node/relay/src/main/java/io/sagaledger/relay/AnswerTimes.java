package io.sagaledger.relay;

import java.util.Arrays;

/** The durations of an endpoint's latest answered posts. */
final class AnswerTimes {
    /** The second largest of this many estimates the 95th percentile. */
    private static final int SAMPLE_COUNT = 32;

    private final int[] durationsMillis = new int[SAMPLE_COUNT];
    private int nextIndex;
    private long percentileNanos;
    private boolean hasSample;

    void recordDuration(long durationNanos) {
        int durationMillis = (int) (durationNanos / 1_000_000);
        if (!hasSample) {
            // Otherwise a slow endpoint would get every line twice until its second answer.
            hasSample = true;
            Arrays.fill(durationsMillis, 0, 2, durationMillis);
            nextIndex = 1;
        }
        durationsMillis[nextIndex] = durationMillis;
        nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
        int largest = 0;
        int secondLargest = 0;
        for (int duration : durationsMillis) {
            secondLargest = Math.max(secondLargest, Math.min(largest, duration));
            largest = Math.max(largest, duration);
        }
        percentileNanos = secondLargest * 1_000_000L;
    }

    /** Returns the estimated 95th percentile, or 0 before the first answer. */
    long getPercentileNanos() {
        return percentileNanos;
    }
}
