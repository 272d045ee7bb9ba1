package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four sites restart after a total power loss, and each replays its log until the test resumes its state machine. */
class ReplayHandoverTest {
    private static final int GROUP = 0;

    private final TestCluster cluster = TestCluster.startBalanced(1, 1);
    private final List<TestNode> members = cluster.getMemberNodes(GROUP);

    @BeforeEach
    void restartCluster() {
        cluster.startLoad(200, 10_000);
        cluster.runFor(11_000);
        members.forEach(TestNode::crashProcess);
        for (TestNode node : members.subList(0, 4)) {
            node.applyPaused = true;
            node.restartWithDisk(node.disk, DiskState.UNVERIFIED);
        }
        cluster.runUntil(() -> findLeader() != NodeIds.NONE);
        cluster.runFor(1_000);
    }

    @Test
    void degradedLeaderKeepsItsGroupUntilAFollowerHasReplayed() {
        TestNode leader = cluster.getNode(findLeader());
        leader.applyPaused = false;
        cluster.runFor(3_000);
        long term = leader.statuses.get(GROUP).term();

        leader.consensus.setTransportStatus(new TransportStatus(Set.of(0, 1, 2, 3), Long.MAX_VALUE, Set.of()));
        cluster.runUntil(leader.consensus::isDegraded);
        cluster.runFor(15_000);

        assertThat(leader.statuses.get(GROUP).term()).isEqualTo(term);
        assertThat(leader.ownsGroup(GROUP)).isTrue();

        TestNode follower = cluster.getNode((leader.id + 3) % 4);
        follower.applyPaused = false;
        assertThat(cluster.runUntil(() -> follower.ownsGroup(GROUP))).isLessThan(4_000);
    }

    @Test
    void replayingLeaderTransfersItsGroupToTheFirstFollowerThatHasReplayed() {
        TestNode follower = cluster.getNode((findLeader() + 3) % 4);

        follower.applyPaused = false;
        cluster.runFor(4_000);

        assertThat(findLeader()).isEqualTo(follower.id);
    }

    private int findLeader() {
        return members.stream()
                .filter(node -> node.hasLease(GROUP))
                .mapToInt(node -> node.id)
                .findFirst()
                .orElse(NodeIds.NONE);
    }
}
