package io.sagaledger.cli.backup;

import io.sagaledger.cli.node.NewClusterOptions;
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

    @Mixin
    private NewClusterOptions cluster = new NewClusterOptions();

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        ClusterRestorer restorer =
                new ClusterRestorer(backupDirectory, Instant.ofEpochMilli(System.currentTimeMillis()));
        BackupManifest manifest = restorer.getManifest();
        System.out.printf(
                "Verified the backup of cluster %s from %s. Epochs continue above %d.%n",
                manifest.clusterId(), manifest.startedAt(), restorer.getEpoch());
        if (manifest.configuration() == null) {
            System.out.printf(
                    "This backup does not record the configuration, so history is kept for ever and keys for %d hours.%n"
                            + "Set the old periods with PUT /v1/retention, and copy limits and tuning from the old configuration file.%n",
                    restorer.getRetention().keyHours());
        }
        restorer.getCarriedSettings()
                .formatHostSettings()
                .forEach(line -> System.out.println("Not applied, because it describes the source's hosts: " + line));
        cluster.createCluster(manifest.shardCount(), restorer);
        return 0;
    }
}
