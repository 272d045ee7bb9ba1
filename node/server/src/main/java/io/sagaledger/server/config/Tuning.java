package io.sagaledger.server.config;

import org.jspecify.annotations.Nullable;

/**
 * The performance settings of a node. They may differ between nodes and between starts.
 *
 * @param batchIntervalNanos the least time between two cycles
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
        @Nullable Long localHistoryMillis) {}
