package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeatureLevelScenarioTest {
    private static final FeatureLevelConfig LEVEL_3_CLUSTER = new FeatureLevelConfig(1, 3, 3);

    @Test
    void activatesLevel2OnEveryIdleShard() {
        try (Scenario scenario = new Scenario(1)) {
            scenario.runFor(SECOND);

            assertThat(listFeatureLevels(scenario)).containsOnly(FeatureLevel.LEVEL_2);
        }
    }

    @Test
    void rebuildsReplicaAtActivatedLevel() {
        try (Scenario scenario = new Scenario(2)) {
            long payer = scenario.createAccount(0);
            long payee = scenario.createAccount(1);
            activateLevel3AndWriteCheckpoints(scenario);

            scenario.getNode("s2n1").wipeDisk();
            scenario.healCluster();
            scenario.executeTransfer("s2n1", scenario.createTransfer(payer, payee, 30));

            assertThat(listFeatureLevels(scenario)).containsOnly(3);
            assertThat(scenario.getBalance("s2n1", payee)).isEqualTo(Scenario.OPENING_BALANCE + 30);
        }
    }

    @Test
    void stopsDowngradedNodeAndLeavesItsDataIntact() {
        try (Scenario scenario = new Scenario(3)) {
            activateLevel3AndWriteCheckpoints(scenario);
            SimulatedNode node = scenario.getNode("s2n1");

            restartNode(node, FeatureLevelConfig.DEFAULT);

            assertThatThrownBy(() -> scenario.runFor(SECOND))
                    .hasStackTraceContaining("checkpoint of shard=")
                    .hasStackTraceContaining("has featureLevel=3, but this node supports levels 1 to 2");
            // The simulator fails a start that finds an undamaged disk anything but intact.
            restartNode(node, LEVEL_3_CLUSTER);
        }
    }

    private static void activateLevel3AndWriteCheckpoints(Scenario scenario) {
        scenario.cluster.getNodes().forEach(node -> restartNode(node, LEVEL_3_CLUSTER));
        scenario.healCluster();
        scenario.runFor(30 * SECOND);
    }

    private static void restartNode(SimulatedNode node, FeatureLevelConfig featureLevels) {
        node.crashProcess();
        node.setFeatureLevels(featureLevels);
        node.startProcess();
    }

    private static List<Integer> listFeatureLevels(Scenario scenario) {
        return scenario.cluster.getNodes().stream()
                .flatMap(node -> node.findProcess().getReplicaStatuses().stream())
                .map(ShardStatus::featureLevel)
                .toList();
    }
}
