package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.archive.EncryptedObjectStore;
import io.sagaledger.archive.KeyRing;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.server.backup.continuous.ArchiveReencryption;
import io.sagaledger.server.backup.continuous.ArchivedCut;
import io.sagaledger.server.config.ClusterInitializer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A running cluster makes its newest cut independent of log objects that have become unreadable. */
class BackupRepairTest {
    @TempDir
    private Path directory;

    private InProcessCluster cluster;
    private Path archive;
    private Path keyFile;

    @BeforeEach
    @Timeout(120)
    void startBackup() throws Exception {
        Path clusterDirectory = Files.createDirectory(directory.resolve("cluster"));
        archive = Files.createDirectory(directory.resolve("archive"));
        cluster = new InProcessCluster(clusterDirectory);
        Files.writeString(
                clusterDirectory.resolve(ClusterInitializer.CONFIG_FILE),
                "backup_interval_s: 1\n",
                StandardOpenOption.APPEND);
        keyFile = cluster.getConfig(0).archive().keyFile();
        cluster.startAllNodes();
        cluster.callApi(0, "PUT", "/v1/retention", "{'archive_url':'%s'}".formatted(archive.toUri()));
        waitForRestorableCut();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    /**
     * The scrub starts a minute after the uploader. No log object of the shard is readable, so a monitored read would count as the node's
     * failure, and each of the five nodes would lose the role before it has uploaded a base.
     */
    @Test
    @Timeout(200)
    void uploadsABaseIfNoLogObjectOfAShardIsReadable() throws Exception {
        List<String> baseKeys = listKeysOfFirstShard("bases");

        cluster.waitUntil(() -> {
            List<String> logKeys = listKeysOfFirstShard("logs");
            if (!baseKeys.containsAll(listKeysOfFirstShard("bases"))) {
                return true;
            }
            for (String key : logKeys) {
                eraseKeyIdAndSalt(archive.resolve(key));
            }
            return false;
        });

        assertThat(listKeysOfFirstShard("bases")).hasSizeGreaterThan(baseKeys.size());
    }

    @Test
    @Timeout(120)
    void needsNoLogObjectThatPrecedesTheRemovalOfAKey() throws Exception {
        Map<Path, byte[]> lateUploads = new HashMap<>();
        for (String key : listKeysOfFirstShard("logs")) {
            lateUploads.put(archive.resolve(key), Files.readAllBytes(archive.resolve(key)));
        }
        String oldKey = Files.readString(keyFile);
        String newKey = KeyRing.generateKeyLine();
        replaceKeyFiles(oldKey + newKey);
        replaceKeyFiles(newKey + oldKey);
        waitForRestorableCut();
        new ArchiveReencryption(archive.toUri().toString(), keyFile).reencryptObjects(_ -> {});
        List<String> baseKeys = listKeysOfFirstShard("bases");

        replaceKeyFiles(newKey);
        // The scrub would cause a base too, so the objects are intact until then.
        cluster.waitUntil(() -> !baseKeys.containsAll(listKeysOfFirstShard("bases")));
        waitForRestorableCut();
        for (Map.Entry<Path, byte[]> upload : lateUploads.entrySet()) {
            Files.write(upload.getKey(), upload.getValue());
        }

        try (ObjectStore store = openArchive()) {
            assertThat(ArchivedCut.findCut(store, null, null)
                            .writeBackup(Files.createDirectory(directory.resolve("backup")), _ -> {}))
                    .isNotEmpty();
        }
    }

    private void waitForRestorableCut() throws Exception {
        Instant minTime = Instant.now().plusSeconds(2);
        cluster.waitUntil(() -> {
            try (ObjectStore store = openArchive()) {
                return ArchivedCut.findCut(store, null, null).readTime().isAfter(minTime);
            } catch (IOException error) {
                assertThat(error).hasMessageFindingMatch("has no (backup|cut)");
                return false;
            }
        });
    }

    private ObjectStore openArchive() throws IOException {
        return EncryptedObjectStore.open(archive.toUri().toString(), keyFile);
    }

    private List<String> listKeysOfFirstShard(String kind) throws IOException {
        String prefix = "backup/%s/%s/shard-0/"
                .formatted(kind, cluster.getConfig(0).cluster().id());
        try (ObjectStore store = openArchive()) {
            return store.listObjects(prefix).stream()
                    .map(ObjectStore.ObjectSummary::key)
                    .toList();
        }
    }

    private void replaceKeyFiles(String content) throws IOException {
        for (int node = 0; node < NodeIds.SITE_COUNT; node++) {
            Files.move(
                    Files.writeString(directory.resolve("next.key"), content),
                    cluster.getConfig(node).archive().keyFile(),
                    StandardCopyOption.ATOMIC_MOVE);
        }
    }

    /** Like an I/O error, the result does not show a reader whether the fault is the object's or its own. */
    private static void eraseKeyIdAndSalt(Path object) throws IOException {
        byte[] content = Files.readAllBytes(object);
        Arrays.fill(content, 8, 24, (byte) 0);
        Files.write(object, content, StandardOpenOption.WRITE);
    }
}
