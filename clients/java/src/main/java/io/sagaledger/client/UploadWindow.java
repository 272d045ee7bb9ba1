package io.sagaledger.client;

/**
 * Limits the bytes of the batches that have no response head yet. A node is silent until it has the whole body, so an upload that
 * outlasts the idle timeout would be repeated, and the repetitions would fill a slow uplink. Not thread-safe.
 */
final class UploadWindow {
    /** The size converges to what the uplink carries in this time, which is well below the idle timeout of {@link Failover}. */
    private static final double TARGET_DURATION_NANOS = 450e6;

    private static final long MIN_BYTES = 64 << 10;
    private static final long INITIAL_BYTES = 256 << 10;
    private static final long MAX_BYTES = 64 << 20;

    private long sizeBytes = INITIAL_BYTES;
    private long usedBytes;

    /** Returns 0 rather than a small part of the window, which would fragment all later batches. */
    long getAvailableBytes() {
        long freeBytes = sizeBytes - usedBytes;
        return freeBytes < sizeBytes / 4 ? 0 : freeBytes;
    }

    /** Returns whether half of the window is now in use. Otherwise a quick upload does not show that a larger one would be quick. */
    boolean acquireBytes(long byteCount) {
        usedBytes += byteCount;
        return usedBytes >= sizeBytes / 2;
    }

    void releaseBytes(long byteCount) {
        usedBytes -= byteCount;
    }

    /** The uploads of one whole window change its size by a factor of at most two. */
    void recordDuration(long byteCount, long durationNanos, boolean mayGrow) {
        double growth = Math.max(-0.5, 1 - durationNanos / TARGET_DURATION_NANOS);
        if (growth < 0 || mayGrow) {
            sizeBytes = Math.clamp(sizeBytes + (long) (growth * byteCount), MIN_BYTES, MAX_BYTES);
        }
    }
}
