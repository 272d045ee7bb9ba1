package io.sagaledger.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.placement.PlacementAgent;
import io.sagaledger.placement.PlacementException;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.Nanos;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Drains, moves and address changes must leave every shard a working majority. */
class PlannedWorkScenarioTest {
    @Test
    void refusesDrainWhileTwoOtherSitesAreCutOff() {
        try (var scenario = createScenario()) {
            scenario.isolateNodes("s4n1", "s4n2", "s5n1", "s5n2");
            assertThat(requestChange(scenario, drainNodes("s1n1", "s1n2"))).contains("without a working majority");
        }
    }

    @Test
    void refusesOnlyTheDrainOfTheNodeWhoseShardsLackReplicas() {
        try (var scenario = createScenario()) {
            scenario.getNodes("s4n2", "s5n2").forEach(SimulatedNode::crashProcess);
            assertThat(requestChange(scenario, drainNodes("s1n2"))).contains("shard=5");
            assertThat(requestChange(scenario, drainNodes("s1n1"))).isEmpty();
            assertThat(requestChange(scenario, drainNodes("s4n2"))).isEmpty();
        }
    }

    @Test
    void refusesDrainWhenTheRemainingReplicasDoNotReachEachOther() {
        try (var scenario = createScenario()) {
            scenario.cutOneWay("s2n2", "s4n2", "s5n2");
            scenario.cutOneWay("s3n2", "s4n2", "s5n2");
            assertThat(requestChange(scenario, drainNodes("s1n2"))).contains("without a working majority");
        }
    }

    /** The first drain starts handovers, during which no replica of a shard knows an owner. */
    @Test
    void refusesADrainDuringAHandoverOnlyWithARetryableError() {
        try (var scenario = createScenario()) {
            assertThat(requestChange(scenario, drainNodes("s1n1", "s1n2"))).isEmpty();
            List<PlacementException> refusals = new ArrayList<>();

            for (int count = 0; count < 200; count++) {
                scenario.getNode("s2n1")
                        .findProcess()
                        .changePlacement(agent -> drainNodes("s3n1", "s3n2")
                                .apply(agent)
                                .whenComplete((_, failure) -> {
                                    if (failure != null) {
                                        refusals.add((PlacementException) failure.getCause());
                                    }
                                }));
                scenario.runFor(5 * Nanos.MILLISECOND);
            }
            scenario.runFor(5 * Nanos.SECOND);

            assertThat(refusals).noneMatch(refusal -> refusal.getCode() == ErrorCode.INVALID_STATE);
            assertThat(refusals).anyMatch(refusal -> refusal.getMessage().contains("is changing owners"));
        }
    }

    @Test
    void refusesMoveAndAddressChangeWhileTwoOtherReplicasAreDrained() {
        try (var scenario = createScenario()) {
            assertThat(requestChange(scenario, drainNodes("s4n1", "s5n1"))).isEmpty();
            assertThat(requestChange(scenario, agent -> agent.startMove(0, NodeIds.parse("s1n2"))))
                    .contains("without a working majority");
            assertThat(requestChange(scenario, changeAddress("s1n1"))).contains("without a working majority");
        }
    }

    @Test
    void cancelsMoveFromUnreachableSourceThatReturnsWhileTwoOtherReplicasAreDrained() {
        try (var scenario = createScenario()) {
            assertThat(requestChange(scenario, drainNodes("s4n1", "s5n1"))).isEmpty();
            Runnable reconnect = scenario.isolateNodes("s1n1", "s1n2");
            assertThat(requestChange(scenario, agent -> agent.startMove(0, NodeIds.parse("s1n2"))))
                    .isEmpty();
            scenario.getNode("s1n2").pauseProcess();
            reconnect.run();
            scenario.runFor(5 * Nanos.SECOND);

            scenario.healCluster();

            ClusterMap map = scenario.getNode("s2n1").findProcess().getClusterMap();
            assertThat(map.moves()).isEmpty();
            assertThat(map.hasReplica(0, NodeIds.parse("s1n1"))).isTrue();
        }
    }

    @Test
    void replacesDeadNodeOfShardWithoutMajority() {
        try (var scenario = createScenario()) {
            scenario.getNodes("s1n2", "s4n2", "s5n2").forEach(SimulatedNode::crashProcess);
            var process = scenario.getNode("s2n1").findProcess();
            process.changePlacement(changeAddress("s1n2"));
            scenario.runUntil(() -> !process.getClusterMap().addresses().isEmpty(), Scenario.TIMEOUT_NANOS);
        }
    }

    /** The cut links stand for an initial map whose addresses all belong to replaced machines. */
    @Test
    void sendsTheMapToAnEmptyNodeThatReachesNoPeer() {
        try (var scenario = createScenario()) {
            assertThat(requestChange(scenario, changeAddress("s2n2"))).isEmpty();
            SimulatedNode emptyNode = scenario.getNode("s1n2");
            emptyNode.wipeDisk();
            scenario.cutOneWay("s1n2", "s1n1", "s2n1", "s2n2", "s3n1", "s3n2", "s4n1", "s4n2", "s5n1", "s5n2");
            scenario.runFor(5 * Nanos.SECOND);

            emptyNode.startProcess();
            scenario.runFor(5 * Nanos.SECOND);

            assertThat(emptyNode.findProcess().getClusterMap().addresses()).containsOnlyKeys(NodeIds.parse("s2n2"));
        }
    }

    private static Scenario createScenario() {
        return new Scenario(1, Scenario.TWO_NODES_PER_SITE);
    }

    private static Function<PlacementAgent, CompletableFuture<ClusterMap>> drainNodes(String... nodes) {
        return agent -> agent.changeMap(builder ->
                builder.drainNodes(Stream.of(nodes).map(NodeIds::parse).toList()));
    }

    private static Function<PlacementAgent, CompletableFuture<ClusterMap>> changeAddress(String node) {
        return agent -> agent.changeMap(
                builder -> builder.putNode(NodeIds.parse(node), new ClusterMap.Address("localhost", 1, 2)));
    }

    /** Returns the message of the refusal, or an empty string if the change was committed. */
    private static String requestChange(
            Scenario scenario, Function<PlacementAgent, CompletableFuture<ClusterMap>> change) {
        scenario.runFor(5 * Nanos.SECOND);
        CompletableFuture<String> message = new CompletableFuture<>();
        scenario.getNode("s2n1")
                .findProcess()
                .changePlacement(agent -> change.apply(agent)
                        .whenComplete((_, failure) -> message.complete(
                                failure == null ? "" : failure.getCause().getMessage())));
        scenario.runUntil(message::isDone, Scenario.TIMEOUT_NANOS);
        return message.join();
    }
}
