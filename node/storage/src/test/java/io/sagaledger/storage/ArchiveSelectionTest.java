package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.archive.ForwardingObjectStore;
import io.sagaledger.archive.MemoryObjectStore;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.replica.ArchiveAccess;
import io.sagaledger.storage.archive.ArchivePorts;
import io.sagaledger.storage.archive.CatalogCopy;
import io.sagaledger.storage.archive.MonitoredStore;
import io.sagaledger.storage.history.ArchiveCatalog;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Which archive a node reads, and what it records about each. The first archive has the only copy of the history. */
class ArchiveSelectionTest {
    private static final int[] MEMBERS = {0, 1, 2};

    private final ArchivingShard shard = new ArchivingShard(1);
    private ArchiveAccess access = ArchiveAccess.NONE;

    ArchiveSelectionTest() throws IOException {
        shard.runSeconds(10, 40);
        shard.runSeconds(15, 0);
        assertThat(shard.countFileBytes(0, "history-")).isZero();
    }

    @Test
    void namesTheArchiveInBetweenWithinASecondOfTheReturnWithoutAnUploader() throws IOException {
        shard.setUrl("second");
        shard.runSeconds(10, 40);
        shard.owner = -1;

        shard.setUrl(ArchivingShard.URL);
        shard.runSeconds(1, 0);

        var copy = new CatalogCopy(shard.store, TestCluster.CLUSTER_ID, TestNode.SHARD);
        ArchiveCatalog catalog = copy.readCatalog();
        assertThat(catalog.computeFormerEndPages(ArchivingShard.URL))
                .hasEntrySatisfying("second", endPage -> assertThat(endPage).isPositive());
        copy.writeCatalog(ArchiveCatalog.EMPTY.incrementVersion());
        assertThat(copy.readCatalog())
                .as("after the write of a lagging replica")
                .isEqualTo(catalog);
    }

    @Test
    void readsACopyBeforeARetiredArchiveThatHasNotAnswered() throws IOException {
        shard.setUrl("second");
        shard.runSeconds(3, 0);
        for (String key : shard.listKeys("")) {
            shard.getStore("second").putObject(key, shard.store.readObject(key));
        }
        shard.setUrl("third");
        shard.runSeconds(3, 0);
        shard.store.setOutage(() -> true);

        shard.replicas.getFirst().verifyRecords();

        assertThat(shard.store.getFailedRequestCount()).isOne();
        shard.store.setOutage(() -> false);
        shard.getStore("second").setOutage(() -> true);
        shard.replicas.getFirst().verifyRecords();
    }

    @Test
    void readsTheCurrentArchiveFirstAgainOnceItsProbeSucceeds() throws IOException {
        MemoryObjectStore current = shard.getStore("second");
        for (String key : shard.listKeys("")) {
            current.putObject(key, shard.store.readObject(key));
        }
        shard.setUrl("second");
        shard.runSeconds(3, 0);
        current.setOutage(() -> true);
        assertThat(shard.countRecords(1)).isEqualTo(1);
        current.setOutage(() -> false);
        shard.runSeconds(1, 0);
        shard.store.setOutage(() -> true);

        shard.replicas.getFirst().verifyRecords();

        assertThat(shard.store.getFailedRequestCount()).isZero();
    }

    @Test
    void replacesADamagedCopyOfTheCatalog() throws IOException {
        shard.setUrl("second");
        shard.runSeconds(3, 0);
        MemoryObjectStore current = shard.getStore("second");
        current.putObject(TestCluster.CLUSTER_ID + "/catalogs/" + TestNode.SHARD, new byte[8]);

        shard.timeMillis += Duration.ofMinutes(5).toMillis();
        shard.runSeconds(2, 0);

        assertThat(new CatalogCopy(current, TestCluster.CLUSTER_ID, TestNode.SHARD)
                        .readCatalog()
                        .computeFormerEndPages("second"))
                .containsOnlyKeys(ArchivingShard.URL);
    }

    @Test
    void writesNoCopyOfTheCatalogWithoutAccess() throws IOException {
        shard.cluster.nodes.forEach(node -> node.archiveStores = new ArchivePorts.StoreProvider() {
            @Override
            public ObjectStore getStore(String url) {
                return shard.getStore(url);
            }

            @Override
            public ArchiveAccess getAccess(String url, int[] members) {
                return access;
            }
        });
        shard.setUrl("second");
        shard.runSeconds(3, 0);
        String prefix = TestCluster.CLUSTER_ID + "/catalogs/";
        assertThat(shard.getStore("second").listObjects(prefix)).isEmpty();

        access = ArchiveAccess.HEALTHY;
        shard.runSeconds(1, 0);
        assertThat(shard.getStore("second").listObjects(prefix)).hasSize(1);
    }

    @Test
    void uploadsAnUnreadableSegmentAgainAndReleasesIt() throws IOException {
        List<String> releasedKeys = shard.listKeys(".pages");
        shard.runSeconds(3, 40);
        String unreadableKey = shard.listKeys(".pages").get(releasedKeys.size());
        var monitored = new MonitoredStore(
                denyReads(unreadableKey::equals),
                TestCluster.CLUSTER_ID,
                0,
                Runnable::run,
                () -> shard.cluster.nowNanos,
                _ -> {});
        shard.cluster.nodes.forEach(node -> node.archiveStores = _ -> monitored);

        shard.runSeconds(7, 40);
        shard.runSeconds(20, 0);

        assertThat(shard.countFileBytes(0, "history-")).isZero();
        shard.replicas.getFirst().verifyRecords();
    }

    @Test
    void reportsNoLossDuringAnOutageOfTheArchiveThatHasTheCopies() throws IOException {
        shard.setUrl("second");
        shard.runSeconds(3, 0);
        for (String key : shard.listKeys("")) {
            shard.getStore("second").putObject(key, shard.store.readObject(key));
            shard.store.deleteObject(key);
        }
        shard.getStore("second").setOutage(() -> true);

        assertThat(shard.countRecords(1)).asString().contains("cannot be read");
    }

    private ObjectStore denyReads(Predicate<String> isDenied) {
        return new ForwardingObjectStore(shard.store) {
            @Override
            public void putObject(String key, long size, Content content) throws IOException {
                shard.store.putObject(key, size, content);
            }

            @Override
            public InputStream openRange(String key, long offset, long length) throws IOException {
                if (isDenied.test(key)) {
                    throw new IOException("access to key=%s is denied".formatted(key));
                }
                return super.openRange(key, offset, length);
            }
        };
    }

    @Test
    void keepsItsAccessAfterAClientHasReadAnUnreadableObject() {
        ObjectStore store = denyReads(key -> key.contains("/history/"));
        var monitored = new MonitoredStore(
                store, TestCluster.CLUSTER_ID, 0, Runnable::run, () -> shard.cluster.nowNanos, _ -> {});
        shard.cluster.nodes.getFirst().archiveStores = new ArchivePorts.StoreProvider() {
            @Override
            public ObjectStore getStore(String url) {
                return monitored;
            }

            @Override
            public ObjectStore getUnmonitoredStore(String url) {
                return store;
            }
        };
        // The first call starts the probe.
        monitored.getAccess(MEMBERS);

        assertThat(shard.countRecords(1)).asString().contains("cannot be read");

        assertThat(monitored.getAccess(MEMBERS)).isEqualTo(ArchiveAccess.HEALTHY);
    }
}
