package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class DegradedNetworkTest {
    private static final int GROUP_COUNT = 5;
    private static final int SICK_NODE = 1;

    private final TestCluster cluster = TestCluster.startBalanced(1, GROUP_COUNT);

    @Test
    void keepsEveryLeaseWhileFullLinksDelayEntriesBySeconds() {
        List<Long> terms = getTerms();
        cluster.payloadBytes = 1_000;
        cluster.dataBytesPerMillisecond = 3;

        cluster.startLoad(20, 10_000);
        for (int step = 0; step < 1_000; step++) {
            cluster.runFor(10);
            assertThat(cluster.isBalanced()).as("step=%d", step).isTrue();
        }

        assertThat(getTerms()).isEqualTo(terms);
    }

    @Test
    @ExpectedToFail(value = "K15", withExceptions = MultipleFailuresError.class)
    void keepsOtherLeadersWhileAnElectionExtendsLogsOverFullLinks() {
        var fullCluster = new TestCluster(1, GROUP_COUNT);
        fullCluster.usesDefaultConfig = true;
        fullCluster.getMemberNodes(0).forEach(TestNode::startProcess);
        fullCluster.runUntil(fullCluster::isBalanced);
        long term = fullCluster.getNode(2).statuses.get(2).term();
        fullCluster.payloadBytes = 1_000;
        fullCluster.dropsDataFrame = (source, destination, _) -> source == SICK_NODE && destination < 3;
        IntStream.range(0, 200).forEach(_ -> fullCluster.getNode(SICK_NODE).proposeEntry(SICK_NODE));
        fullCluster.runFor(200);

        fullCluster.dataBytesPerMillisecond = 50;
        fullCluster.getNode(SICK_NODE).crashProcess();
        fullCluster.runFor(20_000);

        assertThat(fullCluster.findOwner(SICK_NODE)).isNotEqualTo(NodeIds.NONE);
        long laterTerm = fullCluster.getNode(2).statuses.get(2).term();
        assertAll(() -> assertThat(laterTerm).isEqualTo(term));
    }

    @Test
    void movesNoGroupWhenAllLinksAreSlowAndLossy() {
        List<Long> terms = getTerms();
        Arrays.fill(cluster.sendLossProbabilities, 0.05);
        Arrays.fill(cluster.extraSendDelayMillis, 50);

        cluster.startLoad(50, 60_000);
        cluster.runFor(60_000);

        assertThat(getTerms()).isEqualTo(terms);
    }

    @Test
    void replacesLeaderWhoseLinksCarryOnlyHeartbeats() {
        cluster.dropsDataFrame = (source, _, _) -> source == SICK_NODE;

        long takeoverMillis = cluster.runUntil(this::isOwnedByOthers);

        assertThat(takeoverMillis).isLessThan(4_000);
        cluster.commitEntries(SICK_NODE, 10);
    }

    @Test
    void movesGroupsFromSlowNodeAndReturnsThemAfterBackoff() {
        cluster.extraSendDelayMillis[SICK_NODE] = 200;
        assertSickNodeStaysWithoutGroups();

        cluster.extraSendDelayMillis[SICK_NODE] = 0;

        assertThat(cluster.runUntil(cluster::isBalanced)).isBetween(10_000L, 15_000L);
    }

    @Test
    void movesGroupsFromLossyNodeAndReturnsThemAfterBackoff() {
        cluster.sendLossProbabilities[SICK_NODE] = 0.2;
        assertSickNodeStaysWithoutGroups();

        cluster.sendLossProbabilities[SICK_NODE] = 0;

        assertThat(cluster.runUntil(cluster::isBalanced)).isGreaterThan(5_000L);
    }

    @Test
    void movesGroupFromDegradedLeaderWhoseLinkMakesAFollowerLag() {
        cluster.payloadBytes = 200;
        cluster.startLoad(100, 90_000);
        cluster.dropsDataFrame = (source, destination, frame) ->
                source == SICK_NODE && destination == 4 && frame.length > cluster.payloadBytes;
        for (int follower : List.of(0, 2)) {
            cluster.getNode(follower).applyDelayMillis = group -> group == SICK_NODE ? 1_200 : 0;
        }
        setUnrepairedLoss(cluster.getNode(3), Set.of(0, 2, 4));
        cluster.runFor(30_000);
        assertThat(cluster.getMemberNodes(SICK_NODE))
                .map(node -> node.statuses.get(SICK_NODE).health())
                .containsExactly(Health.SLOW, Health.HEALTHY, Health.SLOW, Health.DEGRADED, Health.LAGGING);

        setUnrepairedLoss(cluster.getNode(SICK_NODE), Set.of(0, 2, 4));

        assertThat(cluster.runUntil(this::isOwnedByOthers)).isLessThan(8_000);
    }

    @Test
    void movesGroupsFromTheOnlyNodeWhoseLossIsUnrepaired() {
        cluster.getMemberNodes(0).forEach(node -> setUnrepairedLoss(node, Set.of(SICK_NODE)));
        setUnrepairedLoss(cluster.getNode(SICK_NODE), Set.of(0, 2, 3));
        assertSickNodeStaysWithoutGroups();

        cluster.getMemberNodes(0).forEach(node -> setUnrepairedLoss(node, Set.of(0, 1, 2, 3, 4)));

        assertThat(cluster.runUntil(cluster::isBalanced)).isBetween(9_000L, 15_000L);
    }

    @Test
    void returnsNoGroupToNodeThatStallsInCycles() {
        pauseSickNode(2_000);
        List<Long> terms = getTerms();

        for (int cycle = 0; cycle < 5; cycle++) {
            cluster.runFor(6_000);
            pauseSickNode(2_000);
        }

        assertThat(getTerms()).isEqualTo(terms);
        cluster.runUntil(cluster::isBalanced);
    }

    @Test
    void doublesBackoffOfNodeThatStallsAgainAfterItsReturn() {
        pauseSickNode(2_000);
        assertThat(cluster.runUntil(cluster::isBalanced)).isBetween(7_000L, 12_000L);

        pauseSickNode(2_000);

        assertThat(cluster.runUntil(cluster::isBalanced)).isBetween(17_000L, 22_000L);
    }

    @Test
    void degradesAPausedNodeWhileAllWorkersLag() {
        cluster.getMemberNodes(0).forEach(node -> node.applyDelayMillis = _ -> 100);
        cluster.startLoad(20, 10_000);
        cluster.runFor(3_000);

        pauseSickNode(600);
        cluster.runFor(100);

        assertThat(cluster.getNode(SICK_NODE).consensus.isDegraded()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "K29", withExceptions = MultipleFailuresError.class)
    void movesNoGroupWhileAllNodesPauseInTurnForLongerThanALease() {
        List<Long> terms = getTerms();

        for (int pauseIndex = 0; pauseIndex < 20; pauseIndex++) {
            cluster.getNode(pauseIndex % NodeIds.SITE_COUNT).pausedUntilMillis = cluster.nowMillis + 700;
            cluster.runFor(300);
        }

        List<Long> laterTerms = getTerms();
        assertAll(() -> assertThat(laterTerms).isEqualTo(terms));
    }

    @Test
    void movesGroupsFromNodeWhoseWorkersLackCpuTimeAndReturnsThemAfterBackoff() {
        cluster.startLoad(20, 60_000);
        cluster.getNode(SICK_NODE).applyDelayMillis = _ -> 300;
        assertSickNodeStaysWithoutGroups();

        cluster.getNode(SICK_NODE).applyDelayMillis = _ -> 0;
        assertThat(cluster.runUntil(cluster::isBalanced)).isBetween(10_000L, 15_000L);
    }

    @Test
    void movesNoGroupFromANodeThatLagsAfterItTookOverFromADegradedOne() {
        cluster.startLoad(20, 20_000);
        cluster.getNode(SICK_NODE).applyDelayMillis = _ -> 300;
        cluster.runUntil(this::isOwnedByOthers);
        cluster.runFor(500);
        List<Long> terms = getTerms();

        cluster.getNode(cluster.findOwner(SICK_NODE)).applyDelayMillis = _ -> 300;
        cluster.runFor(10_000);

        assertThat(getTerms()).isEqualTo(terms);
    }

    @Test
    void movesGroupsFromASecondSlowNodeButNotFromAThird() {
        cluster.startLoad(20, 70_000);
        cluster.extraSendDelayMillis[SICK_NODE] = 200;
        cluster.runUntil(this::isOwnedByOthers);

        cluster.getNode(2).applyDelayMillis = _ -> 300;
        cluster.runFor(20_000);
        assertThat(cluster.countOwnedGroups(2)).isZero();
        List<Long> terms = getTerms();
        cluster.getNode(3).applyDelayMillis = _ -> 300;
        cluster.runFor(30_000);

        assertThat(getTerms()).isEqualTo(terms);
    }

    @Test
    void movesGroupsFromTheSlowestNodeWhileTwoPeersLagSlightly() {
        cluster.getNode(SICK_NODE).applyDelayMillis = _ -> 700;
        cluster.getNode(2).applyDelayMillis = _ -> 100;
        cluster.getNode(3).applyDelayMillis = _ -> 100;
        cluster.startLoad(20, 30_000);

        cluster.runFor(30_000);

        assertThat(cluster.countOwnedGroups(SICK_NODE)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 250})
    void movesNoGroupWhenTheWorkersOfAllNodesLag(int peerDelayMillis) {
        List<Long> terms = getTerms();
        cluster.getMemberNodes(0)
                .forEach(node -> node.applyDelayMillis = _ -> node.id == SICK_NODE ? 450 : peerDelayMillis);
        cluster.startLoad(20, 10_000);
        cluster.runFor(10_000);

        assertThat(getTerms()).isEqualTo(terms);
    }

    @Test
    void movesGroupsFromTheSlowestNodeOfASaturatedClusterOnlyAfterTenSeconds() {
        List<Long> terms = getTerms();
        cluster.getMemberNodes(0).forEach(node -> node.applyDelayMillis = _ -> node.id == SICK_NODE ? 450 : 100);
        cluster.startLoad(20, 30_000);
        cluster.runFor(10_000);
        assertThat(getTerms()).isEqualTo(terms);

        assertThat(cluster.runUntil(this::isOwnedByOthers)).isLessThan(3_000);
    }

    @Test
    void isNotDegradedWhilePeersThatLeadNothingLagToo() {
        cluster.getMemberNodes(0).forEach(node -> node.consensus.setDrained(Set.of(0, 2, 3, 4)));
        cluster.runUntil(() -> cluster.holdsForAllGroups(group -> cluster.findOwner(group) == SICK_NODE));

        cluster.getMemberNodes(0).forEach(node -> node.applyDelayMillis = _ -> 450);
        cluster.startLoad(20, 20_000);
        cluster.runFor(20_000);

        assertThat(cluster.getNode(SICK_NODE).consensus.isDegraded()).isFalse();
    }

    @Test
    void movesNoGroupFromTheOwnerOfAHotGroup() {
        List<Long> terms = getTerms();
        cluster.getNode(SICK_NODE).applyDelayMillis = group -> group == SICK_NODE ? 450 : 0;
        cluster.startLoad(20, 10_000);
        cluster.runFor(10_000);

        assertThat(getTerms()).isEqualTo(terms);
    }

    private void assertSickNodeStaysWithoutGroups() {
        assertThat(cluster.runUntil(this::isOwnedByOthers)).isLessThan(8_000);
        List<Long> terms = getTerms();
        cluster.runFor(30_000);
        assertThat(getTerms()).isEqualTo(terms);
    }

    private void pauseSickNode(long durationMillis) {
        cluster.getNode(SICK_NODE).pausedUntilMillis = cluster.nowMillis + durationMillis;
        cluster.runFor(durationMillis);
    }

    private boolean isOwnedByOthers() {
        return cluster.holdsForAllGroups(
                group -> cluster.findOwner(group) != NodeIds.NONE && cluster.findOwner(group) != SICK_NODE);
    }

    private static void setUnrepairedLoss(TestNode node, Set<Integer> peers) {
        node.consensus.setTransportStatus(new TransportStatus(peers, Long.MAX_VALUE, Set.of()));
    }

    private List<Long> getTerms() {
        return IntStream.range(0, GROUP_COUNT)
                .mapToObj(group -> cluster.getNode(0).statuses.get(group).term())
                .toList();
    }
}
