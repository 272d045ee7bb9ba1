package io.sagaledger.consensus;

/** The delay that a node's threads have reached in every window of the last seconds. Threads that run in short bursts have no delay in between. */
final class RecurringDelay {
    /** A longer pause counts as a failure. */
    private static final long WINDOW_NANOS = Timeouts.FAILURE_NANOS;

    /** Covers at least four windows, so that a few pauses for garbage collection do not count. */
    private static final long INTERVAL_NANOS = 3 * WINDOW_NANOS;

    /** The cycles of a busy node cause shorter delays. */
    private static final int MIN_DELAY_MILLIS = 100;

    private final NodeTime time;
    private final RecentMinimum peaks;
    private long windowStartNanos;
    private int peakMillis;
    private int previousPeakMillis;
    private boolean suspected;

    RecurringDelay(NodeTime time) {
        this.time = time;
        peaks = new RecentMinimum(time, INTERVAL_NANOS);
    }

    void recordDelay(long delayMillis) {
        peakMillis = Math.clamp(delayMillis, peakMillis, Integer.MAX_VALUE);
        if (time.hasElapsed(windowStartNanos, WINDOW_NANOS)) {
            peaks.recordSample(peakMillis);
            suspected = Math.min(peakMillis, previousPeakMillis) >= MIN_DELAY_MILLIS;
            previousPeakMillis = peakMillis;
            windowStartNanos = time.getNanos();
            peakMillis = 0;
        }
    }

    /** Returns at least {@link #MIN_DELAY_MILLIS} after two windows, so that the peers know of a shared delay before their own is confirmed. */
    int getMillis() {
        return suspected ? Math.max(MIN_DELAY_MILLIS, (int) peaks.getValue()) : 0;
    }
}
