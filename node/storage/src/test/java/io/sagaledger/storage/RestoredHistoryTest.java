package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.storage.archive.RestoredCatalog;
import io.sagaledger.storage.backup.OmittedHistory;
import io.sagaledger.storage.backup.ShardArchive;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.ArchiveLocation;
import io.sagaledger.storage.history.ArchivedRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores a shard from files that refer to the archive for most of their history. */
class RestoredHistoryTest {
    private static final int ENTRIES_PER_SECOND = 40;
    private static final long NO_CUTOFF = Long.MIN_VALUE;

    @TempDir
    private Path directory;

    private final List<String> warnings = new ArrayList<>();
    private ArchivingShard source;
    private boolean allowsDeletedKeys;
    private long exportMillis;
    private int exportedEntryCount;
    private ArchiveCatalog baseCatalog;

    @BeforeEach
    void exportUnarchivedHistory() throws IOException {
        source = new ArchivingShard(1);
        source.keySeconds = 1_000;
        source.runSeconds(20, ENTRIES_PER_SECOND);
        exportMillis = source.timeMillis;
        exportedEntryCount = 21 * ENTRIES_PER_SECOND;
        source.replicas.forEach(replica -> replica.applyEntries(exportedEntryCount));

        TestNode node = source.cluster.nodes.getFirst();
        int unarchivedBytes = (int) node.store.countUnarchivedBytes(ArchivingShard.URL);
        AtomicReference<ShardExport> export = new AtomicReference<>();
        ByteWriter state = new ByteWriter();
        source.replicas.getFirst().offsets.forEach(state::writeLong);
        node.store.createExport(
                new LogPosition(exportedEntryCount, 1, 0), sink -> sink.accept(state), export::set, () -> {});
        node.waitUntil(() -> export.get() != null);
        byte[] history = readPart(export.get(), ShardExport.Part.HISTORY);
        assertThat(unarchivedBytes).isLessThan(history.length);
        assertThat(node.store.countUnarchivedBytes("another archive")).isEqualTo(history.length);

        writePart(ShardExport.Part.CHECKPOINT, readPart(export.get(), ShardExport.Part.CHECKPOINT));
        writePart(
                ShardExport.Part.HISTORY,
                Arrays.copyOfRange(history, history.length - unarchivedBytes, history.length));
        export.get().close();
        var omitted = new OmittedHistory(directory, TestCluster.CLUSTER_ID, TestNode.SHARD);
        omitted.prepareReplay();
        omitted.completeReplay();
        baseCatalog = omitted.getBaseCatalog();
    }

    @Test
    void readsEveryRecordAndIndexesEveryKey() throws IOException {
        TestReplica restored = restoreReplica(computeCatalog(NO_CUTOFF));

        assertThat(restored.offsets).hasSize(exportedEntryCount);
        restored.verifyHistory();
    }

    @Test
    void indexesKeysWithoutReadingTheirPages() throws IOException {
        ArchiveCatalog catalog = computeCatalog(NO_CUTOFF);
        long keyCount = restoreReplica(catalog).node.storage.getMetrics().retainedKeyCount();
        source.store.deleteObject(source.listKeys(".pages").get(2));

        assertThat(restoreReplica(catalog).node.storage.getMetrics().retainedKeyCount())
                .isEqualTo(keyCount);
    }

    @Test
    void indexesKeysFromThePagesIfAnArchivedIndexIsLost() throws IOException {
        List<String> indexKeys = source.listKeys(".pages").stream()
                .map(key -> key.replace(".pages", ".index-0"))
                .toList();
        source.store.deleteObject(indexKeys.get(2));
        source.store.putObject(indexKeys.get(40), new byte[source.store.readObject(indexKeys.get(40)).length]);

        restoreReplica(computeCatalog(NO_CUTOFF)).verifyHistory();
    }

    @Test
    void indexesOnlyUnexpiredKeys() throws IOException {
        TestReplica restored = restoreReplica(computeCatalog(exportMillis - 5_000));

        assertThat(restored.isHistoryReadable(14 * ENTRIES_PER_SECOND)).isTrue();
        assertThat(restored.node.storage.getMetrics().retainedKeyCount()).isLessThan(exportedEntryCount / 2);
        restored.verifyRecords();
    }

