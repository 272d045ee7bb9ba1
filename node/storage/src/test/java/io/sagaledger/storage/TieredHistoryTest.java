package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.archive.ObjectStore;
import io.sagaledger.replica.machine.ArchivePolicy;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.storage.archive.ArchiveLimits;
import io.sagaledger.storage.archive.ArchivePorts;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class TieredHistoryTest {
    private static final int SEGMENT_BYTES = StorageSizes.SMALL.historySegmentBytes();

    private ArchivingShard shard = new ArchivingShard(1);

    TieredHistoryTest() throws IOException {}

    private void archiveEntries() throws IOException {
        shard.runSeconds(30, 40);
        shard.runSeconds(15, 0);
        assertLocalHistoryIsDropped();
    }

    private void assertLocalHistoryIsDropped() throws IOException {
        for (int node = 0; node < shard.replicas.size(); node++) {
            assertThat(shard.countFileBytes(node, "history-")).isZero();
        }
    }

    @Test
    void readsByKeyOffsetAndScanAcrossTheBoundary() throws IOException {
        shard.runSeconds(100, 40);

        assertThat(shard.countFileBytes(0, "history-")).isBetween(1L, 25L * SEGMENT_BYTES);
        assertThat(shard.cluster.nodes.getFirst().storage.getMetrics().retainedKeyCount())
                .isLessThan(1_200);
        assertThat(shard.listKeys(".children")).anyMatch(key -> key.matches(".*/\\d+-\\d+-2-.*"));
        shard.replicas.getLast().verifyRecords();
        assertThat(shard.readOrGetReason(reader -> reader.scanIndexed(0, 5_000).records().stream()
                        .map(HistoryRecord::keyHash)
                        .toList()))
                .isEqualTo(LongStream.range(0, 4_000)
                        .map(TestReplica::getKeyHash)
                        .boxed()
                        .toList());
        assertThat(shard.cluster.nodes.getLast().warnings).isEmpty();
    }

    @Test
    void readsOneIndexPerRootRatherThanPerSegment() throws IOException {
        shard.runSeconds(100, 40);
        assertThat(shard.listKeys(".pages")).hasSizeGreaterThan(700);

        long requestCount = shard.store.getRequestCount();
        assertThat(shard.countRecords(1)).isEqualTo(1);
        assertThat(shard.store.getRequestCount() - requestCount).isLessThan(40);
    }

    @Test
    void needsNoRequestPerPageOfAScan() throws IOException {
        for (TestNode node : shard.cluster.nodes) {
            node.sizes = StorageSizes.DEFAULT;
            node.restartProcess();
        }
        shard.setUrl(ArchivingShard.URL);
        shard.runSeconds(2, 10_000);
        shard.runSeconds(20, 0);
        assertLocalHistoryIsDropped();
        long requestCount = shard.store.getRequestCount();

        List<Long> keyHashes = new ArrayList<>();
        long nextOffset = 0;
        for (int page = 0; page < 40; page++) {
            long offset = nextOffset;
            var scan = (HistoryReader.Scan) shard.readOrGetReason(reader -> reader.scanIndexed(offset, 500));
            scan.records().forEach(record -> keyHashes.add(record.keyHash()));
            nextOffset = scan.nextOffset();
        }

        assertThat(keyHashes)
                .isEqualTo(LongStream.range(0, 20_000)
                        .map(TestReplica::getKeyHash)
                        .boxed()
                        .toList());
        assertThat(shard.store.getRequestCount() - requestCount).isLessThan(40);
    }

    @Test
    void keepsHistoryAndChecksKeysDuringAnOutage() throws IOException {
        shard.keySeconds = 1_000;
        archiveEntries();
        shard.store.setOutage(() -> true);
        long outageMillis = shard.timeMillis;
        shard.runSeconds(20, 40);

        assertThat(shard.readOrGetReason(reader -> reader.findByKeyHash(-5, 0).size()))
                .isEqualTo(0);
        assertThat(shard.readOrGetReason(
                        reader -> reader.findNewest(TestReplica.getKeyHash(1_300), outageMillis, _ -> 1)))
                .isEqualTo(1);
        assertThat(shard.countRecords(1)).asString().endsWith(".pages cannot be read");
        assertThat(shard.cluster.nodes.getLast().storage.getArchiveMetrics().lagMillis())
                .isGreaterThan(15_000);

        shard.store.setOutage(() -> false);
        shard.runSeconds(15, 0);
        assertLocalHistoryIsDropped();
        shard.replicas.forEach(TestReplica::verifyRecords);
        assertThat(shard.cluster.nodes.getLast().storage.getArchiveMetrics().lagMillis())
                .isZero();
    }

    @Test
    void checksKeysAfterARebootDuringAnOutageAlthoughNoKeyTableWasFull() throws IOException {
        TestNode node = shard.cluster.nodes.getFirst();
        node.sizes = StorageSizes.DEFAULT;
        node.restartProcess();
        shard.setUrl(ArchivingShard.URL);
        shard.keySeconds = 1_000;
        archiveEntries();

        shard.store.setOutage(() -> true);
        node.rebootHost();

        assertThat(shard.readOrGetReason(reader -> reader.findByKeyHash(-5, 0).size()))
                .isEqualTo(0);
        shard.store.setOutage(() -> false);
        shard.replicas.getFirst().verifyRecords();
    }

    @Test
    void needsNoArchiveToVisitRecentRecords() throws IOException {
        archiveEntries();
        shard.store.setOutage(() -> true);
        shard.cluster.nodes.getFirst().rebootHost();
        long startMillis = shard.timeMillis;
        shard.runSeconds(1, 40);

        Object result = shard.readOrGetReason(reader -> {
            List<Long> offsets = new ArrayList<>();
            reader.visitRecords(reader.findScanOffset(startMillis), (offset, _) -> offsets.add(offset));
            return offsets.isEmpty() ? "no record" : "visited";
        });

        assertThat(result).isEqualTo("visited");
    }

    @Test
    void needsNoArchiveToMissARecentRecord() throws IOException {
        archiveEntries();
        shard.store.setOutage(() -> true);

        assertThat(shard.readOrGetReason(reader -> reader.findNewest(-5, shard.timeMillis, _ -> 1) == null))
                .isEqualTo(true);
        assertThat(shard.countRecords(-5)).asString().endsWith("cannot be read");
    }

    @Test
    void servesOneParticipantWhileAnotherFloodsTheArchive() throws IOException {
        archiveEntries();
        AtomicInteger answerCount = new AtomicInteger();
        List<Refusal> refusals = new ArrayList<>();
        for (int index = 0; index < 5_000; index++) {
            shard.cluster
                    .nodes
                    .getFirst()
                    .store
                    .readHistory(
                            2,
                            reader -> reader.findByKeyHash(-5),
                            _ -> answerCount.incrementAndGet(),
                            () -> {},
                            refusals::add);
        }
        shard.cluster.runUntil(() -> !refusals.isEmpty());

        assertThat(shard.countRecords(1)).isEqualTo(1);
        assertThat(answerCount.get()).isLessThan(100);
        assertThat(refusals).extracting(Refusal::kind).containsOnly(Refusal.Kind.OVERLOADED);
    }

    @ParameterizedTest
    @CsvSource({"300, OVERLOADED", "60000, ARCHIVE_UNAVAILABLE"})
    void reportsALongQueueAsOverloadUnlessTheArchiveHangs(long latencyMillis, Refusal.Kind expectedKind)
            throws IOException {
        archiveEntries();
        TestNode node = shard.cluster.nodes.getFirst();
        node.warnings.clear();
        node.archiveLatency = Duration.ofMillis(latencyMillis);
        AtomicInteger answerCount = new AtomicInteger();
        List<Refusal> refusals = new ArrayList<>();
        for (int index = 0; index < 1_000; index++) {
            node.store.readHistory(
                    2, reader -> reader.findByKeyHash(-5), _ -> answerCount.incrementAndGet(), () -> {}, refusals::add);
        }

        shard.cluster.runUntil(() -> answerCount.get() + refusals.size() == 1_000);

        assertThat(refusals).extracting(Refusal::kind).containsOnly(expectedKind);
        assertThat(node.warnings.isEmpty())
                .as("warnings=%s", node.warnings)
                .isEqualTo(expectedKind == Refusal.Kind.OVERLOADED);
    }

    @Test
    void endsAReadThatTheArchiveNeverAnswers() throws IOException {
        archiveEntries();
        shard.cluster.nodes.getFirst().archiveHangs = true;
        shard.runSeconds(2, 40);

        assertThat(shard.countRecords(1)).isEqualTo("the archive did not answer within 10 s");
        assertThat(shard.readOrGetReason(reader -> reader.findNewest(TestReplica.getKeyHash(1_210), _ -> 1)))
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {".pages", ".index-0", ".children"})
    void namesADamagedOrMissingObject(String suffix) throws IOException {
        archiveEntries();
        shard.cluster.nodes.getFirst().restartProcess();
        for (String key : shard.listKeys(suffix)) {
            byte[] content = shard.store.readObject(key);
            content[5]++;
            shard.store.putObject(key, content);
        }
        assertThat(shard.countRecords(1))
                .asString()
                .startsWith("archive object test/history/3/")
                .endsWith(suffix + " is damaged");

        for (String key : shard.listKeys(suffix)) {
            shard.store.putObject(key, new byte[0]);
        }
        assertThat(shard.countRecords(1)).asString().endsWith(suffix + " is damaged");

        for (String key : shard.listKeys(suffix)) {
            shard.store.deleteObject(key);
        }
        assertThat(shard.countRecords(1)).asString().endsWith(suffix + " is missing");
    }

    @ParameterizedTest
    @ValueSource(strings = {".pages", ".index-0", ".children"})
    void uploadsAgainWhatIsLostBeforeItsRelease(String suffix) throws IOException {
        shard.runSeconds(3, 80);
        assertThat(shard.listKeys(suffix)).isNotEmpty();
        for (String key : shard.listKeys(suffix)) {
            shard.store.deleteObject(key);
        }
        archiveEntries();

        shard.cluster.nodes.getFirst().restartProcess();
        shard.replicas.forEach(TestReplica::verifyRecords);
    }

    @Test
    void scrubNamesEveryLostObjectUntilItIsRestored() throws IOException {
        shard.runSeconds(3, 40);
        shard.runSeconds(20, 0);
        assertLocalHistoryIsDropped();
        Map<String, byte[]> originals = new TreeMap<>();
        for (String key : shard.listKeys("")) {
            if (!key.endsWith(".children")) {
                originals.put(key, shard.store.readObject(key));
                byte[] content = shard.store.readObject(key);
                content[content.length - 5]++;
                shard.store.putObject(key, content);
            }
        }
        shard.store.deleteObject(shard.listKeys(".pages").getLast());
        TestNode owner = moveOwnership();

        shard.runSeconds(4 * originals.size(), 0);
        assertThat(owner.storage.getArchiveMetrics().lostObjectCount()).isEqualTo(originals.size());
        assertThat(originals.keySet())
                .allSatisfy(key -> assertThat(owner.warnings)
                        .filteredOn(warning -> warning.contains(key))
                        .hasSize(1));

        for (Map.Entry<String, byte[]> original : originals.entrySet()) {
            shard.store.putObject(original.getKey(), original.getValue());
        }
        moveOwnership();
        shard.runSeconds(3 * originals.size(), 0);
        assertThat(owner.storage.getArchiveMetrics().lostObjectCount()).isZero();
    }

    @Test
    void scrubReportsALostParentUntilItExpires() throws IOException {
        shard.runSeconds(3, 40);
        shard.runSeconds(20, 0);
        shard.store.deleteObject(shard.listKeys(".children").getFirst());
        TestNode owner = moveOwnership();

        shard.runSeconds(120, 0);
        assertThat(owner.storage.getArchiveMetrics().lostObjectCount()).isOne();

        shard.historySeconds = 10;
        shard.runSeconds(5, 0);
        assertThat(owner.storage.getArchiveMetrics().lostObjectCount()).isZero();
    }

    @Test
    void scrubWaitsOutAnOutageAndPausesAfterItsPass() throws IOException {
        shard.runSeconds(3, 40);
        shard.runSeconds(20, 0);
        TestNode owner = moveOwnership();
        shard.store.setOutage(() -> true);
        shard.runSeconds(20, 0);
        assertThat(owner.storage.getArchiveMetrics().lostObjectCount()).isZero();

        shard.store.setOutage(() -> false);
        shard.runSeconds(120, 0);
        assertThat(owner.storage.getArchiveMetrics().scrubbedBytes())
                .isEqualTo(shard.store.listObjects("test/history/").stream()
                        .filter(object -> !object.key().endsWith(".children"))
                        .mapToLong(ObjectStore.ObjectSummary::size)
                        .sum());

        long requestCount = shard.store.getRequestCount();
        shard.runSeconds(20, 0);
        assertThat(shard.store.getRequestCount()).isEqualTo(requestCount);
    }

    /** The new owner starts a pass of the scrub at once. */
    private TestNode moveOwnership() {
        shard.epoch++;
        return shard.cluster.nodes.get(++shard.owner);
    }

    @Test
    void endsSegmentsAtTheKeyLimitOfASmallHeap() throws IOException {
        TestNode owner = shard.cluster.nodes.getFirst();
        owner.archiveLimits = new ArchiveLimits(10, 4);
        owner.sizes = StorageSizes.DEFAULT;
        owner.restartProcess();
        shard.setUrl(ArchivingShard.URL);
        shard.runSeconds(1, 1_000);
        shard.runSeconds(20, 0);

        assertThat(shard.listKeys(".pages")).hasSizeGreaterThan(15);
        assertThat(shard.countFileBytes(2, "history-")).isZero();
        shard.replicas.getLast().verifyRecords();
    }

    @Test
    void scrubReplacesALostObjectWhileTheNodesHaveItsHistory() throws IOException {
        shard.cluster.nodes.forEach(
                node -> node.store.setArchivePolicy(new ArchivePolicy(ArchivingShard.URL, 1_000_000)));
        shard.runSeconds(3, 40);
        shard.runSeconds(20, 0);
        String key = shard.listKeys(".pages").getFirst();
        shard.store.deleteObject(key);
        TestNode owner = moveOwnership();

        shard.runSeconds(120, 0);

        assertThat(shard.listKeys(".pages").getFirst()).startsWith(key.substring(0, key.indexOf('-')));
        assertThat(owner.storage.getArchiveMetrics().lostObjectCount()).isZero();
    }

    @Test
    void uploadsAgainASegmentThatIsDamagedBeforeItsRelease() throws IOException {
        shard.runSeconds(3, 80);
        String key = shard.listKeys(".pages").getFirst();
        byte[] content = shard.store.readObject(key);
        content[5]++;
        shard.store.putObject(key, content);
        archiveEntries();

        shard.replicas.forEach(TestReplica::verifyRecords);
    }

    @Test
    void uploadsAgainASegmentWhoseIndexIsDamagedBeforeItsRelease() throws IOException {
        for (TestNode node : shard.cluster.nodes) {
            node.sizes = StorageSizes.DEFAULT;
            node.restartProcess();
        }
        shard.setUrl(ArchivingShard.URL);
        shard.runSeconds(1, 10_000);
        shard.runSeconds(2, 0);
        String key = shard.listKeys(".index-0").getFirst();
        byte[] content = shard.store.readObject(key);
        content[content.length / 2]++;
        shard.store.putObject(key, content);

        shard.runSeconds(20, 0);

        assertLocalHistoryIsDropped();
        assertThat(IntStream.range(0, 500).mapToObj(shard::countRecords)).containsOnly(1);
    }

    @Test
    void usesTheIndexesOfTheChildrenIfThatOfAParentIsLost() throws IOException {
        archiveEntries();
        for (String key : shard.listKeys(".children")) {
            shard.store.deleteObject(key.replace(".children", ".index-0"));
        }

        assertThat(shard.countRecords(1)).isEqualTo(1);

        shard.historySeconds = 35;
        shard.runSeconds(3, 0);
        assertThat(shard.countRecords(1)).isEqualTo(0);
        assertThat(shard.countRecords(1_000)).isEqualTo(1);
    }

    @Test
    void dropsHistoryOnALateNodeOnceItCanReadTheIndexesBelowALostOneOfAParent() throws IOException {
        TestNode lateNode = shard.cluster.nodes.getLast();
        lateNode.archiveStores = _ -> shard.getStore("empty");
        shard.runSeconds(30, 40);
        shard.runSeconds(15, 0);
        long localBytes = shard.countFileBytes(lateNode.id, "history-");
        for (String key : shard.listKeys(".children")) {
            shard.store.deleteObject(key.replace(".children", ".index-0"));
        }
        String segmentIndexKey = shard.listKeys(".pages").getFirst().replace(".pages", ".index-0");
        byte[] segmentIndex = shard.store.readObject(segmentIndexKey);
        shard.store.deleteObject(segmentIndexKey);

        lateNode.archiveStores = shard::getStore;
        shard.runSeconds(5, 0);
        assertThat(shard.countFileBytes(lateNode.id, "history-")).isPositive().isEqualTo(localBytes);

        shard.store.putObject(segmentIndexKey, segmentIndex);
        shard.runSeconds(5, 0);
        assertLocalHistoryIsDropped();
        shard.replicas.getLast().verifyRecords();
    }

    @Test
    void keepsMergingAfterAnIndexIsLost() throws IOException {
        archiveEntries();
        for (String key : shard.listKeys(".index-0")) {
            shard.store.deleteObject(key);
        }
        int parentCount = shard.listKeys(".children").size();
        archiveEntries();

        assertThat(shard.listKeys(".children")).hasSizeGreaterThan(parentCount + 5);
        assertThat(shard.readOrGetReason(reader -> reader.findNewest(TestReplica.getKeyHash(1_500), _ -> 1)))
                .isEqualTo(1);
    }

    @Test
    void dropsNothingIfEachNodeHasItsOwnDirectory() throws IOException {
        shard.cluster.nodes.forEach(node -> node.archiveStores = _ -> shard.getStore("disk-" + node.id));
        shard.runSeconds(20, 40);

        shard.stores.clear();
        shard.replicas.forEach(TestReplica::verifyRecords);
        assertThat(shard.cluster.nodes.getFirst().warnings)
                .anyMatch(warning -> warning.contains("all nodes must share the archive"));
    }

    @Test
    void keepsTheHistoryOfANodeThatCannotReadTheArchive() throws IOException {
        shard.cluster.nodes.getLast().archiveStores = _ -> shard.getStore("other disk");
        shard.runSeconds(20, 40);

        assertThat(shard.countFileBytes(2, "history-")).isGreaterThan(2 * shard.countFileBytes(0, "history-"));
        shard.replicas.forEach(TestReplica::verifyRecords);
    }

    @Test
    void readsFromAFormerArchiveAndFromItsCopy() throws IOException {
        shard.runSeconds(20, 40);
        shard.setUrl("second");
        archiveEntries();
        shard.replicas.getFirst().verifyRecords();

        for (String key : shard.listKeys("")) {
            shard.getStore("second").putObject(key, shard.store.readObject(key));
        }
        shard.store.setOutage(() -> true);
        shard.replicas.getLast().verifyRecords();

        shard.setUrl(null);
        shard.runSeconds(20, 40);
        assertThat(shard.countFileBytes(0, "history-")).isGreaterThan(30L * SEGMENT_BYTES);
        shard.replicas.getLast().verifyRecords();
    }

    @Test
    void readsFromACopyAfterAnotherChangeOfTheArchive() throws IOException {
        archiveEntries();
        shard.setUrl("second");
        shard.runSeconds(3, 0);
        for (String key : shard.listKeys("")) {
            shard.getStore("second").putObject(key, shard.store.readObject(key));
            shard.store.deleteObject(key);
        }

        shard.setUrl("third");
        shard.runSeconds(3, 0);

        shard.replicas.forEach(TestReplica::verifyRecords);
    }

    @Test
    void uploadsUnexpiredKeysAgainSoonAfterTheArchiveWasEmptied() throws IOException {
        shard.keySeconds = 1_000;
        var policy = new ArchivePolicy(ArchivingShard.URL, 1_000_000);
        for (TestNode node : shard.cluster.nodes) {
            // The scrub then starts after 10 minutes.
            node.sizes = StorageSizes.DEFAULT;
            node.restartProcess();
            node.store.setArchivePolicy(policy);
        }
        shard.runSeconds(1, 2_000);
        shard.timeMillis += policy.localHistoryMillis() / 2;
        shard.runSeconds(5, 0);
        int segmentCount = shard.listKeys(".pages").size();
        for (String key : shard.listKeys("")) {
            shard.store.deleteObject(key);
        }

        TestNode owner = shard.cluster.nodes.getFirst();

        owner.restartProcess();
        owner.store.setArchivePolicy(policy);
        shard.runSeconds(10, 0);

        assertThat(shard.listKeys(".pages")).isNotEmpty().hasSize(segmentCount);
    }

    @Test
    void keepsExpiredObjectsForAMinuteForALaggingReplica() throws IOException {
        List<String> expiredKeys = startExpiryWithALaggingReplica();

        shard.runSeconds(59, 0);

        assertThat(shard.countRecords(1)).isEqualTo(0);
        shard.replicas.getLast().verifyRecords();
        shard.runSeconds(65, 0);
        assertThat(shard.listKeys(".pages")).doesNotContainAnyElementsOf(expiredKeys);
    }

    @Test
    @ExpectedToFail(value = "F257", withExceptions = MultipleFailuresError.class)
    void keepsExpiredObjectsForAReplicaThatLagsForMinutes() throws IOException {
        startExpiryWithALaggingReplica();
        shard.replicas.getLast().verifyRecords();

        shard.runSeconds(124, 0);

        assertAll(shard.replicas.getLast()::verifyRecords);
    }

    /** Until a majority is heard, the time is that of the local clock. */
    @Test
    void deletesExpiredObjectsAfterAStartWithAFastClock() throws IOException {
        List<String> expiredKeys = startExpiryWithALaggingReplica();
        shard.clockErrorMillis = Duration.ofDays(30).toMillis();
        shard.runSeconds(30, 0);
        shard.clockErrorMillis = 0;

        shard.runSeconds(200, 0);

        assertThat(shard.listKeys(".pages")).doesNotContainAnyElementsOf(expiredKeys);
    }

    /** Returns the keys of the segments that are about to expire. */
    private List<String> startExpiryWithALaggingReplica() throws IOException {
        TestNode owner = shard.cluster.nodes.getFirst();
        owner.deletionDelayMillis = ArchivePorts.DELETION_DELAY_MILLIS;
        owner.restartProcess();
        shard.setUrl(ArchivingShard.URL);
        archiveEntries();
        shard.laggingNode = 2;
        shard.historySeconds = 10;
        return shard.listKeys(".pages");
    }

    @Test
    void deletesNoForeignObject() throws IOException {
        archiveEntries();
        List<String> expiredKeys = shard.listKeys(".pages");
        List<String> foreignKeys = List.of("test/history/3/000000000000001.txt", "test/expired/3/README");
        for (String key : foreignKeys) {
            shard.store.putObject(key, new byte[1]);
        }

        shard.historySeconds = 10;
        shard.runSeconds(5, 0);

        assertThat(shard.store.listObjects(""))
                .map(ObjectStore.ObjectSummary::key)
                .containsAll(foreignKeys)
                .doesNotContainAnyElementsOf(expiredKeys);
    }

    @Test
    void deletesExpiredObjectsOfItsOwnClusterOnly() throws IOException {
        archiveEntries();
        List<String> expiredKeys = shard.listKeys(".pages");
        String foreignKey = expiredKeys.getFirst().replace("test/", "other/");
        shard.store.putObject(foreignKey, new byte[1]);
        shard.historySeconds = 25;
        shard.runSeconds(20, 40);

        assertThat(shard.listKeys(".pages")).isNotEmpty().doesNotContainAnyElementsOf(expiredKeys);
        assertThat(shard.store.readObject(foreignKey)).hasSize(1);
        assertThat(shard.countRecords(1)).isEqualTo(0);
        assertThat(shard.readOrGetReason(reader -> reader.scanIndexed(1, 1) == null))
                .isEqualTo(true);
        assertThat(shard.replicas.getLast().areRecordsReadable(1_200)).isTrue();
    }

    @Test
    void indexesArchivedUnexpiredKeysWhenItInstallsASnapshot() throws IOException {
        shard.keySeconds = 1_000;
        shard.runSeconds(30, 40);
        TestReplica replica = shard.replicas.getLast();
        replica.node.storage.deleteShard(TestNode.SHARD);
        replica.node.openShard();
        replica.loadCheckpoint();

        shard.store.setOutage(() -> true);
        assertThat(replica.installSnapshot(0)).isFalse();
        shard.store.setOutage(() -> false);
        assertThat(replica.installSnapshot(0)).isTrue();

        replica.loadFilters();
        assertThat(replica.isHistoryReadable(0)).isTrue();
        assertThat(replica.readHistory(reader ->
                        reader.findByKeyHash(TestReplica.getKeyHash(1), 0).size()))
                .contains(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void losesNothingToRebootsTakeoversMovesAndFailingRequests(long seed) throws IOException {
        shard = new ArchivingShard(seed);
        Random random = shard.cluster.random;
        shard.store.setOutage(() -> random.nextInt(200) == 0);
        for (int round = 0; round < 20; round++) {
            shard.runSeconds(1 + random.nextInt(6), random.nextInt(40));
            shard.cluster.nodes.get(random.nextInt(3)).rebootHost();
            shard.setUrl(random.nextInt(5) == 0 ? "second" : ArchivingShard.URL);
            shard.owner = random.nextInt(3);
            shard.epoch++;
        }
        shard.store.setOutage(() -> false);
        shard.runSeconds(25, 0);

        assertLocalHistoryIsDropped();
        shard.replicas.forEach(TestReplica::verifyRecords);
    }
}
