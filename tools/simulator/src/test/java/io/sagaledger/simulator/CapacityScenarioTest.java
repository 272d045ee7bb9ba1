package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.ShardCapacity;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.Operation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CapacityScenarioTest {
    private final Scenario scenario = new Scenario(1, Scenario.TWO_NODES_PER_SITE);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(5);

    @AfterEach
    void checkHistory() {
        scenario.close();
    }

    @Test
    void ignoresOneFullDiskOnlyWhileAllOtherSitesServe() {
        CreateTransfer completed = scenario.createTransfer(payer, payee, 1);
        Response.Transfer original = scenario.executeTransfer("s1n1", completed);

        scenario.getNode("s4n1").setFreeHistoryBytes(0);
        scenario.runFor(SECOND);

        scenario.executeTransfer("s2n1", scenario.createTransfer(payer, payee, 1));

        scenario.getNode("s1n1").crashProcess();
        scenario.runFor(5 * SECOND);
        assertThat(submitTransfer()).as("under the next owner").isEqualTo(ErrorCode.CAPACITY_EXCEEDED);
        assertThat(scenario.executeTransfer("s2n1", completed)).isEqualTo(original);

        scenario.getNode("s4n1").crashProcess();
        scenario.runFor(40 * SECOND);
        assertThat(scenario.awaitResponse(scenario.submitRequest("s2n1", scenario.createTransfer(payer, payee, 1))))
                .isInstanceOf(Response.Transfer.class);
        scenario.getNode("s4n1").setFreeHistoryBytes(ShardCapacity.UNLIMITED_BYTES);
    }

    @Test
    void ignoresTheReportOfAFullDiskFromAnEarlierEpochOfTheSameOwner() {
        scenario.getNode("s4n1").setFreeHistoryBytes(0);
        Runnable reconnect = scenario.isolateNodes("s1n1");
        scenario.runFor(2 * SECOND);
        reconnect.run();
        scenario.runFor(18 * SECOND);
        scenario.getNode("s4n1").setFreeHistoryBytes(ShardCapacity.UNLIMITED_BYTES);
        scenario.runFor(SECOND);

        scenario.getNode("s1n1").crashProcess();

        assertTransfersCompleteFor(4 * SECOND);
    }

    @Test
    void ignoresOneFullDiskWhileAnotherReplicaPausesBriefly() {
        scenario.getNode("s4n1").setFreeHistoryBytes(0);
        scenario.runFor(5 * SECOND);

        scenario.getNode("s5n1").pauseProcess();
        assertTransfersCompleteFor(3 * SECOND / 2);
        scenario.getNode("s5n1").resumeProcess();

        assertTransfersCompleteFor(3 * SECOND);
        scenario.getNode("s4n1").setFreeHistoryBytes(ShardCapacity.UNLIMITED_BYTES);
    }

    private void assertTransfersCompleteFor(long durationNanos) {
        long intervalNanos = SECOND / 20;
        List<Operation> operations = new ArrayList<>();
        while (operations.size() * intervalNanos < durationNanos) {
            operations.add(scenario.submitRequest("s3n1", scenario.createTransfer(payer, payee, 1)));
            scenario.runFor(intervalNanos);
        }
        assertThat(operations).map(scenario::awaitResponse).hasOnlyElementsOfType(Response.Transfer.class);
    }

    @Test
    void logsNoRefusalAndNoRetryWhileTwoDisksAreFull() {
        CreateTransfer completed = scenario.createTransfer(payer, payee, 1);
        Response.Transfer original = scenario.executeTransfer("s1n1", completed);
        scenario.getNodes("s4n1", "s5n1").forEach(node -> node.setFreeHistoryBytes(0));
        scenario.runFor(3 * SECOND);
        long expectedIndex = getAppliedIndex();

        assertThat(submitTransfer()).isEqualTo(ErrorCode.CAPACITY_EXCEEDED);
        assertThat(scenario.executeTransfer("s2n1", completed)).isEqualTo(original);
        assertThat(scenario.executeTransfer("s1n1", completed)).isEqualTo(original);
        assertThat(getAppliedIndex()).isEqualTo(expectedIndex);

        scenario.getNode("s4n1").setFreeHistoryBytes(ShardCapacity.UNLIMITED_BYTES);
        scenario.runFor(SECOND);
        scenario.executeTransfer("s2n1", scenario.createTransfer(payer, payee, 1));
    }

    @Test
    void refusesTransfersToABlockedShardBeforeHoldingTheirMoney() {
        CreateTransfer completed = scenario.createTransfer(payer, payee, 1);
        Response.Transfer original = scenario.executeTransfer("s1n1", completed);
        scenario.getNodes("s1n2", "s3n2", "s4n2").forEach(SimulatedNode::crashProcess);
        scenario.submitRequest("s1n1", scenario.createTransfer(payer, payee, 10));
        scenario.runFor(6 * SECOND);

        assertThat(submitTransfer()).isEqualTo(ErrorCode.NO_QUORUM);
        assertThat(scenario.getBalance("s1n1", payer)).isEqualTo(Scenario.OPENING_BALANCE - 11);
        assertThat(scenario.executeTransfer("s2n1", completed)).isEqualTo(original);

        scenario.healCluster();
        scenario.runFor(3 * SECOND);
        assertThat(scenario.awaitResponse(scenario.submitRequest("s2n1", scenario.createTransfer(payer, payee, 1))))
                .isInstanceOf(Response.Transfer.class);
    }

    private ErrorCode submitTransfer() {
        return scenario.awaitError(scenario.submitRequest("s2n1", scenario.createTransfer(payer, payee, 1)));
    }

    private long getAppliedIndex() {
        return scenario.getNode("s2n1").findProcess().getAppliedIndex(0);
    }
}
