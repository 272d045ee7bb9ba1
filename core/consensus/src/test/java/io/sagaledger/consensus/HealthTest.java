package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HealthTest {
    private static final int GROUP_COUNT = 5;

    private final TestCluster cluster = TestCluster.startBalanced(1, GROUP_COUNT);
    private final TestNode faulty = cluster.getNode(1);

    @Test
    void fullReplicaHandsOverStopsAppendingAndAnswersRecovery() {
        setProcessHealth(faulty, Health.DISK_FULL);
        cluster.runUntil(() -> cluster.findOwner(1) != NodeIds.NONE && cluster.findOwner(1) != faulty.id);
        LogPosition position = faulty.delivered.get(0);
        cluster.commitEntries(0, 10);
        assertThat(faulty.delivered.get(0)).isEqualTo(position);

        // With site 4 away, the recovery of site 3 needs the replies of all three others.
        cluster.getNode(4).crashProcess();
        cluster.getNode(3).restartWithDisk(new TestDisk(), DiskState.LOST);
        cluster.runFor(5_000);
        assertThat(cluster.getNode(3).statuses.get(0).recovering()).isFalse();

        cluster.getNode(4).startProcess();
        setProcessHealth(faulty, Health.HEALTHY);
        cluster.runUntil(() -> cluster.isConverged() && cluster.isBalanced());
    }

    @Test
    void leaderWithStalledThreadYieldsOnlyToAReplicaThatProgresses() {
        long term = faulty.statuses.get(1).term();
        List<TestNode> others = cluster.getMemberNodes(1).stream()
                .filter(node -> node.id != faulty.id)
                .toList();
        others.forEach(node -> setProcessHealth(node, Health.THREAD_STALLED));
        cluster.runFor(1_000);
        setProcessHealth(faulty, Health.THREAD_STALLED);
        cluster.runFor(5_000);
        assertThat(faulty.statuses.get(1).term()).isEqualTo(term);

        setProcessHealth(others.getLast(), Health.HEALTHY);
        cluster.runUntil(() -> cluster.countOwnedGroups(others.getLast().id) == GROUP_COUNT);
    }

    private static void setProcessHealth(TestNode node, Health health) {
        node.enqueueInput(() -> node.consensus.setProcessHealth(health));
    }
}
