package io.sagaledger.storage.archive;

/**
 * Two counters since the start of a node, and two gauges over its replicas.
 *
 * @param lagMillis the age of the oldest sealed segment that is not archived
 * @param archivedBytes the history that the archive has, without its indexes
 */
public record ArchiveMetrics(long uploadedBytes, long failureCount, long lagMillis, long archivedBytes) {}
