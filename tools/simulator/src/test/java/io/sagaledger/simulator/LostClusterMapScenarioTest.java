package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.placement.ClusterMapBuilder;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A forced recovery from s2n1 loses versions of the cluster map that s1n1 has stored. Each change registers a new port of one node. */
class LostClusterMapScenarioTest {
    private static final int CHANGED_NODE = NodeIds.parse("s2n1");
    private static final int SURVIVING_PORT = 500;
    private static final int LOST_PORT = 1_000;
    private static final int NEW_PORT = 2_000;
    private static final int LOST_CHANGE_COUNT = 4;

    private final Scenario scenario =
            new Scenario(3, new ClusterConfig(1, 5, 2, ClusterConfig.Delays.WAN, ClusterConfig.Capacities.DEFAULT));

    @Test
    void keepsALaterChangeWhenTheAbsentNodeReturns() {
        stopSurvivor();
        commitLostChanges();
        forceRecovery();
        scenario.runFor(10 * SECOND);
        commitPort("s3n1", NEW_PORT);

        assertPortAfterReturn(NEW_PORT);
    }

    @Test
    void keepsAChangeThatReadTheSettingsBeforeTheirVersionJumped() {
        stopSurvivor();
        commitLostChanges();
        blockRecovery();
        forceWipedNodes();
        long versionBeforeChange = readSettingsVersion("s3n1");
        commitPort("s3n1", NEW_PORT);
        assertThat(versionBeforeChange).isZero();

        assertPortAfterReturn(NEW_PORT);
    }

    @Test
    void keepsALaterChangeIfTheLostMapFollowedARecoveryToo() {
        stopSurvivor();
        rebootOtherSites();
        commitLostChanges();
        scenario.runFor(200 * SECOND);
        forceRecovery();
        scenario.runFor(10 * SECOND);
        commitPort("s3n1", NEW_PORT);

        assertPortAfterReturn(NEW_PORT);
    }

    @Test
    void rejectsTheLostMapIfNoChangeFollowedTheRecovery() {
        commitPort("s1n1", SURVIVING_PORT);
        stopSurvivor();
        commitLostChanges();
        forceRecovery();
        scenario.runFor(10 * SECOND);
        long settingsVersion = readSettingsVersion("s3n1");

        assertPortAfterReturn(SURVIVING_PORT);
        assertThat(readSettingsVersion("s3n1")).isEqualTo(settingsVersion);
    }

    @Test
    void keepsTheLostMapOfANodeThatTakesPartInTheRecovery() {
        stopSurvivor();
        commitLostChanges();
        ClusterMap lostMap = scenario.getNode("s1n1").findProcess().getClusterMap();
        Settings lostSettings = readSettings("s1n1");
        blockRecovery();
        scenario.getNode("s2n1").findProcess().changePlacement(agent -> {
            agent.onSettings(lostSettings);
            return CompletableFuture.completedFuture(agent.getMap());
        });
        scenario.runFor(2 * SECOND);
        forceWipedNodes();
        scenario.runFor(10 * SECOND);

        assertPortAfterReturn(LOST_PORT);
        assertThat(scenario.getNode("s1n1").findProcess().getClusterMap().version())
                .isGreaterThan(lostMap.version());
    }

    @Test
    void keepsTheInitialMapAfterAnUnforcedRecovery() {
        stopSurvivor();
        rebootOtherSites();

        assertThat(readSettingsVersion("s3n1")).isGreaterThan(Settings.FIRST_RECOVERED_VERSION);
        assertThat(scenario.getNode("s3n1").findProcess().getClusterMap().version())
                .isZero();
    }

    @Test
    void rejectsTheLostMapIfTheForcedNodesRestart() {
        commitPort("s1n1", SURVIVING_PORT);
        stopSurvivor();
        commitLostChanges();
        blockRecovery();
        List<SimulatedNode> forced = scenario.getNodes("s3n1", "s4n1", "s5n1");
        forceWipedNodes();
        forced.forEach(node -> node.findProcess().getPlacementThread().suspendTasks());
        scenario.runFor(10 * SECOND);
        assertThat(readSettingsVersion("s2n1")).isGreaterThan(Settings.FIRST_RECOVERED_VERSION);
        forced.forEach(SimulatedNode::crashProcess);
        forced.forEach(SimulatedNode::startProcess);
        scenario.runFor(10 * SECOND);

        scenario.getNode("s1n1").startProcess();
        scenario.runFor(10 * SECOND);

        List<Integer> ports = listPorts();
        assertAll(() -> assertThat(ports).containsOnly(SURVIVING_PORT));
    }

