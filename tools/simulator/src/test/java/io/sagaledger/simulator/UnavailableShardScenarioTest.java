package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.Operation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 pays shard 5, whose replicas are on the second node of each site. Their channel is idle before. */
class UnavailableShardScenarioTest {
    private final Scenario scenario = new Scenario(6, Scenario.TWO_NODES_PER_SITE);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(5);

    @AfterEach
    void checkHistory() {
        scenario.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"s1n2 s2n2 s3n2", "s3n2 s4n2 s5n2", "s1n2 s2n2 s3n2 s4n2 s5n2"})
    void refusesTheFirstTransferToAShardWithoutAQuorumUntilThatReturns(String crashedNodes) {
        scenario.getNodes(crashedNodes.split(" ")).forEach(SimulatedNode::crashProcess);
        scenario.runFor(5 * SECOND);

        Operation transfer = scenario.submitRequest("s5n1", scenario.createTransfer(payer, payee, 1));
        scenario.runFor(SECOND);

        assertThat(transfer.hasError(ErrorCode.NO_QUORUM)).isTrue();
        assertThat(scenario.getBalance("s5n1", payer)).isEqualTo(Scenario.OPENING_BALANCE);

        scenario.healCluster();
        scenario.runFor(500 * MILLISECOND);
        assertTransferCompletes();
    }

    @Test
    void admitsATransferToAnIdleShardWhoseNearestReplicasAreDown() {
        scenario.getNodes("s1n2", "s2n2").forEach(SimulatedNode::crashProcess);
        scenario.runFor(15 * SECOND);

        assertTransferCompletes();
    }

    @Test
    void admitsATransferRightAfterAPauseOfAllNodes() {
        scenario.cluster.getNodes().forEach(SimulatedNode::pauseProcess);
        scenario.runFor(15 * SECOND);
        scenario.cluster.getNodes().forEach(SimulatedNode::resumeProcess);
        scenario.cluster.awaitServing();

        assertTransferCompletes();
    }

    private void assertTransferCompletes() {
        assertThat(scenario.awaitResponse(scenario.submitRequest("s5n1", scenario.createTransfer(payer, payee, 1))))
                .isInstanceOfSatisfying(
                        Response.Transfer.class,
                        transfer -> assertThat(transfer.state()).isEqualTo(TransferState.COMPLETED));
    }
}
