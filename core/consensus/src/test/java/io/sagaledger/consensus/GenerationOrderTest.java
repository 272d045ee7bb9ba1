package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A forced recovery must start a higher generation than the recoveries that its sites have missed. */
class GenerationOrderTest {
    private final TestCluster cluster = TestCluster.startBalanced(1, 1, true);
    private final List<TestNode> members = cluster.getMemberNodes(0);
    private final TestNode staleNode = members.getLast();

    @Test
    @ExpectedToFail(value = "F238", withExceptions = MultipleFailuresError.class)
    void keepsAForcedGenerationAfterOneMissedRecovery() {
        checkForcedRecoveryAfterReboots(1);
    }

    @Test
    @ExpectedToFail(value = "F238", withExceptions = MultipleFailuresError.class)
    void keepsAForcedGenerationAfterMissedRecoveriesInQuickSuccession() {
        checkForcedRecoveryAfterReboots(4);
    }

    private void checkForcedRecoveryAfterReboots(int rebootCount) {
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
        long forcedGeneration = staleNode.consensus.getGeneration();

        members.getFirst().startProcess();
        cluster.runFor(10_000);

        int owner = cluster.findOwner(0);
        assertAll(
                () -> assertThat(forcedGeneration).isGreaterThan(missedGeneration),
                () -> assertThat(members)
                        .map(node -> node.fencedReplicas.size())
                        .containsExactly(1, 0, 0, 0, 0),
                () -> assertThat(owner).isNotEqualTo(NodeIds.NONE));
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
        members.subList(1, 4).forEach(node -> node.enqueueInput(node.consensus::forceRecovery));
    }
}
