package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.codec.ByteWriter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Recoveries that finish without every site, and the return of the absent sites. */
class GenerationTest {
    private final TestCluster cluster;
    private final List<TestNode> members;

    GenerationTest() {
        cluster = TestCluster.startBalanced(1, 1);
        members = cluster.getMemberNodes(0);
    }

    /** An earlier release forced the recovery, so the absent sites return with their data. */
    @ParameterizedTest
    @CsvSource({"false,false,1", "false,true,1", "true,false,1", "true,true,1", "true,true,300", "false,false,300"})
    void fencesReplicasThatHoldAbandonedEntries(boolean restarts, boolean hasCheckpoint, int newEntryCount) {
        commitOnFirstThreeSites(100);
        if (hasCheckpoint) {
            members.subList(0, 2).forEach(node -> node.writeCheckpoint(0));
        }
        long abandonedIndex = cluster.checker.getCommitIndex(0);
        forceRecoveryWithout(2, 0, 1);
        cluster.commitEntries(0, newEntryCount);
        members.subList(2, 5).forEach(node -> node.writeCheckpoint(0));

        if (restarts) {
            members.subList(0, 2).forEach(node -> node.restartWithDisk(node.disk, DiskState.INTACT));
        }
        cluster.ignoresRecoveryIds = true;
        cluster.healNetwork();

        checkProgress();
        for (TestNode node : members.subList(0, 2)) {
            assertThat(node.fencedReplicas).singleElement().satisfies(fenced -> {
                assertThat(fenced.committedIndex()).isEqualTo(abandonedIndex);
                assertThat(fenced.entries()).hasSize(hasCheckpoint ? 0 : (int) abandonedIndex);
            });
        }
        assertThat(members.subList(2, 5)).allMatch(node -> node.fencedReplicas.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 600, 800, 900, 1_000, 1_100, 1_200, 1_300, 1_400, 1_600})
    void convergesWhenAbsentSitesReturnDuringForcedRecovery(int delayMillis) {
        commitOnFirstThreeSites(100);
        members.subList(0, 2).forEach(node -> node.writeCheckpoint(0));
        forceRecoveryWithout(2, 0, 1);
        cluster.runFor(delayMillis);

        cluster.healNetwork();

        checkProgress();
    }

    /** An earlier release forced both. */
    @Test
    void prefersTheLaterOfTwoIndependentForcedRecoveries() {
        commitOnFirstThreeSites(5);
        forceRecoveryWithout(2, 0, 1);
        cluster.commitEntries(0, 50);
        cluster.runFor(30_000);
        cluster.checker.forgetEntries();
        forceRecoveryWithout(2, 3, 4);
        cluster.runUntil(() -> cluster.findOwner(0) != NodeIds.NONE);
        cluster.runFor(1_000);

        cluster.ignoresRecoveryIds = true;
        cluster.healNetwork();

        checkProgress();
        assertThat(members).map(node -> node.fencedReplicas.size()).containsExactly(0, 0, 0, 1, 1);
    }

    @Test
    void resumesAfterTotalPowerLossWithoutOneSiteAndKeepsThatSitesData() {
        commitOnFirstThreeSites(5);
        cluster.healNetwork();
        cluster.isolateNodes(0);
        members.getFirst().proposeEntry(0);
        cluster.runFor(10);
        members.forEach(node -> node.restartWithDisk(node.disk, DiskState.UNVERIFIED));

        cluster.runFor(2_000);
        assertThat(cluster.findOwner(0)).isEqualTo(NodeIds.NONE);
        assertThat(members.get(1).consensus.listBlockedRecoveries()).isEmpty();
        assertThat(cluster.runUntil(() -> cluster.findOwner(0) != NodeIds.NONE)).isLessThan(5_000);
        cluster.commitEntries(0, 300);
        members.subList(1, 5).forEach(node -> node.writeCheckpoint(0));
        cluster.healNetwork();

        checkProgress();
        assertThat(members).allMatch(node -> node.fencedReplicas.isEmpty() && node.consensus.getGeneration() > 0);
    }

