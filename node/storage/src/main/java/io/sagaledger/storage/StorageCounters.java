package io.sagaledger.storage;

import java.util.concurrent.atomic.AtomicLong;

/** The values behind {@link StorageMetrics} that background tasks update. */
public record StorageCounters(
        AtomicLong walSyncCount,
        AtomicLong walSyncNanos,
        AtomicLong walWrittenBytes,
        AtomicLong walDiskBytes,
        AtomicLong checkpointCount,
        AtomicLong installedSnapshotCount,
        AtomicLong repairedRangeCount) {
    StorageCounters() {
        this(
                new AtomicLong(),
                new AtomicLong(),
                new AtomicLong(),
                new AtomicLong(),
                new AtomicLong(),
                new AtomicLong(),
                new AtomicLong());
    }
}
