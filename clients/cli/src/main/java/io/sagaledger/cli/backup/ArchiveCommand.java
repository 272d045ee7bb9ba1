package io.sagaledger.cli.backup;

import io.sagaledger.archive.EncryptedObjectStore;
import io.sagaledger.archive.ObjectNotFoundException;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.server.backup.BlockingTasks;
import io.sagaledger.server.backup.continuous.ArchivedCut;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code archive} commands, which need no running cluster. */
@Command(name = "archive", description = "Inspect an archive's backup, and change its encryption key.")
public final class ArchiveCommand {
    private static final int PAGE_SIZE = 1000;
    private static final int THREAD_COUNT = 16;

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
        try (ObjectStore archive = EncryptedObjectStore.open(url, keyFile)) {
            ArchivedCut cut = selection.findCut(archive);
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
        try (var archive = new EncryptedObjectStore(ObjectStore.open(url), keyFile)) {
            long objectCount = 0;
            long rewrittenCount = 0;
            List<ObjectStore.ObjectSummary> page = archive.listObjects("", "", PAGE_SIZE);
            if (page.isEmpty()) {
                throw new IOException("--archive=%s has no objects".formatted(url));
            }
            while (!page.isEmpty()) {
                objectCount += page.size();
                rewrittenCount += reencryptPage(archive, page);
                System.out.printf("Rewrote %d of %d objects.%n", rewrittenCount, objectCount);
                page = archive.listObjects("", page.getLast().key(), PAGE_SIZE);
            }
        }
    }

    private static int reencryptPage(EncryptedObjectStore archive, List<ObjectStore.ObjectSummary> page)
            throws IOException {
        List<Boolean> results = BlockingTasks.runInParallel(page.size(), THREAD_COUNT, index -> {
            try {
                return archive.reencryptObject(page.get(index));
            } catch (ObjectNotFoundException _) {
                // It expired after the listing.
                return false;
            }
        });
        return Collections.frequency(results, true);
    }
}
