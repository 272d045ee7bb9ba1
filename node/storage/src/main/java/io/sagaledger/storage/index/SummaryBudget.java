package io.sagaledger.storage.index;

import java.util.concurrent.atomic.AtomicLong;

/** The limit on the heap that the run summaries of all shards of a node occupy. Thread-safe. */
public final class SummaryBudget {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public SummaryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    boolean tryReserve(long bytes) {
        return usedBytes.getAndUpdate(used -> used + bytes <= limitBytes ? used + bytes : used) + bytes <= limitBytes;
    }

    void releaseBytes(long bytes) {
        usedBytes.addAndGet(-bytes);
    }
}
