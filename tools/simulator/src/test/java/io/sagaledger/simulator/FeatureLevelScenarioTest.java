package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.fault.RollingUpgrade;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeatureLevelScenarioTest {
    private static final int NEXT_LEVEL = FeatureLevel.LATEST + 1;
    private static final FeatureLevelConfig NEXT_LEVEL_CLUSTER = new FeatureLevelConfig(1, NEXT_LEVEL, NEXT_LEVEL);

    @Test
    void activatesLatestLevelOnEveryIdleShard() {
        try (Scenario scenario = new Scenario(1)) {
            scenario.runFor(SECOND);

            assertThat(listFeatureLevels(scenario)).containsOnly(FeatureLevel.LATEST);
        }
    }

    @Test
    void rebuildsReplicaAtActivatedLevel() {
        try (Scenario scenario = new Scenario(2, ClusterConfig.DEFAULT, RollingUpgrade.OLD_RELEASE)) {
            long payer = scenario.createAccount(0);
            long payee = scenario.createAccount(1);
            activateNextLevelAndWriteCheckpoints(scenario);

            scenario.getNode("s2n1").wipeDisk();
            scenario.healCluster();
            scenario.executeTransfer("s2n1", scenario.createTransfer(payer, payee, 30));

            assertThat(listFeatureLevels(scenario)).containsOnly(NEXT_LEVEL);
            assertThat(scenario.getBalance("s2n1", payee)).isEqualTo(Scenario.OPENING_BALANCE + 30);
        }
    }

    @Test
    void stopsDowngradedNodeAndLeavesItsDataIntact() {
        try (Scenario scenario = new Scenario(3, ClusterConfig.DEFAULT, RollingUpgrade.OLD_RELEASE)) {
            activateNextLevelAndWriteCheckpoints(scenario);
            SimulatedNode node = scenario.getNode("s2n1");

            restartNode(node, RollingUpgrade.OLD_RELEASE);

            assertThatThrownBy(() -> scenario.runFor(SECOND))
                    .hasStackTraceContaining("checkpoint of shard=")
                    .hasStackTraceContaining(
                            "has featureLevel=%d, but this node supports levels 1 to %d",
                            NEXT_LEVEL, RollingUpgrade.OLD_RELEASE.maxSupportedLevel());
            // The simulator fails a start that finds an undamaged disk anything but intact.
            restartNode(node, NEXT_LEVEL_CLUSTER);
        }
    }

    private static void activateNextLevelAndWriteCheckpoints(Scenario scenario) {
        scenario.cluster.getNodes().forEach(node -> restartNode(node, NEXT_LEVEL_CLUSTER));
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
