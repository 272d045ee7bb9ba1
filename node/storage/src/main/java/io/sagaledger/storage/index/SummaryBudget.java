package io.sagaledger.storage.index;

import java.util.concurrent.atomic.AtomicLong;

/** The limit on the heap that the run summaries and the waiting key tables of all shards of a node occupy. Thread-safe. */
public final class SummaryBudget {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong tableBytes = new AtomicLong();

    public SummaryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public long getSummaryBytes() {
        return usedBytes.get() - tableBytes.get();
    }

    public long getTableBytes() {
        return tableBytes.get();
    }

    /** Returns whether tables should not wait, because a summary saves more work per byte. */
    boolean isScarce() {
        return usedBytes.get() > limitBytes / 2;
    }

    boolean tryReserveTable(long bytes) {
        boolean reserved = usedBytes.get() + bytes <= limitBytes / 2 && tryReserve(bytes);
        tableBytes.addAndGet(reserved ? bytes : 0);
        return reserved;
    }

    void releaseTables(long bytes) {
        tableBytes.addAndGet(-bytes);
        releaseBytes(bytes);
    }

    boolean tryReserve(long bytes) {
        return usedBytes.getAndUpdate(used -> used + bytes <= limitBytes ? used + bytes : used) + bytes <= limitBytes;
    }

    void releaseBytes(long bytes) {
        usedBytes.addAndGet(-bytes);
    }
}