    @Test
    void indexesUnexpiredKeysOfASegmentWhoseStoredTimeIsTooEarly() throws IOException {
        ArchiveCatalog catalog = computeCatalog(NO_CUTOFF);
        List<ArchivedRange> roots = catalog.roots().stream()
                .map(root -> new ArchivedRange(
                        root.location(),
                        root.epoch(),
                        root.version(),
                        root.tier(),
                        root.firstPage(),
                        root.endPage(),
                        0,
                        root.keyCount()))
                .toList();
        var misdated = new ArchiveCatalog(catalog.version(), catalog.bounds(), catalog.locations(), roots, 0, null);

        TestReplica restored = restoreReplica(createRestoredCatalog()
                .computeCatalog(misdated, exportMillis - 10_000, source.cluster::readTimeMillis));

        assertThat(restored.readHistory(reader -> reader.findByKeyHash(
                                TestReplica.getKeyHash(9 * ENTRIES_PER_SECOND), exportMillis - 10_000)
                        .size()))
                .contains(1);
    }

    @Test
    void namesDamagedOrMissingSegmentWithUnexpiredKeys() throws IOException {
        String key = source.listKeys(".pages").get(40);
        byte[] content = source.store.readObject(key);
        content[content.length / 2]++;
        source.store.putObject(key, content);
        assertThatThrownBy(() -> computeCatalog(NO_CUTOFF)).hasMessageContaining(key + " is damaged");

        source.store.deleteObject(key);
        assertThatThrownBy(() -> computeCatalog(NO_CUTOFF)).hasMessageContaining(key + " is missing");
    }

    @Test
    void omitsOnlyTheHistoryThatTheSourceDeletedAfterTheBackup() throws IOException {
        assertThat(computeCatalog(NO_CUTOFF).bounds().firstPage()).isZero();
        expireSourceHistory(12, 4);

        ArchiveCatalog catalog = computeCatalog(exportMillis - 5_000);

        assertThat(catalog.bounds().firstPage()).isPositive();
        assertThat(restoreReplica(catalog).isHistoryReadable(13 * ENTRIES_PER_SECOND))
                .isTrue();
    }

    @Test
    void refusesDeletedHistoryWithUnexpiredKeysUnlessAllowed() throws IOException {
        ArchiveCatalog verified = computeCatalog(NO_CUTOFF);
        expireSourceHistory(12, 4);

        assertThatThrownBy(() -> computeCatalog(NO_CUTOFF)).hasMessageContaining("has deleted the history");
        assertThatThrownBy(() -> createRestoredCatalog().checkObjectsExist(verified, NO_CUTOFF))
                .hasMessageContaining("has deleted the history");
        assertThatThrownBy(() -> createRestoredCatalog().pinObjects(verified, Long.MAX_VALUE))
                .hasMessageContaining("has deleted the history");

        allowsDeletedKeys = true;
        assertThat(restoreReplica(computeCatalog(NO_CUTOFF)).isHistoryReadable(13 * ENTRIES_PER_SECOND))
                .isTrue();
        assertThat(warnings).singleElement().asString().contains("would pay again");
    }

    @Test
    void keepsTheHistoryOfACopyAfterTheSourceHasDeletedTheOriginal() throws IOException {
        ArchiveCatalog catalog = computeCatalog(NO_CUTOFF);
        RestoredCatalog copy = copyArchive();
        expireSourceHistory(12, 4);

        assertThat(copy.computeCatalog(catalog, exportMillis - 5_000, source.cluster::readTimeMillis)
                        .bounds()
                        .firstPage())
                .isZero();
        assertThat(copy.pinObjects(
                        copy.computeCatalog(catalog, NO_CUTOFF, source.cluster::readTimeMillis), Long.MAX_VALUE))
                .isEqualTo(catalog);
    }

    @Test
    void omitsDeletedHistoryThatAnIncompleteCopyLacks() throws IOException {
        ArchiveCatalog catalog = computeCatalog(NO_CUTOFF);
        RestoredCatalog copy = copyArchive();
        source.getStore("copy").deleteObject(source.listKeys(".pages").get(2));
        expireSourceHistory(12, 4);

        assertThat(copy.computeCatalog(catalog, exportMillis - 5_000, source.cluster::readTimeMillis))
                .isEqualTo(computeCatalog(exportMillis - 5_000));
        assertThatThrownBy(() -> copy.computeCatalog(catalog, NO_CUTOFF, source.cluster::readTimeMillis))
                .hasMessageContaining("has deleted the history");
    }

