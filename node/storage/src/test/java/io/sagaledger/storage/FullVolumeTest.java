package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.AbandonedTail;
import io.sagaledger.consensus.DiskState;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.storage.file.SpaceAwaitingFileSystem;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FullVolumeTest {
    private static final int ENTRY_COUNT = 400;

    private final TestNode node = new TestCluster(1, 1).nodes.getFirst();
    private int retryCount;

    FullVolumeTest() throws IOException {
        node.fileSystemDecorator = disk -> new SpaceAwaitingFileSystem(disk, _ -> retryCount++);
    }

    @Test
    void startsAndKeepsEveryRecordWhileMostWritesFindNoSpace() throws IOException {
        node.disk.setFull(() -> node.cluster.random.nextInt(4) > 0);
        node.restartProcess();
        var replica = new TestReplica(node);

        for (int entry = 1; entry <= ENTRY_COUNT; entry++) {
            replica.applyEntries(entry);
            assertThat(commitRecord()).isTrue();
        }
        assertThat(replica.writeCheckpoint()).isTrue();
        node.recoverFromCrash();

        assertThat(retryCount).isGreaterThan(ENTRY_COUNT);
        assertThat(node.diskState).isEqualTo(DiskState.INTACT);
        assertThat(node.replayedRecords).hasSize(ENTRY_COUNT);
        replica.loadCheckpoint();
        assertThat(replica.offsets).hasSize(ENTRY_COUNT);
        replica.verifyRecords();
    }

    @Test
    void stopsWithoutARetryIfASyncFindsNoSpace() throws IOException {
        node.restartProcess();
        assertThat(commitRecord()).isTrue();
        node.cluster.drainEvents();

        // The write of the batch succeeds.
        node.disk.failAfter(1);

        assertThat(commitRecord()).isFalse();
        assertThat(node.fatalError).hasMessage("No space left on device");
        assertThat(retryCount).isZero();
    }

    @Test
    void waitsForSpaceToSaveAnAbandonedTail() throws IOException {
        node.restartProcess();
        var tail = new AbandonedTail(0, 1, 0, List.of(new LogEntry(1, 1, 0, 0, new byte[100])));
        // The creation, the write and the rename each fail once.
        var attemptCount = new AtomicInteger();
        node.disk.setFull(() -> attemptCount.getAndIncrement() % 2 == 0);

        String name = node.storage.saveAbandonedTail(tail);

        assertThat(retryCount).isEqualTo(3);
        assertThat(node.storage.listAbandonedTails()).containsExactly(name);
    }

    private boolean commitRecord() {
        long position = node.storage.getWal().appendRecord(new byte[1], new byte[100]);
        node.storage.getWal().requestSync();
        return node.waitUntil(() -> node.syncedPosition == position);
    }
}
