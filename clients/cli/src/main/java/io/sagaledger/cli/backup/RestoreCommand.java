package io.sagaledger.cli.backup;

import io.sagaledger.cli.node.NewClusterOptions;
import io.sagaledger.model.Retention;
import io.sagaledger.server.backup.BackupManifest;
import io.sagaledger.server.backup.ClusterRestorer;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code restore} command. */
@Command(
        name = "restore",
        description = "Create a new cluster from a backup.",
        showDefaultValues = true,
        sortOptions = false)
public final class RestoreCommand implements Callable<Integer> {
    @Option(names = "--backup", required = true, paramLabel = "DIRECTORY", description = "The output of 'backup'.")
    private Path backupDirectory;

    @Option(names = "--trust-clock", description = "Accept a backup whose time is ahead of this host's clock.")
    private boolean trustsClock;

    @Mixin
    private NewClusterOptions cluster = new NewClusterOptions();

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        ClusterRestorer restorer =
                new ClusterRestorer(backupDirectory, Instant.ofEpochMilli(System.currentTimeMillis()), trustsClock);
        BackupManifest manifest = restorer.getManifest();
        System.out.printf(
                "Verified the backup of cluster %s from %s. Epochs continue above %d.%n",
                manifest.clusterId(), manifest.startedAt(), restorer.getEpoch());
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
        return 0;
    }
}
