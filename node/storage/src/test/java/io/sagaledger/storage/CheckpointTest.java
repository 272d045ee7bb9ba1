package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sagaledger.consensus.LogPosition;
import io.sagaledger.storage.checkpoint.CheckpointFiles;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CheckpointTest {
    @Test
    void recoversConsistentStateAfterCrashAtEveryOperation() throws IOException {
        boolean crashed = true;
        for (int operationCount = 0; crashed; operationCount++) {
            TestNode node = new TestCluster(operationCount, 1).nodes.getFirst();
            TestReplica replica = new TestReplica(node);
            node.disk.failAfter(operationCount);
            int durableCount = 0;
            while (durableCount < 300 && node.fatalError == null) {
                replica.applyEntries(durableCount + 75);
                durableCount += replica.writeCheckpoint() ? 75 : 0;
            }
            crashed = node.disk.hasFailed();
            List<Long> expectedOffsets = replica.offsets;

            node.recoverFromCrash();
            node.recoverFromCrash();
            replica.loadCheckpoint();

            assertThat(replica.offsets.size()).isIn(durableCount, durableCount + 75);
            assertThat(node.storage.getCheckpointPosition(TestNode.SHARD).index())
                    .isEqualTo(replica.offsets.size());
            replica.verifyHistory();
            replica.applyEntries(expectedOffsets.size());
            assertThat(replica.offsets).isEqualTo(expectedOffsets);
            node.cluster.drainEvents();
            replica.verifyHistory();
            assertThat(node.warnings).isEmpty();
        }
    }

    @Test
    void discardsKeysAppendedAfterCheckpoint() throws IOException {
        TestNode node = new TestCluster(1, 1).nodes.getFirst();
        TestReplica replica = new TestReplica(node);
        replica.applyEntries(21);
        replica.writeCheckpoint();
        for (int keyHash = -500; keyHash < 0; keyHash++) {
            node.store.appendIndexed(keyHash, TestReplica.createRecord(new byte[11]));
        }
        node.cluster.drainEvents();
        node.restartProcess();
        replica.applyEntries(60);
        replica.writeCheckpoint();
        node.rebootHost();
        replica.verifyHistory();
        assertThat(replica.readHistory(reader -> LongStream.range(-500, 0)
                        .allMatch(keyHash -> reader.findByKeyHash(keyHash).isEmpty())))
                .contains(true);
    }

    @Test
    void indexesNoKeyAgainAtAStartFromACheckpoint() throws IOException {
        for (int entryCount = 1; entryCount < 30; entryCount++) {
            TestNode node = new TestCluster(1, 1).nodes.getFirst();
            TestReplica replica = new TestReplica(node);
            replica.applyEntries(entryCount);
            replica.writeCheckpoint();
            node.cluster.drainEvents();
            List<String> expectedRuns = node.disk.findFiles(TestNode.SHARD_PATH + "index");

            node.restartProcess();

            assertThat(node.disk.findFiles(TestNode.SHARD_PATH + "index")).isEqualTo(expectedRuns);
            replica.loadCheckpoint();
            replica.verifyHistory();
        }
    }

    @Test
    void doesNotReportCheckpointAfterFailedSync() throws IOException {
        TestNode node = new TestCluster(1, 1).nodes.getFirst();
        TestReplica replica = new TestReplica(node);
        replica.applyEntries(50);
        node.cluster.drainEvents();
        node.disk.failNextSync();
        assertThat(replica.writeCheckpoint()).isFalse();
        assertThat(node.fatalError).hasMessage("Input/output error");
    }

    @Test
    void startsFromInitialStateWhicheverCheckpointByteIsDamaged() throws IOException {
        TestNode node = new TestCluster(1, 1).nodes.getFirst();
        TestReplica replica = new TestReplica(node);
        replica.applyEntries(70);
        replica.writeCheckpoint();
        MemoryDisk original = node.disk.createCopy();
        String path = TestNode.SHARD_PATH + CheckpointFiles.FILE_NAME;
        for (int position = 0; position < original.getContent(path).length; position++) {
            for (boolean truncated : List.of(false, true)) {
                node.disk = original.createCopy();
                if (truncated) {
                    node.disk.openFile(path).truncate(position);
                } else {
                    node.disk.flipBit(path, position);
                }
                node.restartProcess();
                assertThat(node.storage.getCheckpointPosition(TestNode.SHARD)).isEqualTo(LogPosition.INITIAL);
                assertThat(node.disk.findFiles(TestNode.SHARD_PATH)).isEmpty();
            }
        }
    }

    @Test
    void keepsCheckpointAndWalWhicheverReadOfTheStartFails() throws IOException {
        TestNode node = new TestCluster(1, 1).nodes.getFirst();
        TestReplica replica = new TestReplica(node);
        replica.applyEntries(70);
        replica.writeCheckpoint();
        node.storage.getWal().appendRecord(new byte[3], new byte[100]);
        node.storage.getWal().requestSync();
        node.cluster.drainEvents();
        LogPosition position = node.storage.getCheckpointPosition(TestNode.SHARD);
        MemoryDisk original = node.disk.createCopy();

        int skippedCount = 0;
        for (boolean failed = true; failed; skippedCount++) {
            node.disk = original.createCopy();
            node.disk.failOneRead(skippedCount);
            // The start may fail or succeed.
            var _ = catchThrowable(node::restartProcess);
            failed = node.disk.hasFailedRead();
            node.disk = node.disk.createCopy();

            node.restartProcess();

            assertThat(node.storage.getCheckpointPosition(TestNode.SHARD))
                    .as("read %d", skippedCount)
                    .isEqualTo(position);
            assertThat(node.replayedRecords).as("read %d", skippedCount).hasSize(1);
        }
        assertThat(skippedCount).isGreaterThan(3);
    }

    @Test
    void reopensDeletedShardWhileItsTasksAreQueued() throws IOException {
        TestNode node = new TestCluster(1, 1).nodes.getFirst();
        TestReplica replica = new TestReplica(node);
        replica.applyEntries(100);
        replica.writeCheckpoint();
        replica.applyEntries(200);
        node.storage.deleteShard(TestNode.SHARD);
        assertThat(node.storage.listShards()).isEmpty();
        node.openShard();
        node.cluster.drainEvents();
        assertThat(node.storage.listShards()).containsExactly(TestNode.SHARD);
        assertThat(node.disk.findFiles(TestNode.SHARD_PATH)).isEmpty();
        assertThat(node.fatalError).isNull();
    }
}
