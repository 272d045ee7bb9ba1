package io.sagaledger.cli.backup;

import java.util.concurrent.TimeUnit;

/** Spaces out the downloads of all threads. Idle time earns no burst. */
final class RateLimiter {
    private final long bytesPerSecond;
    private long nextStartNanos = System.nanoTime();

    RateLimiter(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    void acquireBytes(int byteCount) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(reserveInterval(TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond));
    }

    /** Returns the nanoseconds until the reserved interval starts. */
    private synchronized long reserveInterval(long durationNanos) {
        long nowNanos = System.nanoTime();
        long delayNanos = Math.max(0, nextStartNanos - nowNanos);
        nextStartNanos = nowNanos + delayNanos + durationNanos;
        return delayNanos;
    }
}
