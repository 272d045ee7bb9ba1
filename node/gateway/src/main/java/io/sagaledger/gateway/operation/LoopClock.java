package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.http.FlushQueue;

/** {@link System#nanoTime}, which a few consecutive operations of one iteration of an event loop share. */
final class LoopClock {
    private static final int USES_PER_READING = 32;

    private final FlushQueue.Flush expiry;
    private long nanos;
    private int remainingUseCount;

    LoopClock(FlushQueue flushQueue) {
        expiry = flushQueue.createFlush(() -> remainingUseCount = 0);
    }

    long getNanos() {
        if (remainingUseCount == 0) {
            nanos = System.nanoTime();
            remainingUseCount = USES_PER_READING;
            expiry.scheduleFlush();
        }
        remainingUseCount--;
        return nanos;
    }
}
