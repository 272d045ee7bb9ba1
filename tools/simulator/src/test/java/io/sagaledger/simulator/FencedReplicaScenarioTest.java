package io.sagaledger.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Response;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.simulator.cluster.NodeProcess;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.Nanos;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** What becomes of the files of a replica that returns with entries which a forced recovery has lost. */
class FencedReplicaScenarioTest {
    @Test
    void setsAsideFencedReplicasThatAMapRemovesBeforeTheirRebuild() {
        var scenario = new Scenario(1, Scenario.TWO_NODES_PER_SITE);
        scenario.cluster.getNodes().forEach(node -> node.setCapacity(SimulatedNode.AMPLE_CAPACITY));
        long payer = scenario.createAccount(0);
        long payee = scenario.createAccount(0);
        Runnable reconnectSurvivors = scenario.isolateNodes("s3n1", "s4n1");
        scenario.executeTransfer("s1n1", scenario.createTransfer(payer, payee, 10));
        scenario.forceRecoveryWithout(reconnectSurvivors, "s1n1", "s2n1");
        scenario.getBalance("s3n1", payer);
        Runnable reconnect = scenario.isolateNodes("s1n1");
        SimulatedNode returning = scenario.getNode("s1n1");
        returning.startProcess();
        scenario.runUntil(() -> returning.findProcess() != null, Scenario.TIMEOUT_NANOS);
        NodeProcess process = returning.findProcess();

        // The map precedes the reports of the fenced replicas in the agent's queue.
        var settings = new AtomicReference<Response.CurrentSettings>();
        process.getPlacementThread().suspendTasks();
        process.changePlacement(agent -> {
            agent.onSettings(settings.get().settings());
            return CompletableFuture.completedFuture(agent.getMap());
        });
        reconnect.run();
        scenario.runFor(2 * Nanos.SECOND);
        Runnable reconnectAgain = scenario.isolateNodes("s1n1");
        scenario.runUntil(
                () -> {
                    ClusterMap map = scenario.getNode("s5n1").findProcess().getClusterMap();
                    return map.listShards(returning.getId()).isEmpty()
                            && map.moves().isEmpty();
                },
                2 * Scenario.TIMEOUT_NANOS);
        settings.set((Response.CurrentSettings) scenario.executeRequest("s3n1", new GetSettings(true)));
        process.getPlacementThread().resumeTasks();
        reconnectAgain.run();
        scenario.runFor(5 * Nanos.SECOND);

        assertThat(process.listSetAsideDirectories()).anyMatch(name -> name.startsWith("set-aside-shard-0-"));
    }

    @Test
    void savesTheTailThatARecoveryAfterRebootsLacksAndKeepsTheReplica() {
        try (var scenario = new Scenario(1)) {
            long payer = scenario.createAccount(0);
            long payee = scenario.createAccount(0);
            SimulatedNode returning = scenario.getNode("s1n1");
            Runnable reconnect = scenario.isolateNodes("s1n1");
            scenario.submitRequest("s1n1", scenario.createTransfer(payer, payee, 10));
            scenario.runFor(100 * Nanos.MILLISECOND);
            scenario.cluster.getNodes().forEach(SimulatedNode::losePower);
            reconnect.run();
            scenario.getNodes("s2n1", "s3n1", "s4n1", "s5n1").forEach(SimulatedNode::startProcess);
            scenario.runFor(5 * Nanos.SECOND);

            scenario.healCluster();

            assertThat(returning.findProcess().listAbandonedTails())
                    .anyMatch(name -> name.startsWith("abandoned-tail-shard-0-"));
            assertThat(returning.findProcess().listSetAsideDirectories()).isEmpty();
        }
    }
}