    /** The lost generation is an hour above the forced one, and the lost map has the higher version. */
    @Test
    void keepsALaterChangeIfTheLostGenerationsClocksWereAhead() {
        stopSurvivor();
        scenario.cluster.allowLogTimeLead(3_600_000);
        List<SimulatedNode> others = scenario.getNodes("s1n1", "s3n1", "s4n1", "s5n1");
        others.forEach(node -> node.getClock().setJumpMillis(3_600_000));
        rebootOtherSites();
        commitLostChanges();
        long lostEpoch = scenario.getStatus("s1n1", 0).epoch();
        others.forEach(SimulatedNode::losePower);
        others.forEach(node -> node.getClock().setJumpMillis(0));
        scenario.cluster.allowLogTimeLead(0);
        forceRecovery();
        scenario.runFor(10 * SECOND);

        commitPort("s3n1", NEW_PORT);

        assertPortAfterReturn(NEW_PORT);
        assertThat(scenario.getStatus("s1n1", 0).epoch()).isLessThan(lostEpoch);
        scenario.cluster.awaitServing();
    }

    private void stopSurvivor() {
        scenario.runFor(SECOND);
        scenario.getNode("s2n1").crashProcess();
        scenario.runFor(5 * SECOND);
    }

    /** Starts a generation without s2n1. */
    private void rebootOtherSites() {
        List<SimulatedNode> nodes = scenario.getNodes("s1n1", "s3n1", "s4n1", "s5n1");
        nodes.forEach(SimulatedNode::losePower);
        nodes.forEach(SimulatedNode::startProcess);
        scenario.runFor(20 * SECOND);
    }

    private void commitLostChanges() {
        for (int index = LOST_CHANGE_COUNT - 1; index >= 0; index--) {
            commitPort("s1n1", LOST_PORT + index);
        }
    }

    private void forceRecovery() {
        blockRecovery();
        forceWipedNodes();
    }

    private void blockRecovery() {
        List<SimulatedNode> wiped = scenario.getNodes("s3n1", "s4n1", "s5n1");
        scenario.getNode("s1n1").crashProcess();
        wiped.forEach(SimulatedNode::wipeDisk);
        scenario.cluster.allowLostEntries();
        scenario.runFor(SECOND);
        scenario.getNode("s2n1").startProcess();
        wiped.forEach(SimulatedNode::startProcess);
        scenario.runFor(6 * SECOND);
    }

    private void forceWipedNodes() {
        scenario.forceRecovery("s3n1");
    }

    private long readSettingsVersion(String node) {
        return readSettings(node).version();
    }

    private Settings readSettings(String node) {
        return ((Response.CurrentSettings) scenario.executeRequest(node, new GetSettings(true))).settings();
    }

    private void commitPort(String node, int port) {
        var address = new ClusterMap.Address("localhost", port, port);
        commitChange(node, builder -> builder.putNode(CHANGED_NODE, address));
    }

    private void commitChange(String node, Consumer<ClusterMapBuilder> change) {
        var failure = new CompletableFuture<Throwable>();
        scenario.getNode(node)
                .findProcess()
                .changePlacement(
                        agent -> agent.changeMap(change).whenComplete((_, thrown) -> failure.complete(thrown)));
        scenario.runUntil(failure::isDone, Scenario.TIMEOUT_NANOS);
        assertThat(failure.join()).isNull();
    }

    private void assertPortAfterReturn(int expectedPort) {
        scenario.getNode("s1n1").startProcess();
        assertPortOnAllNodes(expectedPort);
    }

    private void assertPortOnAllNodes(int expectedPort) {
        scenario.runFor(10 * SECOND);
        assertThat(listPorts()).containsOnly(expectedPort);
    }

    private List<Integer> listPorts() {
        return scenario.cluster.getNodes().stream()
                .map(node -> node.findProcess()
                        .getClusterMap()
                        .addresses()
                        .get(CHANGED_NODE)
                        .peerPort())
                .toList();
    }
}
