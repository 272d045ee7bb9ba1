package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts with intact, old and empty disks. {@link SafetyChecker} fails any run that loses a committed entry. */
class RecoveryTest {
    private final TestCluster cluster;
    private final List<TestNode> members;

    RecoveryTest() {
        cluster = TestCluster.startBalanced(1, 1);
        members = cluster.getMemberNodes(0);
    }

    private void commitOnFirstThreeSites() {
        cluster.isolateNodes(3, 4);
        cluster.commitEntries(0, 5);
    }

    private void checkProgress() {
        cluster.runUntil(() -> cluster.isConverged() && cluster.isBalanced());
        cluster.commitEntries(0, 1);
        cluster.runUntil(cluster::isConverged);
    }

    private boolean isRecovering(int id) {
        return cluster.getNode(id).statuses.get(0).recovering();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void electsNoLeaderWithReplicaThatLostCommittedEntries(boolean hasOldCopy) {
        TestDisk replacement = hasOldCopy ? members.get(2).disk.copyAfterCrash(0) : new TestDisk();
        commitOnFirstThreeSites();
        cluster.healNetwork();
        cluster.isolateNodes(0, 1);

        members.get(2).restartWithDisk(replacement, hasOldCopy ? DiskState.UNWITNESSED : DiskState.LOST);
        cluster.runFor(20_000);

        assertThat(cluster.findOwner(0)).isEqualTo(NodeIds.NONE);
        assertThat(isRecovering(2)).isTrue();
        assertThat(members.get(2).statuses.get(0).hasQuorum()).isTrue();
        cluster.healNetwork();
        checkProgress();
    }

    @Test
    void copiesEqualLogsFromAllPeersOfTheQuorum() {
        var idle = TestCluster.startBalanced(1, NodeIds.SITE_COUNT);
        int entryCount = 3;
        idle.payloadBytes = 1_000;
        for (int group = 0; group < NodeIds.SITE_COUNT; group++) {
            idle.commitEntries(group, entryCount);
        }
        idle.runUntil(idle::isConverged);
        Set<Integer> sources = new HashSet<>();
        idle.dropsDataFrame = (source, destination, frame) -> {
            if (destination == 2 && frame.length > idle.payloadBytes) {
                sources.add(source);
            }
            return false;
        };

        idle.getNode(2).restartWithDisk(new TestDisk(), DiskState.LOST);
        idle.runUntil(idle::isConverged);

        assertThat(sources).containsExactlyInAnyOrder(0, 1, 3);
    }

    @Test
    void staysInRecoveryAcrossRestartWithIntactDisk() {
        cluster.isolateNodes(2);
        members.get(2).restartWithDisk(new TestDisk(), DiskState.LOST);
        cluster.runFor(100);

        members.get(2).restartWithDisk(members.get(2).disk, DiskState.INTACT);
        cluster.runFor(100);

        assertThat(isRecovering(2)).isTrue();
    }

    @Test
    void resumesWithThreeSitesAfterAllProcessesCrash() {
        commitOnFirstThreeSites();
        members.forEach(TestNode::crashProcess);
        cluster.healNetwork();

        members.subList(2, 5).forEach(TestNode::startProcess);

        cluster.commitEntries(0, 1);
    }

    @Test
    void recoversFromTotalPowerFailureWithTwoLostDisks() {
        commitOnFirstThreeSites();
        cluster.runFor(200);
        cluster.healNetwork();

        members.subList(0, 2).forEach(node -> node.restartWithDisk(new TestDisk(), DiskState.LOST));
        members.subList(2, 5).forEach(node -> node.restartWithDisk(node.disk, DiskState.UNWITNESSED));

        checkProgress();
    }

    @Test
    void waitsForOperatorAfterThreeLostDisks() {
        cluster.commitEntries(0, 5);
        cluster.runUntil(cluster::isConverged);
        members.subList(0, 3).forEach(node -> node.restartWithDisk(new TestDisk(), DiskState.LOST));
        cluster.runFor(20_000);
        assertThat(List.of(0, 1, 2)).allMatch(this::isRecovering);

        cluster.forceRecovery(members);

        checkProgress();
    }

    @Test
    void waitsForAbsentSiteAfterTotalPowerFailure() {
        members.forEach(node -> node.restartWithDisk(node.disk, DiskState.UNWITNESSED));
        cluster.isolateNodes(4);
        cluster.runFor(20_000);
        assertThat(List.of(0, 1, 2, 3)).allMatch(this::isRecovering);

        cluster.healNetwork();

        checkProgress();
    }

    @Test
    void appliesCommittedEntriesWhileItWaitsForAbsentSite() {
        cluster.commitEntries(0, 5);
        cluster.runFor(1_000);
        long committedIndex = members.getFirst().delivered.get(0).index();
        cluster.isolateNodes(4);
        members.forEach(node -> node.restartWithDisk(node.disk, DiskState.UNVERIFIED));

        cluster.runFor(1_000);

        assertThat(List.of(0, 1, 2, 3)).allMatch(this::isRecovering);
        assertThat(members.subList(0, 4)).allMatch(node -> node.delivered.get(0).index() == committedIndex);
    }

    @Test
    void repairsMissingCheckpointFromSnapshot() {
        cluster.commitEntries(0, 300);
        cluster.runUntil(cluster::isConverged);
        members.forEach(node -> node.writeCheckpoint(0));
        cluster.commitEntries(0, 3);
        TestNode damaged = members.get(3);
        assertThat(damaged.disk.records).hasSizeLessThan(20);

        damaged.disk.checkpoints.clear();
        damaged.restartWithDisk(damaged.disk, DiskState.INTACT);

        checkProgress();
        assertThat(damaged.snapshotCount).isEqualTo(1);
    }

    @Test
    void catchesUpFromOneSnapshotWhileTheLeaderKeepsCompacting() {
        TestNode leader = cluster.getNode(0);
        TestNode follower = cluster.getNode(4);
        follower.crashProcess();
        cluster.payloadBytes = 100;
        cluster.startLoad(5, 8_000);
        for (int step = 0; step < 160; step++) {
            if (step == 40) {
                follower.startProcess();
            }
            leader.writeCheckpoint(0);
            cluster.runFor(50);
        }
        assertThat(follower.snapshotCount).isEqualTo(1);
        cluster.runUntil(cluster::isConverged);
    }

    @Test
    void restartsTwiceDirectlyAfterSnapshotInstallation() {
        TestNode follower = members.get(4);
        follower.crashProcess();
        cluster.commitEntries(0, 300);
        // The leader keeps the entries of a follower that it still considers connected.
        cluster.runFor(1_000);
        members.subList(0, 4).forEach(node -> node.writeCheckpoint(0));
        follower.startProcess();
        cluster.runUntil(() -> follower.snapshotCount == 1);

        follower.restartWithDisk(follower.disk, DiskState.INTACT);
        checkProgress();
        follower.restartWithDisk(follower.disk, DiskState.INTACT);
        checkProgress();

        assertThat(follower.snapshotCount).isEqualTo(1);
    }

    @Test
    void supersedesReplacedLeaderThatStillRuns() {
        cluster.commitEntries(0, 5);

        cluster.replaceNode(0);
        members.subList(1, 4).forEach(cluster::announceMembers);
        cluster.runUntil(() -> isRecovering(0));
        cluster.announceMembers(members.get(4));

        checkProgress();
        assertThat(cluster.findOwner(0)).isEqualTo(NodeIds.of(0, 1));
    }

    @Test
    void startsFromRestoredCheckpointWithEmptyWal() {
        var restored = new TestCluster(2, 1);
        var checkpoint = new LogPosition(1_000, 7, restored.getWallMillis() + 60_000);
        for (TestNode node : restored.getMemberNodes(0)) {
            node.disk.checkpoints.put(0, checkpoint);
            node.startProcess();
        }

        restored.commitEntries(0, 1);

        LogPosition delivered = restored.getNode(0).delivered.get(0);
        assertThat(EntryId.of(delivered)).isEqualTo(new EntryId(8, 1_002));
        // Log time continues from a checkpoint that is ahead of the clocks.
        assertThat(delivered.timeMillis() - checkpoint.timeMillis())
                .isBetween(restored.nowMillis / 2, restored.nowMillis);
    }

    /** A link of 62 B/ms carries 0.5 Mbit/s. The largest entry takes longer than a link may be silent. */
    @ParameterizedTest
    @CsvSource({"2000,1000", "262144,8"})
    void copiesTheLogOverASlowLink(int payloadBytes, int entryCount) {
        cluster.usesDefaultConfig = true;
        members.forEach(node -> node.restartWithDisk(node.disk, DiskState.INTACT));
        TestNode rebooted = members.getLast();
        rebooted.crashProcess();
        cluster.payloadBytes = payloadBytes;
        cluster.commitEntries(0, entryCount);
        cluster.runFor(1_000);
        cluster.dataBytesPerMillisecond = 62;

        rebooted.restartWithDisk(rebooted.disk, DiskState.UNVERIFIED);
        cluster.runFor(2L * payloadBytes * entryCount / 62);

        assertThat(isRecovering(rebooted.id)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestsSnapshotFromAnotherPeerAfterItsSourceFails(boolean losesDisk) {
        TestNode follower = members.getLast();
        follower.crashProcess();
        cluster.commitEntries(0, 300);
        cluster.runFor(1_000);
        members.subList(0, 4).forEach(node -> node.writeCheckpoint(0));
        // These peers stay connected, and their snapshots fail.
        members.subList(0, 2).forEach(node -> node.disk.checkpoints.clear());

        follower.restartWithDisk(
                losesDisk ? new TestDisk() : follower.disk, losesDisk ? DiskState.LOST : DiskState.INTACT);

        checkProgress();
    }

    /** The replacement has committed an entry with sites 1 and 2, and all three have lost their disks. */
    @Test
    void countsARebootedNodeThatWasReplacedAsLost() {
        cluster.commitEntries(0, 5);
        TestNode replaced = members.getFirst();
        replaced.crashProcess();
        cluster.replaceNode(0);
        members.subList(1, 5).forEach(cluster::announceMembers);
        cluster.runUntil(() -> cluster.isConverged() && cluster.isBalanced());
        cluster.isolateNodes(3, 4);
        cluster.commitEntries(0, 5);
        cluster.getMemberNodes(0).getFirst().crashProcess();

        cluster.members[0][0] = replaced.id;
        replaced.restartWithDisk(replaced.disk, DiskState.UNVERIFIED);
        members.subList(1, 3).forEach(node -> node.restartWithDisk(new TestDisk(), DiskState.LOST));
        members.subList(3, 5).forEach(cluster::announceMembers);
        cluster.healNetwork();
        cluster.runFor(20_000);

        assertThat(replaced.consensus.listBlockedRecoveries()).containsExactly(0);
    }

    /** The replacement has committed an entry with sites 1 and 2, and returns with a copy of its disk from before it voted. */
    @ParameterizedTest
    @EnumSource(names = {"UNVERIFIED", "UNWITNESSED", "LOST"})
    void voidsNoIncarnationThatARolledBackReplacementHasUsed(DiskState diskState) {
        cluster.commitEntries(0, 5);
        TestNode replaced = members.getFirst();
        replaced.crashProcess();
        cluster.replaceNode(0);
        members.subList(1, 5).forEach(cluster::announceMembers);
        TestNode replacement = cluster.getMemberNodes(0).getFirst();
        cluster.runUntil(
                () -> replacement.consensus.listInventories().getFirst().last().index() > 0);
        TestDisk oldCopy = replacement.disk.copyAfterCrash(0);
        cluster.runUntil(() -> cluster.isConverged() && cluster.isBalanced());
        cluster.isolateNodes(3, 4);
        cluster.commitEntries(0, 5);
        members.subList(1, 3).forEach(TestNode::crashProcess);
        replacement.restartWithDisk(oldCopy, diskState);
        cluster.healNetwork();

        cluster.runUntil(() -> replacement.consensus.tryAbandonRecovery(0, replaced.id));
        replacement.crashProcess();
        cluster.members[0][0] = replaced.id;
        replaced.startProcess();
        members.subList(3, 5).forEach(cluster::announceMembers);
        cluster.runFor(20_000);

        assertThat(replaced.consensus.listBlockedRecoveries()).containsExactly(0);
    }

    /** The entry is on the replaced node and sites 1 and 2. Site 2 returns from a machine snapshot, which looks like a reboot. */
    @Test
    void waitsAfterARebootThatHidesTheLossOfAnEntryDuringAMove() {
        TestDisk oldCopy = members.get(2).disk.copyAfterCrash(0);
        commitOnFirstThreeSites();
        members.subList(0, 2).forEach(TestNode::crashProcess);
        cluster.replaceNode(0);
        members.get(2).restartWithDisk(oldCopy, DiskState.UNVERIFIED);
        members.subList(3, 5).forEach(cluster::announceMembers);
        cluster.healNetwork();

        cluster.runFor(30_000);

        assertThat(cluster.findOwner(0)).isEqualTo(NodeIds.NONE);
        members.get(1).startProcess();
        checkProgress();
    }
}
