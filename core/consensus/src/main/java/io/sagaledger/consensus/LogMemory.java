package io.sagaledger.consensus;

import java.util.function.LongSupplier;

/** The heap that the logs of all of a node's groups take, and its limit. The consensus thread updates it, and any thread reads it. */
public final class LogMemory {
    private final LongSupplier maxBytes;
    private volatile long usedBytes;
    private volatile long limitBytes = Long.MAX_VALUE;

    /** {@code maxBytes} may change at any time, and must not block. */
    public LogMemory(LongSupplier maxBytes) {
        this.maxBytes = maxBytes;
    }

    public void recordUsage(long newUsedBytes) {
        usedBytes = newUsedBytes;
        limitBytes = maxBytes.getAsLong();
    }

    public boolean isFull() {
        return usedBytes > limitBytes;
    }

    /** Returns whether new work should wait, so that the limit is not reached. */
    public boolean isNearlyFull() {
        return usedBytes > limitBytes - limitBytes / 4;
    }

    long getLimitBytes() {
        return limitBytes;
    }

    long getFreeBytes() {
        return Math.max(0, limitBytes - usedBytes);
    }
}
