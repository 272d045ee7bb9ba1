package io.sagaledger.storage.archive;

/**
 * Three counters since the start of a node, and three gauges over its replicas.
 *
 * @param lagMillis the age of the oldest sealed segment that is not archived
 * @param archivedBytes the history that the archive has, without its indexes
 * @param lostObjectCount the objects that the scrub found missing or damaged, and that still are
 */
public record ArchiveMetrics(
        long uploadedBytes,
        long scrubbedBytes,
        long failureCount,
        long lagMillis,
        long archivedBytes,
        int lostObjectCount) {}
