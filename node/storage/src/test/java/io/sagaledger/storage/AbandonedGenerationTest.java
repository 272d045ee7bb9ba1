package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.Generations;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** Node 0 has history that a forced recovery abandoned. Its pages have valid checksums on every replica. */
class AbandonedGenerationTest {
    private static final int COMMON_ENTRY_COUNT = 100;
    private static final int ENTRY_COUNT = 1_000;

    private final TestCluster cluster = new TestCluster(1, 3);
    private final TestReplica abandoned = new TestReplica(cluster.nodes.get(0));
    private final TestReplica receiver = new TestReplica(cluster.nodes.get(1));
    private final TestReplica survivor = new TestReplica(cluster.nodes.get(2));

    AbandonedGenerationTest() throws IOException {
        abandoned.applyEntries(COMMON_ENTRY_COUNT);
        abandoned.node.store.appendRecord(TestReplica.createRecord(new byte[33]));
        abandoned.applyEntries(ENTRY_COUNT);
        abandoned.writeCheckpoint();
        startGeneration(survivor);
        survivor.applyEntries(ENTRY_COUNT);
        survivor.writeCheckpoint();
    }

    private static void startGeneration(TestReplica replica) {
        replica.term = Generations.selectFirstTerm(1, 0);
        replica.node.store.setAppliedTerm(replica.term);
    }

    @Test
    void repairsPageFromPeerOfItsOwnGeneration() throws IOException {
        startGeneration(receiver);
        receiver.applyEntries(ENTRY_COUNT);
        receiver.writeCheckpoint();
        String path = selectDivergentFile(receiver);
        byte[] expected = receiver.node.disk.getContent(path).clone();
        receiver.node.disk.flipBit(path, 10);

        cluster.runFor(Duration.ofSeconds(60));

        assertThat(receiver.node.disk.getContent(path)).isEqualTo(expected);
    }

    @Test
    void discardsPagesOfInterruptedCopyFromAbandonedGeneration() {
        interruptCopyOfAbandonedHistory();

        assertThat(receiver.installSnapshot(survivor.node.id)).isTrue();

        for (String path : survivor.node.disk.findFiles(TestNode.SHARD_PATH + "history-")) {
            assertThat(receiver.node.disk.getContent(path)).isEqualTo(survivor.node.disk.getContent(path));
        }
    }

    @Test
    void servesNoPageOfInterruptedCopy() {
        interruptCopyOfAbandonedHistory();
        startGeneration(receiver);
        String path = selectDivergentFile(survivor);
        survivor.node.disk.flipBit(path, 10);
        byte[] damaged = survivor.node.disk.getContent(path).clone();

        cluster.runFor(Duration.ofSeconds(60));

        assertThat(survivor.node.warnings).anyMatch(warning -> warning.contains("is damaged"));
        assertThat(survivor.node.disk.getContent(path)).isEqualTo(damaged);
    }

    private String selectDivergentFile(TestReplica replica) {
        var paths = replica.node.disk.findFiles(TestNode.SHARD_PATH + "history-");
        String path = paths.get(paths.size() / 3);
        assertThat(replica.node.disk.getContent(path)).isNotEqualTo(abandoned.node.disk.getContent(path));
        return path;
    }

    private void interruptCopyOfAbandonedHistory() {
        long historyBytes = abandoned.node.store.getNextOffset();
        AtomicReference<Boolean> outcome = receiver.startInstallation(abandoned.node.id);
        cluster.runUntil(() -> receiver.node.disk.getTotalBytes(TestNode.SHARD_PATH) > historyBytes * 3 / 4);
        cluster.lossProbability = 1;
        cluster.runUntil(() -> outcome.get() != null);
        assertThat(outcome.get()).isFalse();
        cluster.lossProbability = 0;
    }
}
