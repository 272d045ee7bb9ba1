package io.sagaledger.consensus;

/** Measures how long the committed entries of one replica wait until they are applied, for one entry at a time. */
final class ApplyTimer {
    private static final long NO_INDEX = -1;

    private final NodeTime time;
    private long timedIndex = NO_INDEX;
    private long startNanos;
    private long latestNanos;
    private long peakNanos;

    ApplyTimer(NodeTime time) {
        this.time = time;
    }

    void recordProgress(long appliedIndex, long commitIndex) {
        if (timedIndex != NO_INDEX && appliedIndex >= timedIndex) {
            timedIndex = NO_INDEX;
            latestNanos = time.getNanos() - startNanos;
            peakNanos = Math.max(peakNanos, latestNanos);
        }
        if (appliedIndex >= commitIndex) {
            latestNanos = 0;
        } else if (timedIndex == NO_INDEX) {
            timedIndex = commitIndex;
            startNanos = time.getNanos();
        }
    }

    /** Returns the longest wait since the previous call. While a backlog lasts, its latest wait counts until the next is known. */
    long takePeakNanos() {
        long resultNanos = Math.max(peakNanos, timedIndex == NO_INDEX ? 0 : time.getNanos() - startNanos);
        peakNanos = latestNanos;
        return resultNanos;
    }
}