    @Test
    void listsTheSegmentsWithUnexpiredKeys() throws IOException {
        ArchiveCatalog catalog = computeCatalog(NO_CUTOFF);
        long requestCount = source.store.getRequestCount();
        createRestoredCatalog().checkObjectsExist(catalog, NO_CUTOFF);
        assertThat(source.store.getRequestCount() - requestCount)
                .isLessThan(source.listKeys(".pages").size() / 4);

        String key = source.listKeys(".pages").get(2);
        source.store.deleteObject(key);

        createRestoredCatalog().checkObjectsExist(catalog, exportMillis - 5_000);
        assertThatThrownBy(() -> createRestoredCatalog().checkObjectsExist(catalog, NO_CUTOFF))
                .hasMessageContaining(key + " is missing");
    }

    @Test
    void usesTheCatalogOfTheBaseIfALaterParentIsLost() throws IOException {
        List<String> baseParentKeys = source.listKeys(".children");
        source.runSeconds(6, ENTRIES_PER_SECOND);
        ArchiveCatalog logged = source.lastProposedCatalog.withBounds(baseCatalog.bounds());
        assertThat(createRestoredCatalog()
                        .computeCatalog(logged, baseCatalog, NO_CUTOFF, source.cluster::readTimeMillis))
                .isEqualTo(logged);
        for (String key : source.listKeys(".children")) {
            if (!baseParentKeys.contains(key)) {
                source.store.deleteObject(key);
            }
        }

        createRestoredCatalog().checkObjectsExist(baseCatalog, NO_CUTOFF);
        restoreReplica(createRestoredCatalog()
                        .computeCatalog(logged, baseCatalog, NO_CUTOFF, source.cluster::readTimeMillis))
                .verifyHistory();
        assertThat(warnings).singleElement().asString().contains(".children is missing");

        source.store.deleteObject(source.listKeys(".pages").get(2));
        assertThatThrownBy(() -> createRestoredCatalog()
                        .computeCatalog(logged, baseCatalog, NO_CUTOFF, source.cluster::readTimeMillis))
                .hasMessageContaining("is missing");
    }

    @Test
    void findsHistoryThatWasCopiedToAnArchiveThatIsNoLongerCurrent() throws IOException {
        ArchiveCatalog catalog =
                computeCatalog(NO_CUTOFF).selectLocation(new ArchiveLocation("second", TestCluster.CLUSTER_ID));
        for (int index = 0; index < 10; index++) {
            catalog = catalog.selectLocation(new ArchiveLocation("later-" + index, TestCluster.CLUSTER_ID));
        }
        for (String key : source.listKeys("")) {
            source.getStore("second").putObject(key, source.store.readObject(key));
            source.store.deleteObject(key);
        }

        restoreReplica(createRestoredCatalog().computeCatalog(catalog, NO_CUTOFF, source.cluster::readTimeMillis))
                .verifyHistory();
    }

    @Test
    void namesOldestSegmentThatIsLostRatherThanExpired() throws IOException {
        String key = source.listKeys(".pages").getFirst();
        source.store.deleteObject(key);

        assertThatThrownBy(() -> computeCatalog(NO_CUTOFF)).hasMessageContaining(key + " is missing");
    }

    @Test
    void keepsItsHistoryWhileTheSourceDeletesLaterHistory() throws IOException {
        TestReplica restored =
                restoreReplica(createRestoredCatalog().pinObjects(computeCatalog(NO_CUTOFF), Long.MAX_VALUE));
        source.runSeconds(4, ENTRIES_PER_SECOND);
        String laterKey = source.listKeys(".pages").getLast();

        expireSourceHistory(6, 20);

        restored.verifyHistory();
        assertThat(source.listKeys(".pages")).doesNotContain(laterKey);
        assertThat(source.countRecords(1)).isEqualTo(0);
        assertThat(warnings).isEmpty();
    }

