package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClonedNodeTest {
    private static final int CLONED_NODE = 2;

    /** The peers dial the original's address, so the clone sends frames and receives none. */
    @Test
    void keepsTheLeaderWhileACloneOfItsNodeRuns() {
        TestCluster cluster = TestCluster.startBalanced(1, 5);
        TestNode clone = new TestNode(cluster, CLONED_NODE);
        clone.restartWithDisk(cluster.getNode(CLONED_NODE).disk, DiskState.UNVERIFIED);
        cluster.startLoad(50, 20_000);

        for (int elapsedMillis = 0; elapsedMillis < 20_000; elapsedMillis++) {
            clone.runStep();
            cluster.runFor(1);
            assertThat(cluster.getMemberNodes(CLONED_NODE))
                    .as("elapsedMillis=%d", elapsedMillis)
                    .map(node -> node.statuses.get(CLONED_NODE).leaderNode())
                    .containsOnly(CLONED_NODE);
        }
        assertThat(cluster.isBalanced()).isTrue();
    }
}
