package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The history of a shard that starts with records of bytes and continues with rows, as after an upgrade. */
class RowHistoryTest {
    private static final int FIRST_ROW_ENTRY = 30;

    private TestCluster cluster;
    private TestReplica replica;
    private TestReplica other;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(1, 3);
        replica = new TestReplica(cluster.nodes.get(0), FIRST_ROW_ENTRY);
        other = new TestReplica(cluster.nodes.get(1), FIRST_ROW_ENTRY);
    }

    @Test
    void writesIdenticalFilesDespiteCheckpointsRestartsAndSnapshots() throws IOException {
        for (int endEntry = 1; endEntry < 3000; endEntry += 1 + cluster.random.nextInt(90)) {
            replica.applyEntries(endEntry);
            switch (cluster.random.nextInt(3)) {
                case 0 -> {
                    other.applyEntries(endEntry);
                    other.writeCheckpoint();
                }
                case 1 -> {
                    replica.writeCheckpoint();
                    assertThat(other.installSnapshot(0)).isTrue();
                }
                default -> {
                    other.applyEntries(endEntry);
                    other.node.recoverFromCrash();
                    other.loadCheckpoint();
                    other.applyEntries(endEntry);
                }
            }
            assertThat(other.offsets).isEqualTo(replica.offsets);
            other.verifyHistory();
        }
        replica.writeCheckpoint();
        other.writeCheckpoint();
        List<String> paths = replica.node.disk.findFiles(TestNode.SHARD_PATH + "history-");
        assertThat(paths).hasSizeGreaterThan(10);
        for (String path : paths) {
            assertThat(other.node.disk.getContent(path)).isEqualTo(replica.node.disk.getContent(path));
        }
        assertThat(other.node.warnings).isEmpty();
    }

    @Test
    void acceptsExactlyTheOffsetsOfRecords() {
        List<Long> offsets = new ArrayList<>();
        for (int index = 0; index < 5000; index++) {
            // The first blocks are constant, and so have only one byte per record.
            offsets.add(replica.node.store.appendRow(1, new long[] {index < 2000 ? 7 : cluster.random.nextInt()}, 1));
        }
        cluster.drainEvents();
        LongStream candidates = LongStream.range(-5, replica.node.store.getNextOffset() + 2000);
        assertThat(replica.readHistory(reader -> candidates
                        .filter(offset -> isAccepted(reader, offset))
                        .boxed()
                        .toList()))
                .contains(offsets);
    }

    @Test
    void readsEachColumnOfAScannedRowAlone() {
        List<long[]> rows = new ArrayList<>();
        for (int index = 0; index < 2000; index++) {
            long random = cluster.random.nextLong();
            // Zero, constant and random columns, one with outliers, and columns that can refer to earlier ones.
            rows.add(new long[] {0, 7, random, random + 5, index % 97 == 0 ? random : index % 4, random + 9, index});
            replica.node.store.appendRow(1 + index % 3, rows.getLast(), rows.getLast().length);
        }
        cluster.drainEvents();

        List<long[]> scannedRows = new ArrayList<>();
        replica.readHistory(reader -> reader.scanRecords(
                0,
                Long.MAX_VALUE,
                record -> scannedRows.add(LongStream.range(0, 7)
                        .map(column -> record.readColumn((int) column))
                        .toArray())));

        assertThat(scannedRows).containsExactlyElementsOf(rows);
    }

    @Test
    void keepsCursorsAndTheirChecksumsValidWhenBlocksAreStored() {
        List<Long> cursors = new ArrayList<>();
        List<Integer> checksums = new ArrayList<>();
        for (int endEntry = 1; endEntry <= 700; endEntry++) {
            replica.applyEntries(endEntry);
            long cursor = replica.node.store.getNextOffset();
            cursors.add(cursor);
            checksums.add(replica.readHistory(reader -> reader.computeChecksumBefore(cursor))
                    .orElseThrow());
        }
        replica.applyEntries(1200);
        assertThat(checksums).doesNotHaveDuplicates().doesNotContain(HistoryReader.UNKNOWN_CHECKSUM);
        assertThat(replica.readHistory(reader ->
                        cursors.stream().map(reader::computeChecksumBefore).toList()))
                .contains(checksums);
        assertThat(replica.readHistory(reader -> cursors.stream()
                        .map(cursor -> reader.scanIndexed(cursor, 1)
                                .records()
                                .getFirst()
                                .keyHash())
                        .toList()))
                .contains(listKeyHashes(1, 701));
    }

    @Test
    void givesAFollowerTheRecordsAndChecksumsOfAReplicaWithoutOne() {
        long cursor = 0;
        int startEntry = 0;
        List<Long> cursors = new ArrayList<>();
        List<Integer> checksums = new ArrayList<>();
        for (int endEntry = 400; endEntry <= 4000; endEntry += 400) {
            replica.applyEntries(endEntry);
            long startOffset = cursor;
            assertThat(replica.readHistory(reader -> scanKeyHashes(reader, startOffset)))
                    .contains(listKeyHashes(startEntry, endEntry));
            cursors.add(startOffset);
            checksums.add(replica.readHistory(reader -> reader.computeChecksumBefore(startOffset))
                    .orElseThrow());
            cursor = replica.node.store.getNextOffset();
            startEntry = endEntry;
        }
        replica.verifyHistory();

        other.applyEntries(startEntry);
        assertThat(other.readHistory(reader ->
                        cursors.stream().map(reader::computeChecksumBefore).toList()))
                .contains(checksums);
    }

    @Test
    void readsOpenBlockAsItWasWhenTheReadWasSubmitted() {
        replica.applyEntries(100);
        AtomicReference<List<Long>> keyHashes = new AtomicReference<>();
        replica.node.store.readHistory(reader -> scanKeyHashes(reader, 0), keyHashes::set, () -> {});
        replica.applyEntries(1000);
        cluster.drainEvents();
        assertThat(keyHashes.get()).isEqualTo(listKeyHashes(0, 100));
    }

    @Test
    void reportsRecordsOfPartlyDeletedBlockAsDropped() throws IOException {
        for (int round = 1; round <= 40; round++) {
            replica.node.store.advanceTime(round, round - 10, round - 10);
            replica.applyEntries(100 * round);
            replica.writeCheckpoint();
            if (round % 3 == 0) {
                for (String path : replica.node.disk.findFiles(TestNode.SHARD_PATH + "index-")) {
                    replica.node.disk.deleteIfExists(path);
                }
                replica.node.restartProcess();
            }
            long droppedCount = replica.readHistory(reader -> replica.offsets.stream()
                            .takeWhile(offset -> reader.readRecord(offset) == null)
                            .count())
                    .orElseThrow();
            assertThat(droppedCount).isBetween(100L * (round - 16), Math.max(0, 100L * (round - 11)));
            assertThat(replica.isHistoryReadable((int) droppedCount)).isTrue();
        }
    }

    @Test
    void visitsEveryRecordFromAnyOffset() {
        replica.applyEntries(1000);
        for (int entry = 0; entry < 1000; entry += 7) {
            long minOffset = replica.offsets.get(entry);
            Optional<List<Long>> visited = replica.readHistory(reader -> {
                List<HistoryRecord> records = new ArrayList<>();
                reader.visitRecords(minOffset, (_, record) -> records.add(record));
                return records.stream()
                        .filter(HistoryRecord::indexed)
                        .map(HistoryRecord::keyHash)
                        .toList();
            });
            assertThat(visited.orElseThrow())
                    .endsWith(listKeyHashes(entry, 1000).toArray(Long[]::new));
        }
    }

    @Test
    void readsRecordOfTypicalBlockWithOneFileRead() throws IOException {
        replica.node.sizes = StorageSizes.DEFAULT;
        replica.node.restartProcess();
        List<Long> offsets = new ArrayList<>();
        for (int index = 0; index < 50_000; index++) {
            long[] row = cluster.random.longs(3, 0, 1L << 56).toArray();
            offsets.add(replica.node.store.appendRow(1 + index % 4, row, row.length));
        }
        cluster.drainEvents();
        for (int index = 0; index < 20_000; index += 97) {
            long offset = offsets.get(index);
            long readCount = replica.node.disk.getReadCount();
            assertThat(replica.readHistory(reader -> reader.readRecord(offset).rowType()))
                    .contains(1 + index % 4);
            assertThat(replica.node.disk.getReadCount()).isEqualTo(readCount + 1);
        }
    }

    @Test
    void repairsDamagedBlockFromPeer() throws IOException {
        for (TestReplica target : List.of(replica, other)) {
            target.applyEntries(1000);
            target.writeCheckpoint();
        }
        replica.node.restartProcess();
        replica.node.disk.flipBit(
                replica.node.disk.findFiles(TestNode.SHARD_PATH + "history-").get(3), 2000);
        assertThat(replica.isHistoryReadable(0)).isFalse();
        cluster.drainEvents();
        replica.verifyHistory();
    }

    private static List<Long> scanKeyHashes(HistoryReader reader, long offset) {
        return reader.scanIndexed(offset, Integer.MAX_VALUE).records().stream()
                .map(HistoryRecord::keyHash)
                .toList();
    }

    private static List<Long> listKeyHashes(int firstEntry, int endEntry) {
        return LongStream.range(firstEntry, endEntry)
                .map(TestReplica::getKeyHash)
                .boxed()
                .toList();
    }

    private static boolean isAccepted(HistoryReader reader, long offset) {
        try {
            return reader.readRecord(offset) != null;
        } catch (MalformedDataException _) {
            return false;
        }
    }
}