    @Test
    void letsTheSourceDeleteAfterThePinExpires() throws IOException {
        createRestoredCatalog().pinObjects(computeCatalog(NO_CUTOFF), exportMillis + 10_000);
        String key = source.listKeys(".pages").getFirst();

        expireSourceHistory(6, 8);
        assertThat(source.listKeys(".pages")).contains(key);
        expireSourceHistory(6, 4);
        assertThat(source.listKeys(".pages")).doesNotContain(key);
    }

    @Test
    void omitsHistoryThatTheSourceDeletesBetweenVerificationAndPin() throws IOException {
        ArchiveCatalog verified = computeCatalog(exportMillis - 5_000);
        expireSourceHistory(12, 4);

        TestReplica restored = restoreReplica(createRestoredCatalog().pinObjects(verified, Long.MAX_VALUE));

        assertThat(restored.isHistoryReadable(13 * ENTRIES_PER_SECOND)).isTrue();
    }

    @Test
    void warnsIfItCannotWriteThePin() throws IOException {
        ArchiveCatalog verified = computeCatalog(NO_CUTOFF);
        source.store.setOutage(() -> true);

        assertThat(createRestoredCatalog().pinObjects(verified, Long.MAX_VALUE)).isEqualTo(verified);
        assertThat(warnings).isNotEmpty().allMatch(warning -> warning.contains("is not pinned"));
    }

    @Test
    void warnsAndWritesNoPinToAnEmptyMountPoint() throws IOException {
        ArchiveCatalog verified = computeCatalog(NO_CUTOFF);
        source.stores.remove(ArchivingShard.URL);

        assertThat(createRestoredCatalog().pinObjects(verified, Long.MAX_VALUE)).isEqualTo(verified);
        assertThat(warnings).singleElement().asString().contains("is not pinned", "unmounted");
        assertThat(source.getStore(ArchivingShard.URL).listObjects("")).isEmpty();
    }

    private void expireSourceHistory(int historySeconds, int secondCount) {
        source.keySeconds = historySeconds;
        source.historySeconds = historySeconds;
        source.runSeconds(secondCount, ENTRIES_PER_SECOND);
    }

    /** Returns the catalog of a restore from a copy of the present archive. */
    private RestoredCatalog copyArchive() throws IOException {
        for (String key : source.listKeys("")) {
            source.getStore("copy").putObject(key, source.store.readObject(key));
        }
        return createRestoredCatalog("copy");
    }

    private RestoredCatalog createRestoredCatalog() {
        return createRestoredCatalog(ArchivingShard.URL);
    }

    private RestoredCatalog createRestoredCatalog(String url) {
        return new RestoredCatalog(
                source::getStore, url, TestCluster.CLUSTER_ID, TestNode.SHARD, allowsDeletedKeys, warnings::add);
    }

    private ArchiveCatalog computeCatalog(long keyCutoffMillis) throws IOException {
        try (ShardArchive files = ShardArchive.open(directory, TestCluster.CLUSTER_ID, TestNode.SHARD)) {
            return createRestoredCatalog()
                    .computeCatalog(files.getHistory().catalog(), keyCutoffMillis, source.cluster::readTimeMillis);
        }
    }

    private TestReplica restoreReplica(ArchiveCatalog catalog) throws IOException {
        TestNode node = new TestCluster(2, 1).nodes.getFirst();
        node.archiveStores = source::getStore;
        try (ShardArchive files = ShardArchive.open(directory, TestCluster.CLUSTER_ID, TestNode.SHARD)) {
            files.writeReplica(node.disk, TestCluster.CLUSTER_ID, files.getPosition(), files.getSnapshot(), catalog);
        }
        node.restartProcess();
        return new TestReplica(node, 300);
    }

    private byte[] readPart(ShardExport export, ShardExport.Part part) {
        assertThat(export.getSizeBytes(part)).isLessThan(ShardExport.BLOCK_BYTES);
        AtomicReference<byte[]> block = new AtomicReference<>();
        export.readBlock(part, 0, block::set, () -> {});
        source.cluster.runUntil(() -> block.get() != null);
        return block.get();
    }

    private void writePart(ShardExport.Part part, byte[] content) throws IOException {
        Files.write(directory.resolve(ShardArchive.getFileName(TestNode.SHARD, part)), content);
    }
}