    @Test
    void replaysTheLogOnceThreeSitesHaveRebooted() {
        cluster.commitEntries(0, 20);
        cluster.runFor(1_000);
        members.forEach(TestNode::crashProcess);

        members.subList(0, 3).forEach(node -> node.restartWithDisk(node.disk, DiskState.UNVERIFIED));
        cluster.runFor(1_000);

        assertThat(members.subList(0, 3)).allSatisfy(node -> {
            assertThat(node.statuses.get(0).recovering()).isTrue();
            assertThat(node.delivered.get(0).index()).isEqualTo(cluster.checker.getCommitIndex(0));
        });
    }

    @Test
    void electsNoReplicaThatStillReplaysItsLog() {
        cluster.usesDefaultConfig = true;
        cluster.startLoad(100, 5_000);
        cluster.runFor(6_000);
        members.forEach(node -> node.restartWithDisk(node.disk, DiskState.UNVERIFIED));
        members.getFirst().applyPaused = true;

        cluster.runUntil(() -> cluster.findOwner(0) != NodeIds.NONE);

        assertThat(cluster.findOwner(0)).isNotZero();
    }

    @Test
    void keepsEntriesWhenOneSiteIsAbsentAndOneMachineWasRolledBackWithItsWitness() {
        TestDisk oldCopy = members.get(1).disk.copyAfterCrash(0);
        commitOnFirstThreeSites(5);
        cluster.healNetwork();
        cluster.isolateNodes(0);

        members.get(1).restartWithDisk(oldCopy, DiskState.UNVERIFIED);
        members.subList(2, 5).forEach(node -> node.restartWithDisk(node.disk, DiskState.UNVERIFIED));
        cluster.runFor(1_000);
        cluster.commitEntries(0, 1);
        cluster.healNetwork();

        checkProgress();
    }

