package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.DiskState;
import io.sagaledger.storage.file.SpaceAwaitingFileSystem;
import java.io.IOException;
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

    private boolean commitRecord() {
        long position = node.storage.getWal().appendRecord(new byte[1], new byte[100]);
        node.storage.getWal().requestSync();
        return node.waitUntil(() -> node.syncedPosition == position);
    }
}
