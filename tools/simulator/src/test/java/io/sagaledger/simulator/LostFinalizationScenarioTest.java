package io.sagaledger.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.operation.cluster.FinalizeFeatureLevel;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.simulator.fault.RollingUpgrade;
import io.sagaledger.simulator.runtime.Nanos;
import org.junit.jupiter.api.Test;

/** The control shard and shards 0 to 4 lose the finalization of an upgrade, which shards 5 to 9 keep. */
class LostFinalizationScenarioTest {
    @Test
    void activatesTheLevelOnEveryShardAgain() {
        var scenario = new Scenario(3, Scenario.TWO_NODES_PER_SITE, RollingUpgrade.NEW_RELEASE);
        scenario.runFor(Nanos.SECOND);
        Runnable reconnect = scenario.isolateNodes("s3n1", "s4n1");
        scenario.executeRequest("s1n2", new FinalizeFeatureLevel(FeatureLevel.LATEST + 1));
        scenario.runFor(Nanos.SECOND);
        assertThat(scenario.getStatus("s3n1", 0).featureLevel()).isEqualTo(FeatureLevel.LATEST);

        scenario.forceRecoveryWithout(reconnect, "s1n1", "s2n1");
        scenario.executeRequest("s3n2", new GetAudit(true));
        scenario.runFor(2 * Nanos.SECOND);

        assertThat(scenario.getNodes("s3n1", "s3n2"))
                .flatMap(node -> node.findProcess().getReplicaStatuses())
                .hasSize(11)
                .allMatch(status -> status.featureLevel() == FeatureLevel.LATEST + 1);
    }
}
