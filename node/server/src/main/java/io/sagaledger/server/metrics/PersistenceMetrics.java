package io.sagaledger.server.metrics;

import io.prometheus.metrics.model.snapshots.Unit;
import io.sagaledger.server.backup.continuous.ContinuousBackup;
import io.sagaledger.storage.StorageMetrics;
import io.sagaledger.storage.archive.ArchiveMetrics;
import java.io.File;
import java.util.function.Supplier;

/** The metrics of the data directory, the archive and the continuous backup. */
public final class PersistenceMetrics {
    private PersistenceMetrics() {}

    public static void registerStorage(MetricRegistry registry, Supplier<StorageMetrics> storage) {
        registry.addCounter("wal_syncs", "WAL syncs", () -> storage.get().walSyncCount());
        registry.addCounter(
                "wal_sync_seconds",
                "Time spent in WAL syncs",
                () -> Unit.nanosToSeconds(storage.get().walSyncNanos()));
        registry.addCounter(
                "wal_written_bytes",
                "Bytes written to the WAL",
                () -> storage.get().walWrittenBytes());
        registry.addCounter(
                "checkpoints", "Checkpoints written", () -> storage.get().checkpointCount());
        registry.addCounter(
                "installed_snapshots",
                "Snapshots copied from peers",
                () -> storage.get().installedSnapshotCount());
        registry.addCounter(
                "repaired_ranges",
                "Damaged history ranges repaired from peers",
                () -> storage.get().repairedRangeCount());
        registry.addGauge(
                "wal_disk_bytes", "Size of the WAL", () -> storage.get().walDiskBytes());
        registry.addGauge(
                "history_bytes",
                "Size of the retained history",
                () -> storage.get().historyBytes());
        registry.addGauge(
                "retained_keys",
                "Idempotency keys in the index",
                () -> storage.get().retainedKeyCount());
        registry.addGauge(
                "index_memory_bytes",
                "Memory of the key index",
                () -> storage.get().indexMemoryBytes());
    }

    public static void registerVolume(MetricRegistry registry, File dataDirectory) {
        registry.addGauge("volume_bytes", "Size of the data directory's file system", dataDirectory::getTotalSpace);
        registry.addGauge(
                "volume_free_bytes", "Space that the node can still use there", dataDirectory::getUsableSpace);
    }

    public static void registerArchive(MetricRegistry registry, Supplier<ArchiveMetrics> archive) {
        registry.addGauge(
                "archive_lag_seconds",
                "Age of the oldest sealed history segment that is not archived",
                () -> Unit.millisToSeconds(archive.get().lagMillis()));
        registry.addGauge(
                "archived_history_bytes",
                "History of the local replicas that the archive holds",
                () -> archive.get().archivedBytes());
        registry.addCounter(
                "archive_uploaded_bytes",
                "Bytes of history and key indexes uploaded and verified",
                () -> archive.get().uploadedBytes());
        registry.addCounter(
                "archive_scrubbed_bytes",
                "Bytes of archived history that the scrub has verified",
                () -> archive.get().scrubbedBytes());
        registry.addGauge(
                "archive_lost_objects",
                "Objects of archived history that are missing or damaged",
                () -> archive.get().lostObjectCount());
        registry.addCounter(
                "archive_failures",
                "Failed uploads, checks, deletions and reads of archived history",
                () -> archive.get().failureCount());
    }

    public static void registerBackup(MetricRegistry registry, ContinuousBackup backup) {
        registry.addGauge(
                "backup_age_seconds",
                "Age of the newest restorable cut of the uploaded shard that is furthest behind",
                backup::getAgeSeconds);
        registry.addCounter(
                "backup_uploaded_bytes", "Bytes of logs and bases that this node uploaded", backup::getUploadedBytes);
        registry.addCounter(
                "backup_scrubbed_bytes",
                "Bytes of logs and bases that the scrub has verified",
                backup::getScrubbedBytes);
        registry.addGauge(
                "backup_lost_objects", "Bases and log objects that are missing or damaged", backup::getLostObjectCount);
        registry.addCounter(
                "backup_failures", "Failed attempts to upload, scrub or prune a backup", backup::getFailureCount);
    }
}
