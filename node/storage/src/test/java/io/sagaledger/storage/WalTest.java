package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.LittleEndian;
import io.sagaledger.consensus.DiskState;
import io.sagaledger.storage.file.MappedWitness;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WalTest {
    private TestNode node;

    @BeforeEach
    void startNode() throws IOException {
        node = new TestCluster(1, 1).nodes.getFirst();
    }

    @Test
    void startsIntactAndEmptyAfterFormat() {
        assertThat(node.diskState).isEqualTo(DiskState.INTACT);
        assertThat(node.replayedRecords).isEmpty();
    }

    @Test
    void replaysRecordsAcrossSegmentsAndRestarts() throws IOException {
        for (int start = 0; start < 600; start += 200) {
            commitRecords(start, start + 200);
            node.restartProcess();
            assertThat(node.diskState).isEqualTo(DiskState.INTACT);
            assertThat(getReplayedNumbers()).isEqualTo(listNumbers(0, start + 200));
        }
    }

    @Test
    void storesRecordLargerThanSegment() throws IOException {
        node.storage.getWal().appendRecord(new byte[3], new byte[100_000]);
        commitRecords(0, 2);
        node.rebootHost();
        assertThat(node.replayedRecords).hasSize(3);
        assertThat(node.replayedRecords.getFirst()).hasSize(100_003);
    }

    @Test
    void commitsWaitingRequestsWithOneSync() {
        for (int number = 0; number < 10; number++) {
            appendRecord(number);
            node.storage.getWal().requestSync();
        }
        node.cluster.drainEvents();
        assertThat(node.syncedPosition).isEqualTo(10);
        assertThat(node.storage.getMetrics().walSyncCount()).isEqualTo(1);
    }

    @Test
    void repeatsRebootedDiskStateUntilFirstSync() throws IOException {
        commitRecords(0, 100);
        node.rebootHost();
        node.storage.getWal().releaseBefore(90);
        node.cluster.drainEvents();
        node.restartProcess();
        assertThat(node.diskState).isEqualTo(DiskState.UNWITNESSED);
        commitRecords(100, 101);
        node.restartProcess();
        assertThat(node.diskState).isEqualTo(DiskState.INTACT);
    }

    @Test
    void distinguishesRebootFromOldCopyByTheDiskWitness(@TempDir Path directory) throws IOException {
        node.diskWitness = MappedWitness.open(directory.resolve("witness"));
        node.restartProcess();
        commitRecords(0, 5);
        MemoryDisk oldCopy = node.disk.createCopy();
        commitRecords(5, 10);
        node.cluster.runUntil(() -> readDiskWitnessPosition() == 10);

        node.rebootHost();
        assertThat(node.diskState).isEqualTo(DiskState.UNVERIFIED);

        node.disk = oldCopy;
        node.rebootHost();
        assertThat(node.diskState).isEqualTo(DiskState.LOST);

        commitRecords(5, 6);
        node.rebootHost();
        assertThat(node.diskState).isEqualTo(DiskState.UNVERIFIED);
    }

    @Test
    void acceptsDiskWitnessWhoseBatchWasReleased(@TempDir Path directory) throws IOException {
        node.diskWitness = MappedWitness.open(directory.resolve("witness"));
        node.restartProcess();
        commitRecords(0, 600);
        node.storage.getWal().releaseBefore(590);
        commitRecords(600, 601);
        long witnessedPosition = readDiskWitnessPosition();

        node.rebootHost();

        assertThat((long) getReplayedNumbers().getFirst()).isGreaterThan(witnessedPosition);
        assertThat(node.diskState).isEqualTo(DiskState.UNVERIFIED);
    }

    private long readDiskWitnessPosition() {
        return ((MappedWitness) node.diskWitness).readMark().position();
    }

    @Test
    void treatsEmptyDirectoryAsLost() throws IOException {
        node.disk = new MemoryDisk();
        node.rebootHost();
        assertThat(node.diskState).isEqualTo(DiskState.LOST);
        commitRecords(0, 1);
        node.restartProcess();
        assertThat(node.diskState).isEqualTo(DiskState.INTACT);
    }

    @Test
    void detectsOldCopyAndRepeatsDiskStateAfterReboot() throws IOException {
        commitRecords(0, 5);
        MemoryDisk oldCopy = node.disk.createCopy();
        commitRecords(5, 6);
        node.disk = oldCopy;
        node.restartProcess();
        assertThat(node.diskState).isEqualTo(DiskState.LOST);
        node.rebootHost();
        assertThat(node.diskState).isEqualTo(DiskState.LOST);
        assertThat(getReplayedNumbers()).isEqualTo(listNumbers(0, 5));
    }

    @Test
    void detectsOldCopyThatIsLongerThanWitnessedLog() throws IOException {
        commitRecords(0, 50);
        MemoryDisk oldCopy = node.disk.createCopy();
        node.disk = new MemoryDisk();
        node.restartProcess();
        commitRecords(0, 3);
        node.disk = oldCopy;
        node.restartProcess();
        assertThat(node.diskState).isEqualTo(DiskState.LOST);
    }

    @Test
    void stopsWithoutAcknowledgingOrRetryingAfterFailedSync() {
        commitRecords(0, 3);
        node.cluster.drainEvents();
        long syncCount = node.disk.getSyncCount();
        node.disk.failNextSync();
        commitRecords(3, 6);
        node.cluster.drainEvents();
        assertThat(node.fatalError).hasMessage("Input/output error");
        assertThat(node.syncedPosition).isEqualTo(3);
        assertThat(node.disk.getSyncCount()).isEqualTo(syncCount);
    }

    @Test
    void rewritesCachedBatchWhoseSyncFailed() throws IOException {
        commitRecords(0, 3);
        node.cluster.drainEvents();
        node.disk.failNextSync();
        commitRecords(3, 4);
        node.restartProcess();
        assertThat(getReplayedNumbers()).isEqualTo(listNumbers(0, 4));
        node.rebootHost();
        assertThat(getReplayedNumbers()).isEqualTo(listNumbers(0, 4));
    }

    @Test
    void shrinksAfterRelease() throws IOException {
        commitRecords(0, 2000);
        node.storage.getWal().releaseBefore(2000);
        node.cluster.drainEvents();
        assertThat(node.disk.getTotalBytes("wal/")).isLessThanOrEqualTo(3L * node.sizes.walSegmentBytes());
        node.restartProcess();
        assertThat(node.diskState).isEqualTo(DiskState.INTACT);
        assertThat(getReplayedNumbers()).endsWith(1999);
    }

    @Test
    void keepsAcknowledgedRecordsAfterCrashAtEveryOperation() throws IOException {
        boolean crashed = true;
        for (int operationCount = 0; crashed; operationCount++) {
            node = new TestCluster(operationCount, 1).nodes.getFirst();
            node.disk.failAfter(operationCount);
            int acknowledgedCount = 0;
            while (acknowledgedCount < 250 && commitRecords(acknowledgedCount, acknowledgedCount + 1)) {
                acknowledgedCount++;
                node.storage.getWal().releaseBefore(acknowledgedCount - 9L);
            }
            crashed = node.disk.hasFailed();
            crashDuringRecovery();
            node.recoverFromCrash();
            assertThat(node.diskState)
                    .as("operationCount=%d, %s", operationCount, node.warnings)
                    .isEqualTo(DiskState.INTACT);
            assertThat(getReplayedNumbers()
                            .containsAll(listNumbers(Math.max(0, acknowledgedCount - 10), acknowledgedCount)))
                    .isTrue();
        }
    }

    @Test
    void neverHidesLossFromBitFlipTruncationOrDeletion() throws IOException {
        for (int seed = 0; seed < 600; seed++) {
            node = new TestCluster(seed, 1).nodes.getFirst();
            commitRecords(0, 100);
            List<String> paths = node.disk.findFiles("wal/");
            String path = paths.get(node.cluster.random.nextInt(paths.size()));
            int position = node.cluster.random.nextInt(node.disk.getContent(path).length);
            switch (seed % 4) {
                case 0 -> node.disk.deleteIfExists(path);
                case 1 -> node.disk.openFile(path).truncate(position);
                default -> node.disk.flipBit(path, position);
            }
            boolean witnessLost = seed % 3 == 0;
            if (witnessLost) {
                node.writeMark(null);
            }
            node.restartProcess();
            List<Integer> replayed = getReplayedNumbers();
            assertThat(replayed).isEqualTo(listNumbers(0, replayed.size()));
            if (!witnessLost) {
                assertThat(replayed.size() == 100 || node.diskState == DiskState.LOST)
                        .as("seed=%d", seed)
                        .isTrue();
            } else if (seed % 4 > 1 && replayed.size() < 99) {
                // Without a witness, only damage to the end of the log can pass for a torn write.
                assertThat(node.diskState).as("seed=%d", seed).isEqualTo(DiskState.LOST);
            }
            commitRecords(0, 1);
            node.restartProcess();
            assertThat(node.diskState).isEqualTo(DiskState.INTACT);
        }
    }

    private void crashDuringRecovery() {
        node.disk.failAfter(node.cluster.random.nextInt(20));
        try {
            node.restartProcess();
        } catch (IOException error) {
            assertThat(node.disk.hasFailed()).as("error=%s", error).isTrue();
        }
    }

    private long appendRecord(int number) {
        byte[] header = new byte[Integer.BYTES];
        LittleEndian.putInt(header, 0, number);
        return node.storage.getWal().appendRecord(header, TestReplica.createContent(number));
    }

    /** Syncs each record separately, and returns whether all were acknowledged. */
    private boolean commitRecords(int startNumber, int endNumber) {
        boolean acknowledged = true;
        for (int number = startNumber; number < endNumber; number++) {
            long position = appendRecord(number);
            node.storage.getWal().requestSync();
            acknowledged &= node.waitUntil(() -> node.syncedPosition == position);
        }
        return acknowledged;
    }

    private List<Integer> getReplayedNumbers() {
        List<Integer> numbers = new ArrayList<>();
        for (byte[] record : node.replayedRecords) {
            ByteReader reader = new ByteReader(record);
            numbers.add(reader.readInt());
            assertThat(TestReplica.getBytes(reader)).isEqualTo(TestReplica.createContent(numbers.getLast()));
        }
        return numbers;
    }

    private static List<Integer> listNumbers(int start, int end) {
        return IntStream.range(start, end).boxed().toList();
    }
}
