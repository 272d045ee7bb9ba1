package io.sagaledger.cli.backup;

import io.sagaledger.archive.EncryptedObjectStore;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.server.backup.BackupManifest;
import io.sagaledger.server.backup.continuous.ArchivedCut;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options by which {@code restore} and {@code dev restore} select a backup. */
public final class RestoreSource {
    @Option(names = "--backup", paramLabel = "DIRECTORY", description = "The output of 'backup'.")
    private @Nullable Path backupDirectory;

    @Option(
            names = "--archive",
            paramLabel = "URL",
            description =
                    "The archive_url of the cluster. With --backup: the archive that now has its archived history.")
    private @Nullable String archiveUrl;

    @Mixin
    private CutSelection selection = new CutSelection();

    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            description = "The source cluster's archive.key. Each new node gets a copy.")
    private @Nullable Path keyFile;

    @Option(
            names = "--allow-deleted-keys",
            description =
                    "Restore although history_days has since deleted archived history with unexpired keys. Their retries pay again.")
    private boolean allowsDeletedKeys;

    boolean allowsDeletedKeys() {
        return allowsDeletedKeys;
    }

    /** Returns null if the source is an archive. */
    @Nullable
    Path findBackupDirectory() {
        if (backupDirectory == null && archiveUrl == null) {
            throw new IllegalArgumentException("--backup or --archive is required");
        }
        if (backupDirectory != null && !selection.formatArguments().isEmpty()) {
            throw new IllegalArgumentException("--time and --source-cluster do not apply to --backup");
        }
        return backupDirectory;
    }

    @Nullable
    String getArchiveUrl() {
        return archiveUrl;
    }

    @Nullable
    Path getKeyFile() {
        return keyFile;
    }

    ObjectStore openArchive() throws IOException {
        return EncryptedObjectStore.open(Objects.requireNonNull(archiveUrl), keyFile);
    }

    ArchivedCut findCut(ObjectStore archive) throws IOException {
        return selection.findCut(archive);
    }

    public int readShardCount() throws IOException {
        Path directory = findBackupDirectory();
        if (directory != null) {
            return BackupManifest.readFrom(directory).shardCount();
        }
        try (ObjectStore archive = openArchive()) {
            return findCut(archive).getShardCount();
        }
    }

    /** Returns these options for a process with another working directory. */
    public List<String> formatArguments() {
        return Stream.of(
                        Stream.ofNullable(backupDirectory).map(path -> "--backup=" + path.toAbsolutePath()),
                        Stream.ofNullable(archiveUrl).map(url -> "--archive=" + url),
                        selection.formatArguments().stream(),
                        Stream.of("--allow-deleted-keys").filter(_ -> allowsDeletedKeys),
                        Stream.ofNullable(keyFile).map(path -> "--key-file=" + path.toAbsolutePath()))
                .flatMap(Function.identity())
                .toList();
    }
}
