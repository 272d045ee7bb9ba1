package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest {
    private TestCluster cluster;
    private TestReplica replica;

    private void startCluster(long seed) throws IOException {
        cluster = new TestCluster(seed, 3);
        // Node 0 stays empty, so a repair must move on to the next peer.
        for (TestNode node : cluster.nodes.subList(1, 3)) {
            replica = new TestReplica(node);
            replica.applyEntries(300);
            replica.writeCheckpoint();
        }
        cluster.drainEvents();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsNoWrongRecordAndRecoversFromDamagedHistoryAndIndex(boolean restarted) throws IOException {
        for (int seed = 0; seed < 150; seed++) {
            startCluster(seed);
            for (String prefix : List.of("history-", "history-", "index-")) {
                damageRandomFile(prefix);
            }
            if (restarted) {
                replica.node.restartProcess();
            }
            for (int attempt = 0; attempt < 6 && !replica.isHistoryReadable(0); attempt++) {
                cluster.runFor(Duration.ofSeconds(2));
            }
            replica.verifyHistory();
        }
    }

    @Test
    void rebuildsDamagedRunThatMergeReads() throws IOException {
        startCluster(1);
        List<String> runPaths = replica.node.disk.findFiles(TestNode.SHARD_PATH + "index-");
        assertThat(runPaths).isNotEmpty();
        runPaths.forEach(path -> replica.node.disk.flipBit(path, 10));
        replica.applyEntries(1500);
        cluster.drainEvents();
        replica.verifyHistory();
    }

    @Test
    void restoresMissingSegmentWithoutReadOncePeerIsReachable() throws IOException {
        startCluster(1);
        MemoryDisk disk = replica.node.disk;
        String path = disk.findFiles(TestNode.SHARD_PATH + "history-").get(2);
        byte[] expected = disk.getContent(path);
        disk.deleteIfExists(path);
        cluster.lossProbability = 1;
        replica.node.restartProcess();
        cluster.runFor(Duration.ofSeconds(30));
        cluster.lossProbability = 0;
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(disk.getContent(path)).isEqualTo(expected);
        assertThat(replica.node.storage.getMetrics().repairedRangeCount()).isEqualTo(1);
    }

    @Test
    void recoversFromFilesThatWereDeletedWhileTheyHadNoDescriptor() throws IOException {
        startCluster(1);
        MemoryDisk disk = replica.node.disk;
        for (String prefix : List.of("history-", "index-")) {
            disk.deleteIfExists(disk.findFiles(TestNode.SHARD_PATH + prefix).getFirst());
        }
        assertThat(replica.isHistoryReadable(0)).isFalse();
        for (int attempt = 0; attempt < 6 && !replica.isHistoryReadable(0); attempt++) {
            cluster.runFor(Duration.ofSeconds(2));
        }
        replica.verifyHistory();
        assertThat(replica.node.fatalError).isNull();
    }

    @Test
    void scrubRepairsHistoryThatNoClientReads() throws IOException {
        startCluster(1);
        MemoryDisk disk = replica.node.disk;
        String path = disk.findFiles(TestNode.SHARD_PATH + "history-").getFirst();
        byte[] expected = disk.getContent(path).clone();
        disk.flipBit(path, 10);
        disk.flipBit(path, 3000);
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(disk.getContent(path)).isEqualTo(expected);
        assertThat(replica.node.store.isCheckpointDamaged()).isFalse();
    }

    @Test
    void scrubRequestsTheReplacementOfADamagedCheckpoint() throws IOException {
        for (int seed = 0; seed < 20; seed++) {
            startCluster(seed);
            damageRandomFile("checkpoint");
            cluster.runUntil(replica.node.store::isCheckpointDamaged);
            replica.writeCheckpoint();
            cluster.runFor(Duration.ofSeconds(30));
            assertThat(replica.node.store.isCheckpointDamaged()).isFalse();
        }
    }

    private void damageRandomFile(String prefix) throws IOException {
        MemoryDisk disk = replica.node.disk;
        List<String> paths = disk.findFiles(TestNode.SHARD_PATH + prefix);
        String path = paths.get(cluster.random.nextInt(paths.size()));
        int position = cluster.random.nextInt(disk.getContent(path).length);
        if (cluster.random.nextBoolean()) {
            disk.flipBit(path, position);
        } else {
            disk.openFile(path).truncate(position);
        }
    }
}