    @Test
    void fencesTheThirdSiteAfterTwoMachinesWereRolledBackWithTheirWitnesses() {
        List<TestDisk> oldCopies =
                members.stream().map(node -> node.disk.copyAfterCrash(0)).toList();
        commitOnFirstThreeSites(5);
        cluster.checker.allowsLoss = true;
        members.getFirst().crashProcess();
        cluster.healNetwork();
        members.subList(1, 3).forEach(node -> node.restartWithDisk(oldCopies.get(node.id), DiskState.UNVERIFIED));
        cluster.runUntil(() -> cluster.findOwner(0) != NodeIds.NONE);

        members.getFirst().startProcess();

        checkProgress();
        assertThat(members).map(node -> node.fencedReplicas.size()).containsExactly(1, 0, 0, 0, 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNWITNESSED", "LOST"})
    void waitsWhenOneSiteIsAbsentAndAnotherMayHaveLostData(DiskState diskState) {
        cluster.isolateNodes(0);
        members.get(1).restartWithDisk(members.get(1).disk, diskState);
        members.get(2).restartWithDisk(members.get(2).disk, DiskState.UNVERIFIED);

        cluster.runFor(20_000);

        assertThat(members.subList(1, 3))
                .allMatch(node -> !node.consensus.listBlockedRecoveries().isEmpty());
    }

    @Test
    void startsNoGenerationWhileTheFifthSiteLoadsItsCheckpoints() {
        rebootWhileFirstSiteLoads();
        cluster.runFor(9_000);
        members.getFirst().restartWithDisk(members.getFirst().disk, DiskState.UNVERIFIED);

        checkProgress();
        assertThat(members).allMatch(node -> node.consensus.getGeneration() == 0);
    }

    @Test
    void continuesWithoutASiteThatNeverFinishesItsStart() {
        rebootWhileFirstSiteLoads();

        cluster.runFor(9_000);
        assertThat(cluster.findOwner(0)).isEqualTo(NodeIds.NONE);
        assertThat(members.get(1).consensus.listBlockedRecoveries()).isEmpty();
        assertThat(cluster.runUntil(() -> cluster.findOwner(0) != NodeIds.NONE)).isLessThan(5_000);
    }

    private void rebootWhileFirstSiteLoads() {
        members.getFirst().crashProcess();
        for (TestNode node : members.subList(1, 5)) {
            node.restartWithDisk(node.disk, DiskState.UNVERIFIED);
            node.consensus.setTransportStatus(new TransportStatus(Set.of(), Long.MAX_VALUE, Set.of(0, 1, 2, 3, 4)));
        }
    }

    @Test
    void waitsWhenTwoSitesAreAbsentUntilTheyStartEmpty() {
        commitOnFirstThreeSites(5);
        members.subList(0, 2).forEach(TestNode::crashProcess);
        cluster.healNetwork();
        members.get(2).restartWithDisk(members.get(2).disk, DiskState.UNVERIFIED);
        cluster.runFor(20_000);
        assertThat(members.get(2).consensus.listBlockedRecoveries()).containsExactly(0);

        members.subList(0, 2).forEach(node -> node.restartWithDisk(new TestDisk(), DiskState.LOST));

        checkProgress();
        assertThat(members).allMatch(node -> node.consensus.getGeneration() == 0);
    }

    @Test
    void pinsTheStoredBytes() {
        var writer = new ByteWriter();
        List.of(DiskState.INTACT, DiskState.UNWITNESSED, DiskState.LOST, DiskState.UNVERIFIED)
                .forEach(writer::writeCode);
        List.of(
                        WalRecordType.ENTRY,
                        WalRecordType.HARD_STATES,
                        WalRecordType.LOG_RESET,
                        WalRecordType.GROUP_REMOVAL,
                        WalRecordType.COMMIT_RECORDS,
                        WalRecordType.RECOVERY_ID)
                .forEach(writer::writeCode);
        new CommitRecord(7, new EntryId(9, 8), Lineage.INITIAL.withFork(new Lineage.Fork(9, new EntryId(2, 5))))
                .writeTo(writer);

        assertThat(HexFormat.of().formatHex(writer.toByteArray()))
                .isEqualTo("00010203" + "000102030405" + "07090801090205");
    }

    private void commitOnFirstThreeSites(int entryCount) {
        cluster.isolateNodes(3, 4);
        cluster.commitEntries(0, entryCount);
        cluster.runFor(500);
    }

    private void forceRecoveryWithout(int wipedSite, Integer... absentSites) {
        cluster.checker.allowsLoss = true;
        TestNode wiped = members.get(wipedSite);
        wiped.crashProcess();

        members.forEach(node -> cluster.isolateNodes(node.id));
        cluster.runFor(1_000);
        cluster.healNetwork();
        cluster.isolateNodes(absentSites);
        wiped.restartWithDisk(new TestDisk(), DiskState.LOST);
        cluster.runUntil(() -> !wiped.consensus.listBlockedRecoveries().isEmpty());
        cluster.forceRecovery(members.stream()
                .filter(node -> !List.of(absentSites).contains(node.id))
                .toList());
    }

    private void checkProgress() {
        cluster.runUntil(() -> cluster.isConverged() && cluster.isBalanced());
        cluster.commitEntries(0, 1);
        cluster.runUntil(cluster::isConverged);
        assertThat(members)
                .map(node -> node.delivered.get(0))
                .containsOnly(members.get(2).delivered.get(0));
    }

    @Test
    void continuesWithoutARecoveringSiteWhoseDiskHangs() {
        cluster.commitEntries(0, 5);
        members.forEach(node -> node.restartWithDisk(node.disk, DiskState.UNVERIFIED));
        members.getLast().diskStalledUntilMillis = Long.MAX_VALUE;

        assertThat(cluster.runUntil(() -> cluster.findOwner(0) != NodeIds.NONE)).isLessThan(6_000);

        assertThat(members.getLast().statuses.get(0).recovering()).isTrue();
        members.getLast().diskStalledUntilMillis = 0;
        checkProgress();
    }

    @Test
    void continuesWithoutAConnectedSiteThatNeverReplies() {
        cluster.commitEntries(0, 5);
        members.forEach(node -> node.restartWithDisk(node.disk, DiskState.UNVERIFIED));
        cluster.dropsDataFrame = (source, _, frame) -> source == 4
                && Frame.decode(frame).envelopes().stream()
                        .anyMatch(envelope -> envelope.message() instanceof Message.RecoveryReply);
        members.getLast().syncDelayMillis = 1_500;

        cluster.runUntil(() -> !members.getFirst().statuses.isEmpty()
                && !members.getFirst().statuses.get(0).recovering());
    }

    @ParameterizedTest
    @ValueSource(ints = {5_000, 60_000})
    void keepsTheEntriesOfASurvivorWhoseDiskStallsDuringAForcedRecovery(int stallMillis) {
        LogPosition acknowledged = forceRecoveryBesideStalledSurvivor();
        cluster.runFor(stallMillis);

        members.getFirst().diskStalledUntilMillis = 0;

        checkProgress();
        assertThat(members).allMatch(node -> node.fencedReplicas.isEmpty());
        assertThat(members.getLast().consensus.findCommittedEntries(0, 0, Long.MAX_VALUE))
                .map(EntryId::of)
                .contains(EntryId.of(acknowledged));
    }

    @Test
    void finishesAForcedRecoveryOnceTheNodeWithTheHungDiskIsStopped() {
        forceRecoveryBesideStalledSurvivor();
        cluster.runFor(30_000);
        assertThat(cluster.findOwner(0)).isEqualTo(NodeIds.NONE);

        members.getFirst().crashProcess();
        cluster.runFor(1_000);
        cluster.checker.allowsLoss = true;
        cluster.forceRecovery(members.subList(1, 5));
        cluster.runUntil(() -> cluster.findOwner(0) != NodeIds.NONE);
        cluster.commitEntries(0, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 30_000})
    void keepsTheEntriesOfASurvivorThatRestartsDuringAForcedRecovery(int downtimeMillis) {
        LogPosition acknowledged = forceRecoveryBesideStalledSurvivor();
        cluster.runFor(1_000);
        cluster.checker.allowsLoss = true;

        members.getFirst().crashProcess();
        cluster.runFor(downtimeMillis);
        members.getFirst().diskStalledUntilMillis = 0;
        members.getFirst().startProcess();
        checkProgress();

        assertThat(members.getLast().consensus.findCommittedEntries(0, 0, Long.MAX_VALUE))
                .map(EntryId::of)
                .contains(EntryId.of(acknowledged));
    }

    /** Sites 2 to 4 were the participants. Site 2 returns from a copy that it took before it had recovered, and the other two lag. */
    @Test
    void endsThePlannedQuorumWithTheStartOfTheGeneration() {
        commitOnFirstThreeSites(5);
        forceRecoveryWithout(2, 0, 1);
        cluster.runFor(20);
        TestDisk oldCopy = members.get(2).disk.copyAfterCrash(0);
        cluster.healNetwork();
        checkProgress();
        commitOnFirstThreeSites(5);
        members.subList(0, 2).forEach(TestNode::crashProcess);
        cluster.healNetwork();

        members.get(2).restartWithDisk(oldCopy, DiskState.LOST);
        cluster.runFor(20_000);

        assertThat(members.get(2).consensus.listBlockedRecoveries()).containsExactly(0);
    }

    /** Returns a committed entry that only site 0, whose syncs hang, still has. Site 1 is stale, and the others have lost their disks. */
    private LogPosition forceRecoveryBesideStalledSurvivor() {
        cluster.isolateNodes(1);
        cluster.commitEntries(0, 20);
        LogPosition acknowledged = members.getFirst().delivered.get(0);
        members.getFirst().restartWithDisk(members.getFirst().disk, DiskState.UNVERIFIED);
        members.getFirst().diskStalledUntilMillis = Long.MAX_VALUE;
        members.subList(2, 5).forEach(node -> node.restartWithDisk(new TestDisk(), DiskState.LOST));
        cluster.healNetwork();
        cluster.runFor(6_000);
        cluster.forceRecovery(members);
        return acknowledged;
    }

    /** With a short delay, the absent sites return before the generation has committed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400, 500, 600, 700, 800, 900, 1_000, 1_100, 1_200, 1_300, 1_400, 5_000})
    void setsAsideTheDiskOfAReplicaThatCrashedDirectlyAfterALostCommit(int returnDelayMillis) {
        LogPosition acknowledged = forceRecoveryAfterUnrecordedCommit();
        cluster.runFor(returnDelayMillis);

        cluster.healNetwork();
        checkProgress();

        assertThat(members).map(node -> node.setAsideDisks.size()).containsExactly(1, 1, 0, 0, 0);
        TestNode returned = members.getFirst();
        cluster.isolateNodes(returned.id);
        returned.restartWithDisk(returned.setAsideDisks.getFirst(), DiskState.INTACT);
        assertThat(returned.consensus.listInventories().getFirst().last()).isEqualTo(acknowledged);
    }

    /** An earlier release forced the recovery, so the absent sites return with their data. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400, 500, 600, 700, 800, 900, 1_000, 1_100, 1_200, 1_300, 1_400, 5_000})
    void keepsTheEntriesOfAReplicaThatCrashedDirectlyAfterALostCommit(int returnDelayMillis) {
        LogPosition acknowledged = forceRecoveryAfterUnrecordedCommit();
        cluster.runFor(returnDelayMillis);

        cluster.ignoresRecoveryIds = true;
        cluster.healNetwork();
        checkProgress();

        List<LogEntry> keptEntries =
                new ArrayList<>(members.getFirst().consensus.findCommittedEntries(0, 0, Long.MAX_VALUE));
        members.getFirst().fencedReplicas.forEach(fenced -> keptEntries.addAll(fenced.entries()));
        members.getFirst().savedTails.forEach(tail -> keptEntries.addAll(tail.entries()));
        assertThat(keptEntries).map(EntryId::of).contains(EntryId.of(acknowledged));
    }

    /** Returns the lost entry. The absent sites crash before they record its commit. */
    private LogPosition forceRecoveryAfterUnrecordedCommit() {
        cluster.isolateNodes(3, 4);
        cluster.commitEntries(0, 1);
        LogPosition acknowledged = members.getFirst().delivered.get(0);
        members.subList(0, 2).forEach(node -> node.restartWithDisk(node.disk, DiskState.INTACT));
        forceRecoveryWithout(2, 0, 1);
        return acknowledged;
    }

    @Test
    @ExpectedToFail(value = "K19", withExceptions = MultipleFailuresError.class)
    void resumesAfterThreeSitesReboot() {
        checkResumptionWithoutTwoSites(3);
    }

    @Test
    @ExpectedToFail(value = "K19", withExceptions = MultipleFailuresError.class)
    void resumesAfterOneRebootWhileTwoSitesAreAway() {
        checkResumptionWithoutTwoSites(1);
    }

    private void checkResumptionWithoutTwoSites(int rebootCount) {
        cluster.commitEntries(0, 5);
        members.subList(3, 5).forEach(TestNode::crashProcess);
        members.subList(0, rebootCount).forEach(node -> node.restartWithDisk(node.disk, DiskState.UNVERIFIED));

        cluster.runFor(30_000);

        int owner = cluster.findOwner(0);
        assertAll(() -> assertThat(owner).isNotEqualTo(NodeIds.NONE));
    }

    /** The entry is on sites 0 to 2. Site 2 returns from a machine snapshot, which looks like a reboot. */
    @Test
    void waitsAfterARebootThatHidesTheLossOfAnEntryWhileTwoSitesAreAway() {
        TestDisk oldCopy = members.get(2).disk.copyAfterCrash(0);
        commitOnFirstThreeSites(5);
        members.subList(0, 2).forEach(TestNode::crashProcess);
        cluster.healNetwork();
        members.get(2).restartWithDisk(oldCopy, DiskState.UNVERIFIED);

        cluster.runFor(30_000);

        assertThat(cluster.findOwner(0)).isEqualTo(NodeIds.NONE);
        members.subList(0, 2).forEach(TestNode::startProcess);
        checkProgress();
    }

    /** Site 0 crashes before it records the commit. With a short delay, it returns before the generation has committed. */
    @ParameterizedTest
    @ValueSource(ints = {2_000, 2_200, 2_400, 2_600, 2_800, 3_000, 3_200, 3_400, 3_600, 3_800, 4_000, 8_000})
    void keepsTheLastCommitThatTwoRollbacksLost(int returnDelayMillis) {
        EntryId acknowledged = loseLastCommitToTwoRollbacks();
        cluster.runFor(returnDelayMillis);

        members.getFirst().startProcess();

        checkProgress();
        List<LogEntry> keptEntries =
                new ArrayList<>(members.getFirst().consensus.findCommittedEntries(0, 0, Long.MAX_VALUE));
        members.getFirst().savedTails.forEach(tail -> keptEntries.addAll(tail.entries()));
        assertThat(keptEntries).map(EntryId::of).containsOnlyOnce(acknowledged);
    }

    @ParameterizedTest
    @EnumSource(names = {"INTACT", "UNVERIFIED"})
    void overwritesNoTailBeforeItsCopyIsDurable(DiskState diskState) {
        EntryId acknowledged = loseLastCommitToTwoRollbacks();
        cluster.runFor(1_000);
        cluster.commitEntries(0, 300);
        members.subList(1, 5).forEach(node -> node.writeCheckpoint(0));
        TestNode returning = members.getFirst();
        returning.tailWritesHang = true;
        returning.restartWithDisk(returning.disk, diskState);
        cluster.runFor(10_000);

        returning.tailWritesHang = false;
        returning.restartWithDisk(returning.disk, diskState);

        checkProgress();
        assertThat(returning.savedTails)
                .singleElement()
                .satisfies(tail -> assertThat(tail.entries()).map(EntryId::of).containsExactly(acknowledged));
        assertThat(members.subList(1, 5)).allMatch(node -> node.savedTails.isEmpty());
    }

    /** Returns an entry that sites 0 to 2 committed. Site 0 is down, and the other two are back from earlier machine snapshots. */
    private EntryId loseLastCommitToTwoRollbacks() {
        List<TestDisk> oldCopies =
                members.stream().map(node -> node.disk.copyAfterCrash(0)).toList();
        cluster.isolateNodes(3, 4);
        cluster.commitEntries(0, 1);
        EntryId acknowledged = EntryId.of(members.getFirst().delivered.get(0));
        cluster.checker.allowsLoss = true;
        members.getFirst().crashProcess();
        members.subList(1, 3).forEach(node -> node.restartWithDisk(oldCopies.get(node.id), DiskState.UNVERIFIED));
        cluster.healNetwork();
        return acknowledged;
    }

    /** On a slow link, a site counts as disconnected for seconds at a time. */
    @Test
    void keepsTheEntriesOfASurvivorThatIsBrieflySilentAtAForcedRecovery() {
        cluster.isolateNodes(1);
        cluster.commitEntries(0, 20);
        LogPosition acknowledged = members.getFirst().delivered.get(0);
        cluster.checker.allowsLoss = true;
        members.getFirst().restartWithDisk(members.getFirst().disk, DiskState.UNVERIFIED);
        members.subList(2, 5).forEach(node -> node.restartWithDisk(new TestDisk(), DiskState.LOST));
        cluster.healNetwork();
        cluster.runFor(6_000);

        cluster.isolateNodes(0);
        cluster.runFor(1_000);
        cluster.forceRecovery(members);
        cluster.runFor(3_000);
        cluster.healNetwork();
        checkProgress();

        assertThat(members.getLast().consensus.findCommittedEntries(0, 0, Long.MAX_VALUE))
                .map(EntryId::of)
                .contains(EntryId.of(acknowledged));
    }

    @Test
    void keepsTheEntriesOfASurvivorThatLoadsItsCheckpointsDuringAForcedRecovery() {
        LogPosition acknowledged = forceRecoveryBesideStalledSurvivor();
        cluster.checker.allowsLoss = true;
        members.getFirst().crashProcess();
        members.getFirst().diskStalledUntilMillis = 0;
        for (TestNode node : members.subList(1, 5)) {
            node.consensus.setTransportStatus(new TransportStatus(Set.of(), Long.MAX_VALUE, Set.of(0, 1, 2, 3, 4)));
        }

        cluster.runFor(30_000);
        assertThat(members.getLast().consensus.listActivePeers(0)).contains(0);
        members.getFirst().startProcess();
        checkProgress();

        assertThat(members.getLast().consensus.findCommittedEntries(0, 0, Long.MAX_VALUE))
                .map(EntryId::of)
                .contains(EntryId.of(acknowledged));
    }

    /** Sites 1 and 2 have the greatest log. A second quorum of replies is impossible once site 1 is down. */
    @Test
    void copiesFromAnotherPeerIfTheSourceFailsAfterRebootsWithOneSiteAway() {
        commitOnFirstThreeSites(5);
        members.getFirst().crashProcess();
        members.subList(1, 5).forEach(node -> node.restartWithDisk(node.disk, DiskState.UNVERIFIED));
        cluster.healNetwork();
        cluster.dropsDataFrame = (source, _, frame) -> source == 1
                && Frame.decode(frame).envelopes().stream()
                        .anyMatch(envelope -> envelope.message() instanceof Message.FetchReply);
        cluster.runFor(5_000);

        members.get(1).crashProcess();

        assertThat(cluster.runUntil(() -> cluster.findOwner(0) != NodeIds.NONE)).isLessThan(5_000);
        cluster.commitEntries(0, 1);
    }
}
