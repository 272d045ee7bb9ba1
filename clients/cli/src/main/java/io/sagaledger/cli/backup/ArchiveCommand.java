package io.sagaledger.cli.backup;

import io.sagaledger.archive.ObjectStoreCache;
import io.sagaledger.server.backup.continuous.ArchiveReencryption;
import io.sagaledger.server.backup.continuous.ArchivedCut;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code archive} commands, which need no running cluster. */
@Command(name = "archive", description = "Inspect an archive's backup, and change its encryption key.")
public final class ArchiveCommand {

    @Command(name = "status", description = "Show which cut 'restore --archive' would restore.")
    void printStatus(
            @Option(
                            names = "--archive",
                            required = true,
                            paramLabel = "URL",
                            description = "The archive_url of the cluster.")
                    String url,
            @Option(names = "--key-file", paramLabel = "FILE", description = "The cluster's archive.key.") @Nullable
                    Path keyFile,
            @Mixin CutSelection selection)
            throws IOException {
        try (var stores = new ObjectStoreCache(keyFile)) {
            ArchivedCut cut = selection.findCut(stores.getStore(url));
            cut.checkObjectsExist(stores::getStore, url);
            cut.verifyLogs();
            System.out.printf(
                    "Cluster %s, with %d shards, can be restored with every write acknowledged before %s.%n",
                    cut.getClusterId(), cut.getShardCount(), cut.readTime());
        }
    }

    @Command(
            name = "reencrypt",
            description =
                    "Rewrite the objects that do not have the first key of the key file. It can be interrupted and repeated.")
    void reencryptObjects(
            @Option(
                            names = "--archive",
                            required = true,
                            paramLabel = "URL",
                            description = "The archive_url of the cluster.")
                    String url,
            @Option(
                            names = "--key-file",
                            required = true,
                            paramLabel = "FILE",
                            description = "The key file that every node has.")
                    Path keyFile)
            throws IOException {
        new ArchiveReencryption(url, keyFile).reencryptObjects(System.out::println);
    }
}
