package io.sagaledger.cli.backup;

import io.sagaledger.archive.ObjectStore;
import io.sagaledger.cli.node.NewClusterOptions;
import io.sagaledger.devcluster.FileTrees;
import io.sagaledger.model.Retention;
import io.sagaledger.model.TransferId;
import io.sagaledger.server.backup.BackupManifest;
import io.sagaledger.server.backup.ClusterRestorer;
import io.sagaledger.server.backup.RestoreOptions;
import io.sagaledger.server.backup.continuous.ArchivedCut;
import io.sagaledger.storage.history.ArchiveCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code restore} command. */
@Command(
        name = "restore",
        description = "Create a new cluster from a backup, or from an archive at a point in time.",
        showDefaultValues = true,
        sortOptions = false)
public final class RestoreCommand implements Callable<Integer> {
    private static final int PROGRESS_LINE_COUNT = 5;

    @Mixin
    private RestoreSource source = new RestoreSource();

    @Option(
            names = "--rehearsal",
            description =
                    "The new cluster calls only approval endpoints on loopback hosts, and its nodes do not write to the old archive.")
    private boolean rehearsal;

    @Option(names = "--trust-clock", description = "Accept a backup whose time is ahead of this host's clock.")
    private boolean trustsClock;

    @Mixin
    private NewClusterOptions cluster = new NewClusterOptions();

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        Path backupDirectory = source.findBackupDirectory();
        if (backupDirectory != null) {
            restoreBackup(backupDirectory, List.of());
        } else {
            restoreArchive();
        }
        return 0;
    }

    private void restoreArchive() throws IOException, GeneralSecurityException {
        try (ObjectStore archive = source.openArchive()) {
            ArchivedCut cut = source.findCut(archive);
            // The target's volume has room for five copies, which that of the system's temporary files may lack.
            Path backupDirectory = Files.createTempDirectory(cluster.prepareDirectory(cut.getShardCount()), "replay-");
            try {
                int groupCount = cut.getShardCount() + 1;
                List<ArchiveCatalog> baseCatalogs = cut.writeBackup(backupDirectory, count -> {
                    if (count % Math.ceilDiv(groupCount, PROGRESS_LINE_COUNT) == 0 || count == groupCount) {
                        System.out.printf("Replayed %d of %d logs.%n", count, groupCount);
                    }
                });
                restoreBackup(backupDirectory, baseCatalogs);
            } finally {
                FileTrees.deleteTree(backupDirectory);
            }
        }
    }

    private void restoreBackup(Path backupDirectory, List<ArchiveCatalog> baseCatalogs)
            throws IOException, GeneralSecurityException {
        ClusterRestorer restorer = new ClusterRestorer(
                backupDirectory,
                Instant.ofEpochMilli(System.currentTimeMillis()),
                new RestoreOptions(
                        trustsClock,
                        rehearsal,
                        source.allowsDeletedKeys(),
                        source.getArchiveUrl(),
                        source.getKeyFile(),
                        baseCatalogs));
        BackupManifest manifest = restorer.getManifest();
        List<TransferId> unpaidIds = restorer.getTransfersWithoutPayee();
        System.out.printf(
                "%s backup of cluster %s from %s. Epochs continue above %d.%n",
                unpaidIds.isEmpty() ? "Verified the" : "Restoring the INCONSISTENT",
                manifest.clusterId(),
                manifest.startedAt(),
                restorer.getEpoch());
        if (!unpaidIds.isEmpty()) {
            System.err.printf(
                    "warning: the cut is inconsistent. The payees of %d completed transfers, such as id=%s, are missing or closed in it. "
                            + "Restore another cut, or resolve them as 'audit --deep' lists them in the new cluster.%n",
                    unpaidIds.size(), unpaidIds.getFirst().toApiString());
        }
        restorer.getWarnings().forEach(warning -> System.err.println("warning: " + warning));
        Retention retention = restorer.getRetention();
        System.out.printf(
                "Keys are kept for %d hours, and history is kept for %s.%n",
                retention.keyHours(),
                retention.historyHours() == Retention.FOREVER ? "ever" : retention.historyHours() + " hours");
        if (manifest.configuration() == null) {
            System.out.println(
                    "This backup does not record the configuration. Copy limits and tuning from the old configuration file. "
                            + "If the periods above differ from the old ones, set them with PUT /v1/retention.");
        }
        restorer.getCarriedSettings()
                .formatHostSettings()
                .forEach(line -> System.out.println("Not applied, because it describes the source's hosts: " + line));
        cluster.createCluster(manifest.shardCount(), restorer);
    }
}
