package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.Operation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Shard 0 pays shard 5, whose replicas are on the second node of each site. Their channel is idle before. */
class UnavailableShardScenarioTest {
    private final Scenario scenario = new Scenario(6, Scenario.TWO_NODES_PER_SITE);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(5);

    @AfterEach
    void checkHistory() {
        scenario.close();
    }

    @Test
    @ExpectedToFail(value = "F870", withExceptions = MultipleFailuresError.class)
    void refusesTheFirstTransferToAShardWithoutAQuorum() {
        scenario.getNodes("s1n2", "s2n2", "s3n2").forEach(SimulatedNode::crashProcess);
        scenario.runFor(15 * SECOND);

        Operation transfer = scenario.submitRequest("s5n1", scenario.createTransfer(payer, payee, 1));
        scenario.runFor(SECOND);

        assertAll(() -> assertThat(transfer.hasError(ErrorCode.NO_QUORUM)).isTrue());
    }
}
