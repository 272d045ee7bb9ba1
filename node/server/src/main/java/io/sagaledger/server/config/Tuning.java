package io.sagaledger.server.config;

import org.jspecify.annotations.Nullable;

/**
 * The performance settings of a node. They may differ between nodes and between starts.
 *
 * @param batchIntervalNanos the least time between two cycles of a shard worker; the consensus thread uses half
 * @param entryIntervalNanos the least time between two log entries of a shard
 * @param auditIntervalNanos the time between two background audits of the cluster
 * @param localHistoryMillis replaces the replicated {@code local_history_hours}, unless it is null
 */
public record Tuning(
        int apiThreadCount,
        long batchIntervalNanos,
        long entryIntervalNanos,
        long checkpointLogBytes,
        long maxInFlightSagas,
        long auditIntervalNanos,
        @Nullable Long localHistoryMillis) {
    private static final int SHARD_WRITES_PER_BATCH_INTERVAL = 4;

    /** Up to this cluster size a node has so few peers that pacing its writes only adds latency. */
    private static final int MAX_UNPACED_NODES = 15;

    /** Returns the least average time between two socket writes that carry the frames of shard workers. */
    public long getShardWriteIntervalNanos(int nodeCount) {
        return nodeCount <= MAX_UNPACED_NODES ? 0 : batchIntervalNanos / SHARD_WRITES_PER_BATCH_INTERVAL;
    }
}
