package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Response;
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
        forceRecovery();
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
    void adoptsTheLostMapIfNoChangeFollowedTheRecovery() {
        stopSurvivor();
        commitLostChanges();
        forceRecovery();
        scenario.runFor(10 * SECOND);

        assertPortAfterReturn(LOST_PORT);
    }

    @Test
    void derivesALaterChangeFromTheLostMapOfANodeThatReturnedFirst() {
        stopSurvivor();
        commitLostChanges();
        forceRecovery();
        scenario.runFor(10 * SECOND);
        assertPortAfterReturn(LOST_PORT);

        commitChange("s3n1", _ -> {});

        assertPortOnAllNodes(LOST_PORT);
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
        List<SimulatedNode> wiped = scenario.getNodes("s3n1", "s4n1", "s5n1");
        scenario.getNode("s1n1").crashProcess();
        wiped.forEach(SimulatedNode::wipeDisk);
        scenario.cluster.allowLostEntries();
        scenario.runFor(SECOND);
        scenario.getNode("s2n1").startProcess();
        wiped.forEach(SimulatedNode::startProcess);
        scenario.runFor(6 * SECOND);
        wiped.forEach(node -> node.findProcess().forceRecovery());
    }

    private long readSettingsVersion(String node) {
        return ((Response.CurrentSettings) scenario.executeRequest(node, new GetSettings(true)))
                .settings()
                .version();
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
        List<Integer> ports = scenario.cluster.getNodes().stream()
                .map(node -> node.findProcess()
                        .getClusterMap()
                        .addresses()
                        .get(CHANGED_NODE)
                        .peerPort())
                .toList();
        assertThat(ports).containsOnly(expectedPort);
    }
}
