package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.archive.EncryptedObjectStore;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.server.backup.continuous.ArchivedCut;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** An archive in a directory, with the default encryption. It can be made unavailable. */
final class TestArchive {

    private static final long POLL_INTERVAL_MILLIS = 100;

    private final Path link;
    private final Path objectDirectory;
    private final Path keyFile;

    /** Configures {@code cluster}, which has not started, for an archive below {@code directory}. */
    TestArchive(Path directory, LocalCluster cluster) throws IOException {
        objectDirectory = Files.createDirectory(directory.resolve("objects"));
        link = Files.createSymbolicLink(directory.resolve("archive"), objectDirectory);
        keyFile = Files.copy(cluster.getDirectory().resolve("archive.key"), directory.resolve("saved.key"));
        Files.writeString(cluster.getConfigFile(), "backup_interval_s: 1\n", StandardOpenOption.APPEND);
    }

    String getUrl() {
        return "file://" + link;
    }

    Path getObjectDirectory() {
        return objectDirectory;
    }

    Path getKeyFile() {
        return keyFile;
    }

    String readKeys() throws IOException {
        return Files.readString(keyFile);
    }

    String getKeyOption() {
        return "--key-file=" + keyFile;
    }

    List<String> getRestoreOptions(String... others) {
        return Stream.concat(Stream.of("--archive=" + getUrl(), getKeyOption()), Stream.of(others))
                .toList();
    }

    void enableArchiving(ApiCaller operator) throws Exception {
        operator.getResult("PUT /v1/retention", null, "{'archive_url':'%s'}".formatted(getUrl()));
    }

    /** While it is unavailable, the URL names a regular file. */
    void setAvailable(boolean available) throws IOException {
        Path replacement =
                Files.createSymbolicLink(link.resolveSibling("next-archive"), available ? objectDirectory : keyFile);
        Files.move(replacement, link, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Waits until the archive can restore every write acknowledged so far. */
    void waitForCut() throws Exception {
        Instant now = Instant.now();
        while (true) {
            try {
                if (readCutTime(null).isAfter(now)) {
                    return;
                }
            } catch (IOException error) {
                assertThat(error).hasMessageFindingMatch("has no (backup|cut)");
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    Instant readCutTime(Instant maxTime) throws IOException {
        try (ObjectStore store = EncryptedObjectStore.open(getUrl(), keyFile)) {
            return ArchivedCut.findCut(store, null, maxTime).readTime();
        }
    }

    List<String> listKeys() throws IOException {
        try (ObjectStore store = ObjectStore.open(getUrl())) {
            return store.listObjects("").stream()
                    .map(ObjectStore.ObjectSummary::key)
                    .toList();
        }
    }
}
