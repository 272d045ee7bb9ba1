package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A site returns after a forced recovery, and knows incarnations that the survivor has missed. */
class AbandonedIncarnationTest {
    private static final int ABSENT_SITE = 0;
    private static final int SURVIVOR_SITE = 1;

    private final TestCluster cluster = TestCluster.startBalanced(1, 1);

    @Test
    void keepsTheVotersWhenAFencedSiteReturns() {
        rebootWithoutTheSurvivor(2, 3, 4);
        cluster.commitEntries(0, 5);
        forceRecovery(2, 3, 4);

        Set<Integer> recoveringNodes = restartAndListRecoveringNodes(ABSENT_SITE);

        assertThat(cluster.getNode(ABSENT_SITE).setAsideDisks).hasSize(1);
        assertAll(() -> assertThat(recoveringNodes).isEmpty());
        checkProgress();
    }

    /** The new generation has all entries of the absent site, which returns empty all the same. */
    @Test
    void keepsTheVotersWhenAReturningSiteJoinsTheGeneration() {
        rebootWithoutTheSurvivor(2, 3, 4);
        forceRecovery(2, 3, 4);

        Set<Integer> recoveringNodes = restartAndListRecoveringNodes(ABSENT_SITE);

        assertThat(cluster.getNode(ABSENT_SITE).setAsideDisks).hasSize(1);
        assertAll(() -> assertThat(recoveringNodes).isEmpty());
        checkProgress();
    }

    /** The incarnations of the first forced recovery and of the reboots after it are all abandoned. */
    @Test
    void keepsTheVotersAfterASecondForcedRecovery() {
        forceRecovery(2, 3, 4);
        cluster.getNode(ABSENT_SITE).startProcess();
        checkProgress();
        rebootWithoutTheSurvivor(2, 3, 4);
        forceRecovery(2, 3, 4);

        Set<Integer> recoveringNodes = restartAndListRecoveringNodes(ABSENT_SITE);

        assertAll(() -> assertThat(recoveringNodes).isEmpty());
        checkProgress();
    }

    @Test
    void keepsAVoterThatRecoveredAfterTheCommandWhenAFencedSiteReturns() {
        rebootWithoutTheSurvivor(4);
        cluster.commitEntries(0, 5);
        forceRecovery(2, 3);
        restartAndRecover(4, new TestDisk(), DiskState.LOST);

        Set<Integer> recoveringNodes = restartAndListRecoveringNodes(ABSENT_SITE);

        assertAll(() -> assertThat(recoveringNodes).isEmpty());
        checkProgress();
    }

    @Test
    void keepsAVoterThatRecoveredAfterTheCommandWhenAReturningSiteJoins() {
        rebootWithoutTheSurvivor(4);
        forceRecovery(2, 3);
        restartAndRecover(4, new TestDisk(), DiskState.LOST);

        Set<Integer> recoveringNodes = restartAndListRecoveringNodes(ABSENT_SITE);

        checkProgress();
        assertAll(() -> assertThat(recoveringNodes).isEmpty());
    }

    /** Each fenced site rebuilds its replica while it still has the last summary of the other. */
    @Test
    void keepsTheSurvivorWhoseReplacementWasLostWhenTwoFencedSitesReturn() {
        cluster.getNode(SURVIVOR_SITE).crashProcess();
        cluster.replaceNode(SURVIVOR_SITE);
        cluster.getMemberNodes(0).forEach(cluster::announceMembers);
        checkProgress();
        cluster.members[0][SURVIVOR_SITE] = SURVIVOR_SITE;
        forceRecovery(2, 3);

        Set<Integer> recoveringNodes = restartAndListRecoveringNodes(0, 4);

        assertAll(() -> assertThat(recoveringNodes).isEmpty());
        checkProgress();
    }

    /** The copy has a higher incarnation than the survivor knew, and lacks what its site has acknowledged since. */
    @Test
    void detectsADiskThatWasRolledBackToBeforeTheForcedRecovery() {
        rebootWithoutTheSurvivor(2);
        TestNode node = cluster.getNode(2);
        TestDisk oldCopy = node.disk.copyAfterCrash(0);
        forceRecovery(2, 3, 4);

        node.restartWithDisk(oldCopy, DiskState.INTACT);
        Set<Integer> recoveringNodes = listRecoveringNodes();

        assertAll(() -> assertThat(recoveringNodes).containsExactly(node.id));
        cluster.getNode(ABSENT_SITE).startProcess();
        checkProgress();
    }

    private void rebootWithoutTheSurvivor(int... sites) {
        cluster.getNode(SURVIVOR_SITE).crashProcess();
        for (int reboot = 0; reboot < 2; reboot++) {
            for (int site : sites) {
                restartAndRecover(site, cluster.getNode(site).disk, DiskState.UNVERIFIED);
            }
        }
    }

    private void restartAndRecover(int site, TestDisk disk, DiskState diskState) {
        cluster.getNode(site).restartWithDisk(disk, diskState);
        cluster.runUntil(() -> isRecovering(site));
        cluster.runUntil(() -> !isRecovering(site));
        cluster.runFor(500);
    }

    /** Stops all nodes, and continues with the survivor and with empty disks at {@code wipedSites}. */
    private void forceRecovery(int... wipedSites) {
        cluster.runFor(500);
        cluster.checker.allowsLoss = true;
        cluster.nodes.forEach(TestNode::crashProcess);
        cluster.healNetwork();
        cluster.runFor(1_000);
        cluster.getNode(SURVIVOR_SITE).startProcess();
        List<TestNode> wiped =
                IntStream.of(wipedSites).mapToObj(cluster::getNode).toList();
        wiped.forEach(node -> node.restartWithDisk(new TestDisk(), DiskState.LOST));
        cluster.runUntil(() -> wiped.stream()
                .noneMatch(node -> node.consensus.listBlockedRecoveries().isEmpty()));
        cluster.forceRecovery(
                cluster.nodes.stream().filter(node -> node.consensus != null).toList());
        cluster.runUntil(() -> cluster.findOwner(0) != NodeIds.NONE);
        cluster.commitEntries(0, 1);
        cluster.runFor(1_000);
    }

    /** Returns the other nodes that recover at any time in the seconds after the start of {@code returningSites}. */
    private Set<Integer> restartAndListRecoveringNodes(Integer... returningSites) {
        cluster.isolateNodes(returningSites);
        List.of(returningSites).forEach(site -> cluster.getNode(site).startProcess());
        cluster.runFor(1_000);
        cluster.healNetwork();
        Set<Integer> recoveringNodes = listRecoveringNodes();
        List.of(returningSites).forEach(recoveringNodes::remove);
        return recoveringNodes;
    }

    private Set<Integer> listRecoveringNodes() {
        Set<Integer> recoveringNodes = new TreeSet<>();
        for (int step = 0; step < 5_000; step++) {
            cluster.runFor(1);
            IntStream.range(0, NodeIds.SITE_COUNT).filter(this::isRecovering).forEach(recoveringNodes::add);
        }
        return recoveringNodes;
    }

    private boolean isRecovering(int nodeId) {
        GroupStatus status = cluster.getNode(nodeId).statuses.get(0);
        return status != null && status.recovering();
    }

    private void checkProgress() {
        cluster.runUntil(() -> cluster.isConverged() && cluster.isBalanced());
        cluster.commitEntries(0, 1);
        cluster.runUntil(cluster::isConverged);
    }
}
