package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Response;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.HistoryChecker;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures under load. Latencies are in virtual time, so they reflect the protocol and not the speed of the host. */
class RecoveryScenarioTest {
    private final Scenario scenario = new Scenario(5);
    private final FixedRateLoad load = new FixedRateLoad(scenario, "s3n1", "s4n1", "s5n1");

    @BeforeEach
    void runHealthyLoad() {
        scenario.runFor(2 * SECOND);
    }

    @AfterEach
    void checkHistory() {
        load.stopSubmitting();
        scenario.close();
    }

    @Test
    void keepsEveryAcknowledgedTransferAfterTotalPowerLoss() {
        load.stopSubmitting();
        scenario.cluster.getNodes().forEach(SimulatedNode::losePower);
        scenario.healCluster();

        assertAcknowledgedTransfersAt("s1n1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"s2n1 s3n1 s4n1 s5n1", "s2n1 s3n1"})
    void finishesEverySagaAfterRebootsWhileOneSiteStaysDown(String rebootedNames) {
        load.stopSubmitting();
        List<SimulatedNode> rebooted = scenario.getNodes(rebootedNames.split(" "));
        long startNanos = scenario.cluster.getScheduler().getNowNanos();
        scenario.getNode("s1n1").losePower();
        rebooted.forEach(SimulatedNode::losePower);
        rebooted.forEach(SimulatedNode::startProcess);

        new HistoryChecker(scenario.cluster, scenario.client).awaitAllOutcomes(scenario.getNode("s4n1"));

        assertThat(scenario.cluster.getScheduler().getNowNanos() - startNanos).isBetween(2 * SECOND, 5 * SECOND);
        assertAcknowledgedTransfersAt("s2n1");
        scenario.healCluster();
        assertThat(scenario.getNode("s1n1").findProcess().listSetAsideDirectories())
                .isEmpty();
    }

    @Test
    void keepsEveryAcknowledgedTransferAfterTwoDisksAreLost() {
        scenario.getNodes("s1n1", "s2n1").forEach(SimulatedNode::wipeDisk);
        load.awaitAllCompleted();
        scenario.healCluster();
        scenario.getNodes("s3n1", "s4n1").forEach(SimulatedNode::wipeDisk);

        assertAcknowledgedTransfersAt("s1n1");
    }

    @Test
    void resumesWhenOneOfThreeCrashedSitesRestarts() {
        load.stopSubmitting();
        scenario.getNodes("s1n1", "s2n1", "s3n1").forEach(SimulatedNode::crashProcess);
        scenario.runFor(5 * SECOND);
        scenario.getNode("s1n1").startProcess();

        new HistoryChecker(scenario.cluster, scenario.client).awaitAllOutcomes(scenario.getNode("s4n1"));
        assertAcknowledgedTransfersAt("s1n1");
    }

    @Test
    void returnsToNormalLatencyAfterSiteLossWithRetries() {
        scenario.getNode("s1n1").crashProcess();
        scenario.runFor(4 * SECOND);
        assertThat(load.takeMaxLatencyNanos()).isLessThan(3 * SECOND);

        scenario.runFor(2 * SECOND);
        load.awaitAllCompleted();
        assertThat(load.takeMaxLatencyNanos()).isLessThan(600 * MILLISECOND);
    }

    @Test
    void returnsShardToSiteOnlyAfterCatchUpWithoutStallingTraffic() {
        scenario.getNode("s1n1").crashProcess();
        scenario.runFor(15 * SECOND);
        long completedCount = SagaStatistics.of(scenario.getStatus("s3n1", 0)).completed();
        load.takeMaxLatencyNanos();

        scenario.getNode("s1n1").startProcess();
        scenario.runUntil(() -> scenario.cluster.getLastLeader(0).getSite() == 0, Scenario.TIMEOUT_NANOS);
        assertThat(SagaStatistics.of(scenario.getStatus("s1n1", 0)).completed()).isGreaterThanOrEqualTo(completedCount);
        scenario.runFor(2 * SECOND);
        load.awaitAllCompleted();

        assertThat(getCount(TraceEvent.SNAPSHOT_INSTALLED)).isPositive();
        assertThat(load.takeMaxLatencyNanos()).isLessThan(SECOND);
    }

    @Test
    void finishesCatchUpFromAnotherPeerWhenSnapshotSourceCrashes() {
        scenario.getNode("s1n1").crashProcess();
        scenario.runFor(8 * SECOND);
        scenario.getNode("s1n1").startProcess();
        scenario.runUntil(() -> getCount(TraceEvent.SNAPSHOT_REQUESTED) > 0, 2 * SECOND);
        scenario.getNode("s2n1").crashProcess();
        load.awaitAllCompleted();

        scenario.runUntil(() -> scenario.getStatus("s1n1", 1).serving(), Scenario.TIMEOUT_NANOS);
        assertThat(getCount(TraceEvent.SNAPSHOT_FAILED)).isPositive();
        assertAcknowledgedTransfersAt("s1n1");
    }

    private long getCount(TraceEvent event) {
        return scenario.cluster.getTrace().getCount(event);
    }

    private void assertAcknowledgedTransfersAt(String node) {
        List<Response.Transfer> acknowledged = load.getResults();
        List<FindTransfer> reads = acknowledged.stream()
                .map(transfer -> new FindTransfer(transfer.payer(), transfer.key(), true))
                .toList();
        assertThat(scenario.client.executeAll(scenario.getNode(node), reads, Response.Transfer.class))
                .hasSizeGreaterThan(100)
                .isEqualTo(acknowledged);
    }
}
