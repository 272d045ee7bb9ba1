package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.machine.HistoryReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HistoryTest {
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    private TestNode node;
    private TestReplica replica;

    @BeforeEach
    void startNode() throws IOException {
        node = new TestCluster(1, 1).nodes.getFirst();
        replica = new TestReplica(node);
    }

    @Test
    void findsEveryKeyWhileItMovesBetweenTiers() {
        for (int endEntry = 1; endEntry < 1500; endEntry += 1 + node.cluster.random.nextInt(20)) {
            replica.applyEntries(endEntry);
            replica.verifyHistory();
        }
        node.cluster.drainEvents();
        replica.verifyHistory();
        assertThat(node.disk.findFiles(TestNode.SHARD_PATH + "index-")).hasSizeBetween(1, 12);
        assertThat(node.storage.getMetrics().retainedKeyCount()).isEqualTo(replica.offsets.size());
    }

    @Test
    void returnsRecordsWithEqualHashNewestFirst() {
        for (int number = 0; number < 1000; number++) {
            ByteWriter record = new ByteWriter();
            record.writeInt(number);
            node.store.appendIndexed(-1, record);
            node.store.appendIndexed(number, record);
        }
        node.cluster.drainEvents();
        assertThat(replica.readHistory(reader -> reader.findByKeyHash(-1).stream()
                        .map(found -> found.content().readInt())
                        .toList()))
                .contains(IntStream.range(0, 1000).boxed().toList().reversed());
    }

    @Test
    void findsOnlyTheNewestRecordsWithoutReadingFiles() {
        for (int number = 0; number < 200; number++) {
            ByteWriter record = new ByteWriter();
            record.writeInt(number);
            record.writeBytes(new byte[node.cluster.random.nextInt(1500)]);
            node.store.appendIndexed(-1, record);
            node.cluster.drainEvents();
            long readCount = node.disk.getReadCount();

            List<Integer> found = node.store.findRecentRecords(-1).stream()
                    .map(match -> match.content().readInt())
                    .toList();

            assertThat(found)
                    .isEqualTo(IntStream.iterate(number, next -> next - 1)
                            .limit(found.size())
                            .boxed()
                            .toList());
            assertThat(node.disk.getReadCount()).isEqualTo(readCount);
            if (number == 0) {
                assertThat(found).isNotEmpty();
            }
        }
    }

    @Test
    void findsRecentRowsInStoredBlocksAndInTheTableThatHasJustFilled() {
        byte[] noContent = {};
        for (long number = 1; number <= 3_000; number++) {
            node.store.appendIndexedRow(number, 1, new long[] {number}, 1, noContent);
            node.store.appendRow(2, new long[] {0}, 1);

            // A table has at least two keys, so the previous key is in one of the two newest.
            for (long key = Math.max(1, number - 1); key <= number; key++) {
                assertThat(node.store.findRecentRecords(key))
                        .extracting(record -> record.row()[0])
                        .containsExactly(key);
            }
            assertThat(node.store.findRecentRecords(-number)).isEmpty();
        }
    }

    @Test
    void rejectsEveryOffsetAtWhichNoRecordStarts() {
        List<Long> offsets = new ArrayList<>();
        for (int entry = 0; entry < 120; entry++) {
            offsets.add(node.store.appendRecord(TestReplica.createRecord(TestReplica.createContent(entry))));
        }
        node.cluster.drainEvents();
        LongStream candidates = LongStream.range(-5, node.store.getNextOffset() + 2000);
        assertThat(replica.readHistory(reader -> candidates
                        .filter(offset -> isAccepted(reader, offset))
                        .boxed()
                        .toList()))
                .contains(offsets);
        assertThat(node.warnings).isEmpty();
    }

    @Test
    void scansIndexedRecordsWithoutGaps() {
        List<Long> keyHashes = new ArrayList<>();
        long offset = 0;
        for (int round = 0; round < 100; round++) {
            replica.applyEntries(Math.min(300, 9 * round));
            long startOffset = offset;
            HistoryReader.Scan scan = replica.readHistory(reader -> reader.scanIndexed(startOffset, 7))
                    .orElseThrow();
            scan.records().forEach(record -> keyHashes.add(record.keyHash()));
            offset = scan.nextOffset();
        }
        assertThat(keyHashes)
                .isEqualTo(LongStream.range(0, 300)
                        .map(TestReplica::getKeyHash)
                        .boxed()
                        .toList());
        assertThat(offset).isEqualTo(node.store.getNextOffset());
    }

    @Test
    void computesChecksumThatDependsOnlyOnPrecedingRecords() throws IOException {
        TestReplica other = new TestReplica(new TestCluster(2, 1).nodes.getFirst());
        replica.applyEntries(300);
        other.applyEntries(300);
        long commonOffset = node.store.getNextOffset();
        node.store.appendRecord(TestReplica.createRecord(new byte[] {1}));
        other.node.store.appendRecord(TestReplica.createRecord(new byte[] {2}));
        long endOffset = node.store.getNextOffset();

        assertThat(computeChecksum(replica, commonOffset))
                .isEqualTo(computeChecksum(other, commonOffset))
                .isNotZero();
        assertThat(computeChecksum(replica, endOffset)).isNotEqualTo(computeChecksum(other, endOffset));
        assertThat(computeChecksum(replica, 1)).isNotZero();

        node.store.advanceTime(2, 1, 1);
        replica.writeCheckpoint();
        long oldestOffset = replica.readHistory(reader -> reader.scanIndexed(0, 0))
                .orElseThrow()
                .nextOffset();
        assertThat(computeChecksum(replica, oldestOffset)).isEqualTo(HistoryReader.UNKNOWN_CHECKSUM);
    }

    @Test
    void walksDenseChainBackwardWithFewReads() throws IOException {
        useDefaultSizes();
        replica.applyEntries(5000);
        node.cluster.drainEvents();
        long readCount = node.disk.getReadCount();
        assertThat(replica.readHistory(reader ->
                        replica.offsets.reversed().stream().allMatch(offset -> reader.readRecord(offset) != null)))
                .contains(true);
        assertThat(node.disk.getReadCount() - readCount).isLessThan(30);
    }

    @Test
    void addsAtMost35BytesPerTransferAndFewFalsePositives() throws IOException {
        useDefaultSizes();
        int transferCount = StorageSizes.DEFAULT.tablesPerRun() * StorageSizes.DEFAULT.recentKeyCount();
        for (int transfer = 0; transfer < transferCount; transfer++) {
            node.store.appendIndexed(transfer, TestReplica.createRecord(new byte[90]));
            for (int entry = 0; entry < 3; entry++) {
                node.store.appendRecord(TestReplica.createRecord(new byte[25]));
            }
        }
        replica.writeCheckpoint();
        replica.loadFilters();
        assertThat(node.disk.getTotalBytes(TestNode.SHARD_PATH)).isLessThan(transferCount * (90 + 3 * 25 + 35L));
        assertThat(LongStream.range(-100_000, 0)
                        .filter(node.store::mightContain)
                        .count())
                .isLessThan(200);
    }

    @Test
    void dropsOnlyRecordsOlderThanRetention() throws IOException {
        for (int hour = 0; hour < 100; hour++) {
            node.store.advanceTime(hour * HOUR_MILLIS, (hour - 24) * HOUR_MILLIS, (hour - 24) * HOUR_MILLIS);
            replica.applyEntries(30 * (hour + 1));
            replica.writeCheckpoint();
            if (hour % 17 == 0) {
                node.rebootHost();
            }
            assertThat(replica.isHistoryReadable(30 * Math.max(0, hour - 24))).isTrue();
        }
        node.cluster.drainEvents();
        long droppedOffset = replica.offsets.get(30 * 70);
        assertThat(replica.readHistory(reader -> reader.readRecord(droppedOffset) == null))
                .contains(true);
        assertThat(replica.readHistory(reader -> reader.scanIndexed(droppedOffset, 1) == null))
                .contains(true);
        assertThat(replica.readHistory(reader -> reader.findByKeyHash(TestReplica.getKeyHash(30 * 70))))
                .contains(List.of());
        assertThat(replica.readHistory(reader -> reader.scanIndexed(0, 3000).records())
                        .orElseThrow())
                .hasSizeBetween(30 * 25, 30 * 27);
        assertThat(node.disk.getTotalBytes(TestNode.SHARD_PATH)).isLessThan(node.store.getNextOffset() / 2);
        assertThat(node.storage.getMetrics().retainedKeyCount()).isLessThan(1500);
    }

    @Test
    void keepsFewFilesOpenHoweverLongTheHistoryIs() throws IOException {
        for (int round = 1; round <= 30; round++) {
            replica.applyEntries(100 * round);
            replica.writeCheckpoint();
        }
        for (int start = 0; start < 2; start++) {
            replica.verifyHistory();
            node.cluster.drainEvents();
            List<String> paths = node.disk.findFiles(TestNode.SHARD_PATH);
            assertThat(paths).hasSizeGreaterThan(100);
            // The checkpoint is open too.
            assertThat(paths.stream().mapToInt(node.disk::getDescriptorCount).sum())
                    .isBetween(1, node.sizes.cachedDescriptorCount() + 1);
            node.restartProcess();
        }
    }

    @Test
    void writesFullTablesTogetherUnlessMemoryIsScarce() throws IOException {
        int keyCount = 3 * StorageSizes.DEFAULT.recentKeyCount();
        for (long indexCacheBytes : List.of(256L << 20, 1L << 20)) {
            startNode();
            node.sizes = StorageSizes.createDefault(StorageSizes.DEFAULT.recentKeyCount(), indexCacheBytes);
            node.restartProcess();
            LongStream.range(0, keyCount).forEach(keyHash -> node.store.appendIndexed(keyHash, new ByteWriter()));
            node.cluster.drainEvents();
            boolean waits = indexCacheBytes > 1 << 20;
            assertThat(node.disk.findFiles(TestNode.SHARD_PATH + "index-").isEmpty())
                    .isEqualTo(waits);
            assertThat(node.storage.getMetrics().waitingKeyBytes() > 0).isEqualTo(waits);
            assertThat(LongStream.range(0, keyCount).allMatch(node.store::mightContain))
                    .isTrue();
            node.storage.deleteShard(TestNode.SHARD);
            assertThat(node.storage.getMetrics().waitingKeyBytes()).isZero();
        }
    }

    @Test
    void reportsBacklogUntilWritesCatchUp() {
        replica.applyEntries(1000);
        assertThat(node.store.isBacklogged()).isTrue();
        node.cluster.drainEvents();
        assertThat(node.store.isBacklogged()).isFalse();
    }

    private void useDefaultSizes() throws IOException {
        node.sizes = StorageSizes.DEFAULT;
        node.restartProcess();
    }

    private static int computeChecksum(TestReplica target, long offset) {
        return target.readHistory(reader -> reader.computeChecksumBefore(offset))
                .orElseThrow();
    }

    private static boolean isAccepted(HistoryReader reader, long offset) {
        try {
            return reader.readRecord(offset) != null;
        } catch (MalformedDataException _) {
            return false;
        }
    }
}
