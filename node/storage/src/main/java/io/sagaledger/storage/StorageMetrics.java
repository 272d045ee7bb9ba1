package io.sagaledger.storage;

/**
 * Counters since the start of a node, followed by gauges from {@code walDiskBytes} on. {@code historyBytes} is as of the latest checkpoints.
 */
public record StorageMetrics(
        long walSyncCount,
        long walSyncNanos,
        long walWrittenBytes,
        long checkpointCount,
        long installedSnapshotCount,
        long repairedRangeCount,
        long walDiskBytes,
        long historyBytes,
        long retainedKeyCount,
        long indexMemoryBytes,
        long waitingKeyBytes) {}
