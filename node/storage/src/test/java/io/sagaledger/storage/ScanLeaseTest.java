package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.machine.HistoryReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scans a history whose oldest files are being deleted. Each round takes one second and one millisecond of log time. */
class ScanLeaseTest {
    private static final int ENTRIES_PER_ROUND = 10;
    private static final int RETAINED_ROUND_COUNT = 100;

    private final List<Long> scannedKeyHashes = new ArrayList<>();
    private TestCluster cluster;
    private TestNode node;
    private TestReplica replica;
    private int round;
    private long scanOffset;

    @BeforeEach
    void fillHistory() throws IOException {
        cluster = new TestCluster(1, 2);
        node = cluster.nodes.getFirst();
        replica = new TestReplica(node);
        while (round < 2 * RETAINED_ROUND_COUNT) {
            runRound();
        }
    }

    @Test
    void replayFromOldestRecordReachesEndAlthoughItStartsSlowly() {
        assertThat(scanRecords(1)).isTrue();
        for (int slowRound = 0; slowRound < 3; slowRound++) {
            runRound();
            assertThat(scanRecords(1)).isTrue();
        }
        while (scanOffset < node.store.getNextOffset()) {
            runRound();
            assertThat(scanRecords(ENTRIES_PER_ROUND + 5)).isTrue();
        }

        int endEntry = replica.offsets.size();
        assertThat(scannedKeyHashes)
                .hasSizeGreaterThan(2 * RETAINED_ROUND_COUNT * ENTRIES_PER_ROUND)
                .isEqualTo(LongStream.range(endEntry - scannedKeyHashes.size(), endEntry)
                        .map(TestReplica::getKeyHash)
                        .boxed()
                        .toList());
    }

    @Test
    void scanContinuesWhenWholeHistoryExpiresAtOnce() {
        scanRecords(1);
        node.store.advanceTime(round, round, round);
        replica.writeCheckpoint();
        while (scanOffset < node.store.getNextOffset()) {
            cluster.runFor(Duration.ofSeconds(10));
            assertThat(scanRecords(50)).isTrue();
        }

        cluster.runFor(Duration.ofSeconds(70));
        assertThat(countHistoryFiles()).isLessThanOrEqualTo(2);
    }

    @Test
    void stalledScanIsCutOffAfterBoundedGrowth() {
        // The limit is four files above the size at the first delayed deletion, which includes the expired files.
        int unleasedFileCount = countHistoryFiles();
        scanRecords(1);
        int stalledRoundCount = 0;
        for (; scanRecords(0); stalledRoundCount++) {
            runRound();
            assertThat(countHistoryFiles()).isLessThanOrEqualTo(unleasedFileCount + 6);
        }
        assertThat(stalledRoundCount).isGreaterThan(3);
    }

    @Test
    void newScanDoesNotStartInFileThatOnlyALeaseKeeps() {
        scanRecords(1);
        node.store.advanceTime(round, round - 10, round - 10);
        replica.writeCheckpoint();

        HistoryReader.Scan newScan =
                replica.readHistory(reader -> reader.scanIndexed(0, 1000)).orElseThrow();
        assertThat(newScan.records()).hasSizeBetween(10 * ENTRIES_PER_ROUND, 15 * ENTRIES_PER_ROUND);
        assertThat(scanRecords(1)).isTrue();
    }

    @Test
    void checkpointsOmitLeasedFilesAfterCutoffMovesBackwards() throws IOException {
        scanRecords(1);
        node.store.advanceTime(round, round - 10, round - 10);
        replica.writeCheckpoint();
        node.store.advanceTime(round, Long.MIN_VALUE, Long.MIN_VALUE);
        replica.writeCheckpoint();

        assertRestartFindsNoMissingFile();
    }

    @Test
    void installedSnapshotKeepsLeaseAndOmitsLeasedFiles() throws IOException {
        scanRecords(1);
        node.store.advanceTime(round, round - 10, round - 10);
        replica.writeCheckpoint();
        TestReplica source = new TestReplica(cluster.nodes.getLast());
        source.applyEntries(replica.offsets.size() + 1);
        source.writeCheckpoint();

        assertThat(replica.installSnapshot(source.node.id)).isTrue();
        assertThat(scanRecords(1)).isTrue();
        assertRestartFindsNoMissingFile();
    }

    private void assertRestartFindsNoMissingFile() throws IOException {
        cluster.runFor(Duration.ofSeconds(70));
        assertThat(scanRecords(1)).isFalse();
        node.rebootHost();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(node.warnings).isEmpty();
        assertThat(replica.isHistoryReadable(replica.offsets.size() - 5 * ENTRIES_PER_ROUND))
                .isTrue();
    }

    private void runRound() {
        node.store.advanceTime(round, round - RETAINED_ROUND_COUNT, round - RETAINED_ROUND_COUNT);
        replica.applyEntries(++round * ENTRIES_PER_ROUND);
        replica.writeCheckpoint();
        cluster.runFor(Duration.ofSeconds(1));
    }

    /** Returns false if the scan's position was deleted. */
    private boolean scanRecords(int limit) {
        Optional<HistoryReader.Scan> scan = replica.readHistory(
                        reader -> Optional.ofNullable(reader.scanIndexed(scanOffset, limit)))
                .orElseThrow();
        scan.ifPresent(page -> {
            page.records().forEach(record -> scannedKeyHashes.add(record.keyHash()));
            scanOffset = page.nextOffset();
        });
        return scan.isPresent();
    }

    private int countHistoryFiles() {
        return node.disk.findFiles(TestNode.SHARD_PATH + "history-").size();
    }
}
