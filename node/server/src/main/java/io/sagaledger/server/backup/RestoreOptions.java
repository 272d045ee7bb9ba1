package io.sagaledger.server.backup;

import io.sagaledger.storage.history.ArchiveCatalog;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a restored cluster differs from its backup.
 *
 * @param trustsClock also accepts a backup that was taken while all clocks were ahead of this host's
 * @param rehearsal keeps the cluster from calling the banks and from writing to the archive, because the source may still run
 * @param allowsDeletedKeys also accepts a backup with unexpired keys whose archived history the source has deleted since
 * @param archiveUrl the present location of the archive, or null for the one in the backup
 * @param keyFile the archive's keys, which each node gets, or null
 * @param baseCatalogs for a cut of the continuous backup, the catalog of each shard's base; empty for a full backup
 */
public record RestoreOptions(
        boolean trustsClock,
        boolean rehearsal,
        boolean allowsDeletedKeys,
        @Nullable String archiveUrl,
        @Nullable Path keyFile,
        List<ArchiveCatalog> baseCatalogs) {
    public static final RestoreOptions DEFAULT = new RestoreOptions(false, false, false, null, null, List.of());

    boolean isFullBackup() {
        return baseCatalogs.isEmpty();
    }
}
