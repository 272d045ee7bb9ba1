package io.sagaledger.consensus;

import java.util.function.LongUnaryOperator;

/** The heap that the logs of all of a node's groups take, and its limit. The consensus thread updates it, and any thread reads it. */
public final class LogMemory {
    private final LongUnaryOperator maxBytes;
    private volatile long usedBytes;
    private volatile long limitBytes = Long.MAX_VALUE;

    /** {@code maxBytes} receives the usage and returns the present limit. It must not block. */
    public LogMemory(LongUnaryOperator maxBytes) {
        this.maxBytes = maxBytes;
    }

    public void recordUsage(long newUsedBytes) {
        usedBytes = newUsedBytes;
        limitBytes = maxBytes.applyAsLong(newUsedBytes);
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
