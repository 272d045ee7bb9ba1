package io.sagaledger.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.placement.Footprint;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.Nanos;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class RereplicationScenarioTest {
    private static final long DELAY_NANOS = SimulatedCluster.REREPLICATION_DELAY.toNanos();
    private static final List<Integer> FIRST_NODE_SHARDS = List.of(0, 1, 2, 3, 4, 10);

    private static final ClusterConfig THREE_NODES_PER_SITE =
            new ClusterConfig(3, 15, 1, ClusterConfig.Delays.WAN, ClusterConfig.Capacities.DEFAULT);

    /** What hides s1n1 from the cluster, and the state in which it returns. */
    enum Outage {
        CRASH,
        POWER_LOSS,
        EMPTY_DISK,
        PAUSE,
        PARTITION
    }

    @ParameterizedTest
    @EnumSource
    void replacesSilentNodeAndKeepsEveryWriteWhenItReturns(Outage outage) throws IOException {
        try (var scenario = createScenario(Scenario.TWO_NODES_PER_SITE)) {
            long payer = scenario.createAccount(0);
            long payee = scenario.createAccount(6);
            scenario.executeTransfer("s1n1", scenario.createTransfer(payer, payee, 10));

            SimulatedNode lost = scenario.getNode("s1n1");
            switch (outage) {
                case CRASH -> lost.crashProcess();
                case POWER_LOSS -> lost.losePower();
                case EMPTY_DISK -> lost.wipeDisk();
                case PAUSE -> lost.pauseProcess();
                case PARTITION -> scenario.isolateNodes("s1n1");
            }
            waitUntilReplaced(scenario, "s1n1");

            // Without the new replica, only two of this shard's five would remain.
            scenario.getNodes("s2n1", "s2n2", "s3n1", "s3n2").forEach(SimulatedNode::crashProcess);
            scenario.executeTransfer("s1n2", scenario.createTransfer(payer, payee, 5));
            scenario.healCluster();

            assertThat(listShards(scenario, "s1n1")).isEmpty();
            assertThat(scenario.getBalance("s1n1", payer)).isEqualTo(Scenario.OPENING_BALANCE - 15);
            scenario.runFor(5 * Nanos.SECOND);
            assertThat(lost.getDisk().mount(() -> true).listDirectory("")).noneMatch(name -> name.contains("shard-0"));
        }
    }

    @Test
    void replacesNodesOfTheSameShardsInTwoSites() {
        try (var scenario = createScenario(Scenario.TWO_NODES_PER_SITE)) {
            long account = scenario.createAccount(0);
            scenario.getNodes("s1n1", "s2n1").forEach(SimulatedNode::wipeDisk);

            waitUntilReplaced(scenario, "s1n1");
            waitUntilReplaced(scenario, "s2n1");

            assertThat(scenario.getBalance("s1n2", account)).isEqualTo(Scenario.OPENING_BALANCE);
        }
    }

    @Test
    void spreadsReplicasOverTheSurvivors() {
        try (var scenario = createScenario(THREE_NODES_PER_SITE)) {
            scenario.getNode("s1n1").crashProcess();
            waitUntilReplaced(scenario, "s1n1");

            assertThat(listShards(scenario, "s1n2")).hasSize(8);
        }
    }

    @Test
    void passesOverEmptierSurvivorWithoutRoom() {
        try (var scenario = createScenario(THREE_NODES_PER_SITE)) {
            scenario.getNode("s1n2").setCapacity(Footprint.ZERO);
            scenario.getNode("s1n1").crashProcess();
            waitUntilReplaced(scenario, "s1n1");

            assertThat(listShards(scenario, "s1n3")).hasSize(11);
        }
    }

    @Test
    void replacesDestinationThatDiesWhileItCopies() {
        try (var scenario = createScenario(THREE_NODES_PER_SITE)) {
            SimulatedNode destination = scenario.getNode("s1n2");
            scenario.getNode("s1n1").crashProcess();
            scenario.runUntil(
                    () -> getMap(scenario).moves().values().stream()
                            .anyMatch(move -> move.destination() == destination.getId()),
                    Scenario.TIMEOUT_NANOS);
            destination.crashProcess();

            waitUntilReplaced(scenario, "s1n1");
            waitUntilReplaced(scenario, "s1n2");

            assertThat(listShards(scenario, "s1n3")).hasSize(16);
        }
    }

    /** The reboot comes before the replacement announces its incarnation, during the announcement, or while it copies the log. */
    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150, 200, 250, 300, 350, 400, 500})
    void resumesAfterRebootDuringRereplicationWithOneSiteAway(int rebootDelayMillis) {
        try (var scenario = createScenario(Scenario.TWO_NODES_PER_SITE)) {
            List<Long> accounts =
                    IntStream.range(5, 10).mapToObj(scenario::createAccount).toList();
            scenario.getNodes("s1n2", "s4n1", "s4n2").forEach(SimulatedNode::crashProcess);
            runUntilMap(scenario, "s1n1", map -> !map.moves().isEmpty());
            rebootAndStartSource(scenario, rebootDelayMillis, "s2n2", "s1n2");

            for (long account : accounts) {
                assertThat(scenario.getBalance("s3n1", account)).isEqualTo(Scenario.OPENING_BALANCE);
            }
        }
    }

    @Test
    @ExpectedToFail(value = "K16", withExceptions = MultipleFailuresError.class)
    void resumesAfterRebootDuringRereplicationWhileTheSourceStaysDown() {
        Scenario scenario = rebootPeerAfterAnnouncement();
        scenario.runFor(30 * Nanos.SECOND);
        List<Integer> blockedShards = scenario.getNode("s2n2").findProcess().listBlockedRecoveries();
        scenario.close();

        assertAll(() -> assertThat(blockedShards).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesAfterRebootDuringRereplicationAndARestartOfTheDestination(boolean losesPower) {
        try (Scenario scenario = rebootPeerAfterAnnouncement()) {
            if (losesPower) {
                scenario.getNode("s1n1").losePower();
            } else {
                scenario.getNode("s1n1").crashProcess();
            }
            scenario.getNodes("s1n1", "s1n2").forEach(SimulatedNode::startProcess);
            scenario.runFor(30 * Nanos.SECOND);

            assertThat(scenario.getNode("s2n2").findProcess().listBlockedRecoveries())
                    .isEmpty();
        }
    }

    private static Scenario rebootPeerAfterAnnouncement() {
        var scenario = new Scenario(1, Scenario.TWO_NODES_PER_SITE);
        scenario.cluster.getNodes().forEach(node -> node.setCapacity(SimulatedNode.AMPLE_CAPACITY));
        scenario.getNodes("s1n2", "s4n1", "s4n2").forEach(SimulatedNode::crashProcess);
        runUntilMap(scenario, "s1n1", map -> !map.moves().isEmpty());
        scenario.runFor(250 * Nanos.MILLISECOND);
        scenario.getNode("s2n2").losePower();
        scenario.runFor(Nanos.SECOND);
        scenario.getNode("s2n2").startProcess();
        return scenario;
    }

    /** The shard that stores the cluster map is the blocked one, so it cannot commit the return to the source. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 500})
    void resumesAfterRebootDuringRereplicationOfControlShard(int rebootDelayMillis) {
        try (var scenario = createScenario(Scenario.TWO_NODES_PER_SITE)) {
            int controlShard = scenario.cluster.getTopology().sharding().getControlShard();
            scenario.getNodes("s1n1", "s4n1", "s4n2").forEach(SimulatedNode::crashProcess);
            runUntilMap(scenario, "s1n2", map -> map.moves().containsKey(controlShard));
            rebootAndStartSource(scenario, rebootDelayMillis, "s2n1", "s1n1");

            assertThat(scenario.executeRequest("s3n1", new GetSettings(true)))
                    .isInstanceOf(Response.CurrentSettings.class);
        }
    }

    /** The move waits for four other replicas, and one of those waits for its re-replication. */
    @ParameterizedTest
    @ValueSource(strings = {"s2n1", "s1n1 s2n1", "s1n2 s2n1"})
    void replacesNodesOfShardWhoseMoveWaitsToSwitch(String crashedNodes) {
        try (var scenario = createScenario(THREE_NODES_PER_SITE)) {
            scenario.getNode("s5n1").findProcess().changePlacement(agent -> agent.startMove(0, NodeIds.parse("s1n2")));
            runUntilMap(scenario, "s5n1", map -> !map.moves().isEmpty());
            scenario.getNodes(crashedNodes.split(" ")).forEach(SimulatedNode::crashProcess);

            for (String node : crashedNodes.split(" ", -1)) {
                waitUntilReplaced(scenario, node);
            }
        }
    }

    @Test
    void keepsNodeThatReturnsWithinTheDelay() {
        checkNothingMoves(scenario -> {
            scenario.getNode("s1n1").crashProcess();
            scenario.runFor(DELAY_NANOS - Nanos.SECOND / 2);
            scenario.getNode("s1n1").startProcess();
        });
    }

    @Test
    void keepsNodesThatOnlyTheirOwnSiteCannotReach() {
        checkNothingMoves(scenario -> {
            scenario.cutOneWay("s1n1", "s1n2");
            scenario.cutOneWay("s1n2", "s1n1");
        });
    }

    @Test
    void nodeThatWasCutOffDoesNotBlameItsNeighbor() {
        checkNothingMoves(scenario -> {
            scenario.getNode("s1n1").setCapacity(Footprint.ZERO);
            Runnable reconnect = scenario.isolateNodes("s1n2");
            scenario.runFor(5 * DELAY_NANOS);
            reconnect.run();
        });
    }

    @Test
    void keepsDrainedNode() {
        checkNothingMoves(scenario -> {
            SimulatedNode drained = scenario.getNode("s1n1");
            drained.findProcess()
                    .changePlacement(agent -> agent.changeMap(builder -> builder.drainNodes(List.of(drained.getId()))));
            scenario.runUntil(() -> !getMap(scenario).drainedNodes().isEmpty(), Scenario.TIMEOUT_NANOS);
            drained.crashProcess();
        });
    }

    @Test
    void keepsReplicasOfShardWithoutMajority() {
        checkNothingMoves(scenario -> scenario.getNodes("s1n2", "s2n2", "s3n2").forEach(SimulatedNode::crashProcess));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForRoom(boolean lacksHeap) {
        try (var scenario = createScenario(Scenario.TWO_NODES_PER_SITE)) {
            scenario.createAccount(5);
            Footprint ample = SimulatedNode.AMPLE_CAPACITY;
            scenario.getNode("s1n2")
                    .setCapacity(
                            lacksHeap
                                    ? new Footprint(100, ample.diskBytes())
                                    : new Footprint(ample.heapBytes(), 2 * SimulatedNode.REPLICA_DISK_BYTES));
            scenario.getNode("s1n1").crashProcess();
            scenario.runFor(5 * DELAY_NANOS);
            assertThat(listShards(scenario, "s1n1")).isEqualTo(FIRST_NODE_SHARDS);

            scenario.getNode("s1n2").setCapacity(ample);
            waitUntilReplaced(scenario, "s1n1");
        }
    }

    private static void runUntilMap(Scenario scenario, String node, Predicate<ClusterMap> condition) {
        scenario.runUntil(
                () -> condition.test(scenario.getNode(node).findProcess().getClusterMap()), Scenario.TIMEOUT_NANOS);
    }

    private static void rebootAndStartSource(Scenario scenario, int delayMillis, String rebootedNode, String source) {
        scenario.runFor(delayMillis * Nanos.MILLISECOND);
        scenario.getNode(rebootedNode).losePower();
        scenario.runFor(Nanos.SECOND);
        scenario.getNodes(rebootedNode, source).forEach(SimulatedNode::startProcess);
    }

    private static void checkNothingMoves(Consumer<Scenario> fault) {
        try (var scenario = createScenario(Scenario.TWO_NODES_PER_SITE)) {
            int[][] members = getMap(scenario).topology().members();

            fault.accept(scenario);
            scenario.runFor(5 * DELAY_NANOS);

            assertThat(getMap(scenario).topology().members()).isDeepEqualTo(members);
        }
    }

    private static Scenario createScenario(ClusterConfig config) {
        var scenario = new Scenario(1, config);
        scenario.cluster.getNodes().forEach(node -> node.setCapacity(SimulatedNode.AMPLE_CAPACITY));
        return scenario;
    }

    private static void waitUntilReplaced(Scenario scenario, String node) {
        scenario.runUntil(
                () -> listShards(scenario, node).isEmpty()
                        && getMap(scenario).moves().isEmpty(),
                2 * Scenario.TIMEOUT_NANOS);
    }

    private static List<Integer> listShards(Scenario scenario, String node) {
        return getMap(scenario).listShards(scenario.getNode(node).getId());
    }

    private static ClusterMap getMap(Scenario scenario) {
        return scenario.getNode("s5n1").findProcess().getClusterMap();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void setsAsideReplacedReplicasThatMissedAForcedRecovery(boolean crashesAfterStoringTheMap) {
        Scenario scenario = createScenario(Scenario.TWO_NODES_PER_SITE);
        long payer = scenario.createAccount(0);
        long payee = scenario.createAccount(0);
        Runnable reconnect = scenario.isolateNodes("s3n1", "s4n1");
        scenario.executeTransfer("s1n1", scenario.createTransfer(payer, payee, 10));
        scenario.forceRecoveryWithout(reconnect, "s1n1", "s2n1");
        waitUntilReplaced(scenario, "s1n1");

        SimulatedNode returning = scenario.getNode("s1n1");
        returning.startProcess();
        scenario.runUntil(() -> returning.findProcess() != null, Scenario.TIMEOUT_NANOS);
        scenario.runUntil(
                () -> returning.findProcess() != null
                        && returning
                                .findProcess()
                                .getClusterMap()
                                .listShards(returning.getId())
                                .isEmpty(),
                Scenario.TIMEOUT_NANOS);
        if (crashesAfterStoringTheMap) {
            returning.crashProcess();
            returning.startProcess();
        }
        scenario.runFor(5 * Nanos.SECOND);

        assertThat(returning.findProcess().listSetAsideDirectories())
                .anyMatch(name -> name.startsWith("set-aside-shard-0-"));
    }
}
