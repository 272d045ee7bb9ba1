package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LogMemoryTest {
    private static final long MAX_LOG_BYTES = 50_000;

    private final TestCluster cluster = TestCluster.startBalanced(1, 2);
    private final TestNode owner =
            cluster.nodes.stream().filter(node -> node.ownsGroup(0)).findFirst().orElseThrow();
    private final List<TestNode> followers = cluster.getMemberNodes(0).stream()
            .filter(node -> !node.ownsGroup(0) && !node.ownsGroup(1))
            .toList();

    @Test
    void followerThatWritesNoCheckpointStopsAtTheLimitAndResumesAfterOne() {
        cluster.maxLogBytes = MAX_LOG_BYTES;
        TestNode slow = followers.getFirst();

        commitEntries(cluster.getMemberNodes(0).stream()
                .filter(node -> node.id != slow.id)
                .toList());

        assertThat(countLogBytes(slow)).isBetween(MAX_LOG_BYTES, MAX_LOG_BYTES * 3 / 2);
        slow.writeCheckpoint(0);
        cluster.runUntil(
                () -> slow.delivered.get(0).index() == owner.delivered.get(0).index());
    }

    @Test
    void restartDoesNotLoadCheckpointedEntriesThatAnIdleGroupKeptInTheWal() {
        commitEntries(cluster.getMemberNodes(0));
        TestNode restarted = followers.getFirst();
        assertThat(restarted.disk.records).hasSizeGreaterThan(200);

        restarted.crashProcess();
        restarted.startProcess();

        assertThat(countLogBytes(restarted)).isLessThan(MAX_LOG_BYTES);
        cluster.runUntil(() ->
                restarted.delivered.get(0).index() == owner.delivered.get(0).index());
        assertThat(restarted.snapshotCount).isZero();
    }

    /** Commits 200 kB to group 0. */
    private void commitEntries(List<TestNode> checkpointingNodes) {
        cluster.payloadBytes = 1_000;
        for (int count = 1; count <= 200; count++) {
            owner.proposeEntry(0);
            cluster.runFor(50);
            if (count % 10 == 0) {
                checkpointingNodes.forEach(node -> node.writeCheckpoint(0));
            }
        }
        cluster.runFor(500);
    }

    private static long countLogBytes(TestNode node) {
        return node.consensus.getMetrics().stream()
                .mapToLong(GroupMetrics::logBytes)
                .sum();
    }
}
