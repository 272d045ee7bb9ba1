package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lost disks while shard 1 moves from s1n1 to s1n2, which has replaced the voter and has no copy yet. */
class UnfinishedMoveScenarioTest {
    private static final int SHARD = 1;

    /** Node 1 of each site hosts every shard. */
    private static final ClusterConfig CONFIG =
            new ClusterConfig(3, 5, 1, ClusterConfig.Delays.WAN, ClusterConfig.Capacities.DEFAULT);

    private final Scenario scenario = new Scenario(1, CONFIG);
    private long account = scenario.createAccount(SHARD);

    /** The destination has installed a checkpoint, which lacks the newest account. */
    @Test
    void forcedRecoveryPrefersTheSourceToAPartialCopy() {
        installOutdatedCheckpoint();

        loseOtherSitesAndForceRecovery();

        assertThat(scenario.getBalance("s3n1", account)).isEqualTo(Scenario.OPENING_BALANCE);
    }

    /** The source has the only copy of the shard. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300})
    void forcedRecoveryKeepsWhatOnlyTheSourceHolds(int lossDelayMillis) {
        switchVoter();
        scenario.runFor(lossDelayMillis * MILLISECOND);

        loseOtherSitesAndForceRecovery();

        assertThat(scenario.getBalance("s3n1", account)).isEqualTo(Scenario.OPENING_BALANCE);
    }

    @Test
    void forcedRecoveryUsesTheSourceOfAMoveWhoseDestinationIsDown() {
        switchVoter();
        scenario.getNode("s1n2").crashProcess();

        loseOtherSitesAndForceRecovery();

        assertThat(scenario.getBalance("s3n1", account)).isEqualTo(Scenario.OPENING_BALANCE);
    }

    private void installOutdatedCheckpoint() {
        IntStream.range(0, 100).forEach(_ -> account = scenario.createAccount(SHARD));
        switchVoter();
        scenario.runFor(50 * MILLISECOND);
        scenario.runUntil(
                () -> scenario.getNode("s1n2").findProcess().getAppliedIndex(SHARD) > 0, Scenario.TIMEOUT_NANOS);
    }

    private void loseOtherSitesAndForceRecovery() {
        List<SimulatedNode> wiped = scenario.getNodes("s2n1", "s3n1", "s4n1", "s5n1");
        wiped.forEach(SimulatedNode::wipeDisk);
        scenario.cluster.allowLostEntries();
        wiped.forEach(SimulatedNode::startProcess);
        scenario.runFor(10 * SECOND);

        scenario.forceRecovery("s3n1");
        scenario.runFor(5 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s1n3", "s1n1"})
    void redirectedMoveKeepsTheSourceUntilTheNewCopyEnds(String destination) {
        switchVoter();
        scenario.getNodes("s1n2", "s1n3").forEach(SimulatedNode::crashProcess);
        scenario.runFor(2 * SECOND);

        startMove(destination);
        scenario.runFor(5 * SECOND);

        // A third lost copy would block the shard.
        List<SimulatedNode> wiped = scenario.getNodes("s2n1", "s3n1");
        wiped.forEach(SimulatedNode::wipeDisk);
        wiped.forEach(SimulatedNode::startProcess);
        scenario.runFor(10 * SECOND);
        assertThat(scenario.getNode("s2n1").findProcess().listBlockedRecoveries())
                .isEmpty();
        assertThat(scenario.getBalance("s3n1", account)).isEqualTo(Scenario.OPENING_BALANCE);
        scenario.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300})
    void resumesAfterTotalPowerLossWithOneSiteAway(int lossDelayMillis) {
        switchVoter();
        scenario.runFor(lossDelayMillis * MILLISECOND);
        scenario.cluster.getNodes().forEach(SimulatedNode::losePower);
        scenario.cluster.getNodes().stream().filter(node -> node.getSite() != 3).forEach(SimulatedNode::startProcess);

        assertThat(scenario.getBalance("s3n1", account)).isEqualTo(Scenario.OPENING_BALANCE);
        scenario.close();
    }

    private void switchVoter() {
        startMove("s1n2");
        scenario.runUntil(() -> getMap("s1n2").hasReplica(SHARD, NodeIds.parse("s1n2")), Scenario.TIMEOUT_NANOS);
    }

    private void startMove(String destination) {
        scenario.getNode("s5n1")
                .findProcess()
                .changePlacement(agent -> agent.startMove(SHARD, NodeIds.parse(destination)));
    }

    private ClusterMap getMap(String node) {
        return scenario.getNode(node).findProcess().getClusterMap();
    }
}
