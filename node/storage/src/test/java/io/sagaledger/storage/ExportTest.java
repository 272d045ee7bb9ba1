package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.ShardExport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ExportTest {
    @Test
    void keepsExpiredHistoryUntilTheExportIsClosed() throws IOException {
        TestCluster cluster = new TestCluster(1, 1);
        TestNode node = cluster.nodes.getFirst();
        TestReplica replica = new TestReplica(node);
        replica.applyEntries(300);
        List<ShardExport> exports = new ArrayList<>();
        node.store.createExport(LogPosition.INITIAL, _ -> {}, exports::add, () -> {});
        node.store.advanceTime(2, 1, 1);
        replica.writeCheckpoint();
        cluster.drainEvents();

        ShardExport export = exports.getFirst();
        List<byte[]> blocks = new ArrayList<>();
        export.readBlock(ShardExport.Part.HISTORY, 0, blocks::add, () -> {});
        cluster.drainEvents();
        assertThat(blocks.getFirst()).hasSize((int) export.getSizeBytes(ShardExport.Part.HISTORY));

        assertThat(node.disk.findFiles(TestNode.SHARD_PATH + "history-0-")).hasSize(1);
        export.close();
        replica.writeCheckpoint();
        cluster.drainEvents();
        assertThat(node.disk.findFiles(TestNode.SHARD_PATH + "history-0-")).isEmpty();
    }

    @Test
    void failsWithoutStoppingTheNode() throws IOException {
        TestNode node = new TestCluster(1, 1).nodes.getFirst();
        node.cluster.drainEvents();
        node.disk.failNextSync();
        AtomicBoolean failed = new AtomicBoolean();
        node.store.createExport(LogPosition.INITIAL, _ -> {}, _ -> {}, () -> failed.set(true));

        assertThat(node.waitUntil(failed::get)).isTrue();
        assertThat(new TestReplica(node).writeCheckpoint()).isTrue();
    }
}
