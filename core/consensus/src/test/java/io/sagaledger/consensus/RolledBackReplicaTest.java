package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine that is rolled back with its witnesses starts as {@link DiskState#INTACT}, so only its peers can detect that. */
class RolledBackReplicaTest {
    /** Node 0 leads, so its rollback also changes the term. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void recoversAndThenCompletesAMajority(int nodeId) {
        TestCluster cluster = TestCluster.startBalanced(1, 1);
        TestNode node = cluster.getNode(nodeId);
        TestDisk snapshot = node.disk.copyAfterCrash(0);
        cluster.commitEntries(0, 5);
        cluster.runFor(500);

        node.restartWithDisk(snapshot, DiskState.INTACT);

        cluster.runUntil(() -> isRecovering(node));
        cluster.runUntil(cluster::isConverged);
        cluster.isolateNodes(3, 4);
        cluster.commitEntries(0, 1);
        assertThat(node.statuses.get(0).recovering()).isFalse();
    }

    /** A rejection can be overtaken by a later acknowledgement, which must not look like a rollback. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void recoversNoReplicaBecauseOfLostOrReorderedFrames(long seed) {
        TestCluster cluster = TestCluster.startBalanced(seed, NodeIds.SITE_COUNT);
        cluster.frameFaultProbability = 0.1;
        cluster.startLoad(5, 20_000);
        Set<Integer> recoveredIds = new HashSet<>();

        for (int millis = 0; millis < 20_000; millis += 10) {
            cluster.runFor(10);
            if (millis % 2_000 == 0) {
                TestNode node = cluster.getNode(cluster.random.nextInt(NodeIds.SITE_COUNT));
                node.restartWithDisk(node.disk.copyAfterCrash(0), DiskState.INTACT);
            }
            cluster.getMemberNodes(0).stream()
                    .filter(RolledBackReplicaTest::isRecovering)
                    .forEach(node -> recoveredIds.add(node.id));
        }

        assertThat(recoveredIds).isEmpty();
    }

    private static boolean isRecovering(TestNode node) {
        return node.statuses.values().stream().anyMatch(GroupStatus::recovering);
    }
}
