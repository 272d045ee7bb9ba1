package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A forced recovery prevails over the recoveries that its sites have missed, and with right clocks also has a higher generation. */
class GenerationOrderTest {
    private final TestCluster cluster = TestCluster.startBalanced(1, 1);
    private final List<TestNode> members = cluster.getMemberNodes(0);
    private final TestNode staleNode = members.getLast();

    @Test
    void keepsAForcedGenerationAfterOneMissedRecovery() {
        assertThat(checkForcedRecoveryAfterReboots(1)).isPositive();
    }

    @Test
    void keepsAForcedGenerationAfterMissedRecoveriesInQuickSuccession() {
        assertThat(checkForcedRecoveryAfterReboots(4)).isPositive();
    }

    /** The clocks are an hour fast during one recovery, in which all nodes learn the term, and right afterwards. */
    @Test
    void keepsAForcedGenerationWhileAllTermsAreAheadOfTheClock() {
        members.forEach(node -> node.wallClockErrorMillis = 3_600_000);
        staleNode.crashProcess();
        rebootFourSites();
        cluster.commitEntries(0, 5);
        members.forEach(node -> node.wallClockErrorMillis = 0);
        staleNode.startProcess();
        cluster.runUntil(cluster::isConverged);

        assertThat(checkForcedRecoveryAfterReboots(2)).isNegative();
    }

    @Test
    void jumpsTheTermOnceInARecoveryOfFourSites() {
        staleNode.crashProcess();
        rebootFourSites();

        assertThat(cluster.runUntil(() -> cluster.findOwner(0) != NodeIds.NONE)).isLessThan(5_000);

        assertThat(members.getFirst().statuses.get(0).term()).isLessThan(cluster.getWallMillis() + 200);
    }

    @Test
    void waitsForTheClockWithoutReportingABlockedRecovery() {
        staleNode.crashProcess();
        rebootFourSites();
        cluster.commitEntries(0, 5);
        long previousTerm = members.getFirst().statuses.get(0).term();
        rebootFourSites();

        long waitMillis = cluster.runUntil(() -> {
            assertThat(members.subList(0, 4))
                    .allMatch(node -> node.consensus.listBlockedRecoveries().isEmpty());
            return cluster.findOwner(0) != NodeIds.NONE;
        });

        assertThat(waitMillis).isLessThan(22_000);
        assertThat(members.getFirst().statuses.get(0).term())
                .isBetween(previousTerm + 20_000, cluster.getWallMillis() + 200);
    }

    /** Returns by how much the forced generation exceeds the missed one. */
    private long checkForcedRecoveryAfterReboots(int rebootCount) {
        cluster.commitEntries(0, 5);
        staleNode.crashProcess();
        for (int index = 0; index < rebootCount; index++) {
            rebootFourSites();
            cluster.commitEntries(0, 5);
        }
        cluster.runFor(1_000);
        long missedGeneration = members.getFirst().consensus.getGeneration();
        forceRecoveryFromStaleNode();
        cluster.commitEntries(0, 5);
        cluster.runFor(1_000);
        EntryId acknowledged = EntryId.of(staleNode.delivered.get(0));
        long forcedGeneration = staleNode.consensus.getGeneration();

        members.getFirst().startProcess();
        cluster.runFor(10_000);

        List<LogEntry> keptEntries = staleNode.consensus.findCommittedEntries(0, 0, Long.MAX_VALUE);
        int owner = cluster.findOwner(0);
        assertAll(
                () -> assertThat(owner).isNotEqualTo(NodeIds.NONE),
                () -> assertThat(members)
                        .map(node -> node.setAsideDisks.size() + node.fencedReplicas.size())
                        .containsExactly(1, 0, 0, 0, 0),
                () -> assertThat(keptEntries).map(EntryId::of).contains(acknowledged));
        return forcedGeneration - missedGeneration;
    }

    private void rebootFourSites() {
        members.subList(0, 4).forEach(node -> node.restartWithDisk(node.disk, DiskState.UNVERIFIED));
    }

    private void forceRecoveryFromStaleNode() {
        members.getFirst().crashProcess();
        members.subList(1, 4).forEach(node -> node.restartWithDisk(new TestDisk(), DiskState.LOST));
        cluster.checker.forgetEntries();
        staleNode.startProcess();
        cluster.runFor(6_000);
        cluster.forceRecovery(members.subList(1, 5));
    }
}
