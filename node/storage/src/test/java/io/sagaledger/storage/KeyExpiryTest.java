package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Keys expire while history stays. Log time in milliseconds equals the number of the entry. */
class KeyExpiryTest {
    private static final int KEY_PERIOD_MILLIS = 600;
    private static final int BATCH_ENTRY_COUNT = 20;

    private TestNode node;
    private TestReplica replica;

    @BeforeEach
    void startNode() throws IOException {
        node = new TestCluster(1, 1).nodes.getFirst();
        replica = new TestReplica(node);
    }

    @Test
    void findsEveryRecordByHashAfterItsKeyExpired() throws IOException {
        applyEntries(5000);
        replica.writeCheckpoint();
        node.rebootHost();
        applyEntries(6000);

        assertThat(replica.readHistory(reader -> IntStream.range(0, 6000)
                        .allMatch(entry -> reader.findByKeyHash(TestReplica.getKeyHash(entry))
                                        .size()
                                == 1)))
                .contains(true);
        assertThat(replica.isHistoryReadable(6000 - KEY_PERIOD_MILLIS)).isTrue();
        assertThat(countProbeHits(0, 4000)).isLessThan(100);
        assertThat(countKeyMatches(0, 5000, 6000 - KEY_PERIOD_MILLIS)).isZero();
        assertThat(countKeyMatches(5500, 6000, 5500)).isEqualTo(500);
    }

    @Test
    void remembersKeysAgainWhenKeyCutoffMovesBackwards() {
        applyEntries(3000);
        replica.writeCheckpoint();
        node.store.advanceTime(3000, 1000, Long.MIN_VALUE);

        assertThat(countProbeHits(1000, 3000)).isEqualTo(2000);
        replica.loadFilters();
        assertThat(countProbeHits(1000, 3000)).isEqualTo(2000);
        assertThat(countProbeHits(3000, 6000)).isLessThan(100);
        assertThat(countKeyMatches(1000, 3000, 1000)).isEqualTo(2000);
    }

    @Test
    void keepsMemoryAndRewritesIndependentOfHistoryLength() {
        applyEntries(3000);
        Set<String> oldestRuns = new HashSet<>(node.disk.findFiles(TestNode.SHARD_PATH + "index-1-"));
        applyEntries(20_000);

        assertThat(oldestRuns).hasSize(1);
        assertThat(node.disk.findFiles(TestNode.SHARD_PATH + "index-"))
                .containsAll(oldestRuns)
                .hasSizeLessThan(50);
        assertThat(node.storage.getMetrics().retainedKeyCount()).isEqualTo(20_000);
        assertThat(node.storage.getMetrics().indexMemoryBytes()).isBetween(1L, 3_000L);
    }

    @Test
    void probesWithoutFileReadsAndWithinBudgetWhenFiltersExceedIt() {
        applyEntries(10_000);
        node.store.advanceTime(10_000, Long.MIN_VALUE, Long.MIN_VALUE);
        replica.loadFilters();
        long readCount = node.disk.getReadCount();

        assertThat(countProbeHits(0, 10_000)).isEqualTo(10_000);
        assertThat(node.disk.getReadCount()).isEqualTo(readCount);
        assertThat(node.storage.getMetrics().indexMemoryBytes()).isLessThanOrEqualTo(node.sizes.indexCacheBytes());
        replica.verifyHistory();
    }

    @Test
    void releasesFiltersOfShardThatIsNotProbedOrIsDeleted() throws IOException {
        applyEntries(1000);
        node.cluster.runFor(Duration.ofSeconds(70));
        assertThat(node.storage.getMetrics().indexMemoryBytes()).isZero();

        replica.loadFilters();
        assertThat(node.storage.getMetrics().indexMemoryBytes()).isPositive();
        node.storage.deleteShard(TestNode.SHARD);
        assertThat(node.storage.getMetrics().indexMemoryBytes()).isZero();
    }

    @Test
    void findsRecentRecordWithoutReadingOldRuns() {
        applyEntries(10_000);
        long readCount = node.disk.getReadCount();

        assertThat(replica.readHistory(reader -> reader.findNewest(
                        TestReplica.getKeyHash(9_900), record -> TestReplica.getBytes(record.content()))))
                .contains(TestReplica.createContent(9_900));
        assertThat(node.disk.getReadCount() - readCount).isLessThan(5);
    }

    @Test
    void neverReportsKeyAsAbsentWhenStoredFilterIsDamaged() throws IOException {
        applyEntries(2000);
        replica.writeCheckpoint();
        node.restartProcess();
        for (String path : node.disk.findFiles(TestNode.SHARD_PATH + "index-")) {
            // These bytes precede the footer and are within the smallest filter.
            node.disk.openFile(path).write(node.disk.getContent(path).length - 80, new byte[40], 0, 40);
        }

        assertThat(countProbeHits(0, 2000)).isEqualTo(2000);
        node.cluster.drainEvents();
        assertThat(node.warnings).anyMatch(warning -> warning.contains("rebuilt the key index"));
        replica.verifyHistory();
        assertThat(countProbeHits(2000, 5000)).isLessThan(100);
    }

    @Test
    void keepsHistoryWhenCutoffMovesBackwardsBeforeCheckpoint() throws IOException {
        applyEntries(1000);
        node.store.advanceTime(1000, 900, 900);
        node.store.advanceTime(1001, Long.MIN_VALUE, Long.MIN_VALUE);
        replica.writeCheckpoint();
        node.rebootHost();

        replica.verifyHistory();
        assertThat(node.warnings).isEqualTo(List.of());
    }

    private void applyEntries(int endEntry) {
        while (replica.offsets.size() < endEntry) {
            int timeMillis = replica.offsets.size();
            node.store.advanceTime(timeMillis, timeMillis - KEY_PERIOD_MILLIS, Long.MIN_VALUE);
            replica.applyEntries(timeMillis + BATCH_ENTRY_COUNT);
            replica.loadFilters();
        }
    }

    private long countProbeHits(int startEntry, int endEntry) {
        return LongStream.range(startEntry, endEntry)
                .map(TestReplica::getKeyHash)
                .filter(node.store::mightContain)
                .count();
    }

    private long countKeyMatches(int startEntry, int endEntry, long minTimeMillis) {
        return replica.readHistory(reader -> LongStream.range(startEntry, endEntry)
                        .map(entry -> reader.findByKeyHash(TestReplica.getKeyHash(entry), minTimeMillis)
                                .size())
                        .sum())
                .orElseThrow();
    }
}
