package io.sagaledger.storage.task;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Slows a node's background writes while the WAL's syncs take longer than usual. Commits wait only for the WAL, so a disk that is
 * slow for some seconds can serve it first, while history waits in memory. Thread-safe.
 */
public final class BackgroundWritePacer {
    private static final long TOLERATED_DELAY_NANOS = Duration.ofMillis(2).toNanos();

    /** Limits the effect of a single slow sync, such as one that spans a pause of the process. */
    private static final long MAX_ERROR_NANOS = Duration.ofMillis(200).toNanos();

    private static final long BASELINE_PERIOD_NANOS = Duration.ofMinutes(1).toNanos();
    private static final long SUSPENSION_NANOS = Duration.ofMillis(300).toNanos();

    /** On a disk whose latency always varies, pacing would otherwise never end, and index merges would fall behind. */
    private static final long MAX_PACING_NANOS = Duration.ofSeconds(30).toNanos();

    /** 6 MB/s. */
    private static final double MAX_NANOS_PER_BYTE = 160;

    /** The change of {@code nanosPerByte} per sync and nanosecond of error. */
    private static final double GAIN = 0.2e-6;

    private final LongSupplier monotonicNanos;
    private long periodStartNanos;
    private long fastestSyncNanos = Long.MAX_VALUE;
    private long previousFastestSyncNanos = Long.MAX_VALUE;
    private double nanosPerByte;
    private long pacingStartNanos;
    private long nextWriteNanos = Long.MIN_VALUE;
    private volatile long suspendedUntilNanos = Long.MIN_VALUE;

    public BackgroundWritePacer(LongSupplier monotonicNanos) {
        this.monotonicNanos = monotonicNanos;
        periodStartNanos = monotonicNanos.getAsLong();
    }

    public synchronized void recordWalSync(long elapsedNanos) {
        long nowNanos = monotonicNanos.getAsLong();
        if (nowNanos - periodStartNanos > BASELINE_PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            previousFastestSyncNanos = fastestSyncNanos;
            fastestSyncNanos = Long.MAX_VALUE;
        }
        fastestSyncNanos = Math.min(fastestSyncNanos, elapsedNanos);
        long targetNanos = 2 * Math.min(fastestSyncNanos, previousFastestSyncNanos) + TOLERATED_DELAY_NANOS;
        if (nanosPerByte == 0) {
            pacingStartNanos = nowNanos;
        }
        nanosPerByte = Math.clamp(
                nanosPerByte + GAIN * Math.min(elapsedNanos - targetNanos, MAX_ERROR_NANOS), 0, MAX_NANOS_PER_BYTE);
    }

    /** Lets writes run unpaced for {@link #SUSPENSION_NANOS}, because a buffer is filling or a replica waits for them. */
    public void suspendPacing() {
        suspendedUntilNanos = monotonicNanos.getAsLong() + SUSPENSION_NANOS;
    }

    /** Blocks until a background write of {@code byteCount} bytes may start. */
    public void awaitWrite(int byteCount) {
        LockSupport.parkNanos(reserveWrite(byteCount));
    }

    /** Returns how long the write has to wait. */
    synchronized long reserveWrite(int byteCount) {
        long nowNanos = monotonicNanos.getAsLong();
        boolean suspended = nowNanos < suspendedUntilNanos || nowNanos - pacingStartNanos > MAX_PACING_NANOS;
        long startNanos = suspended ? nowNanos : Math.max(nowNanos, nextWriteNanos);
        nextWriteNanos = startNanos + (long) (byteCount * nanosPerByte);
        return startNanos - nowNanos;
    }
}
