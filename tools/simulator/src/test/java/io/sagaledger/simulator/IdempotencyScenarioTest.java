package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.Operation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class IdempotencyScenarioTest {
    private final Scenario scenario = new Scenario(1);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(1);
    private final CreateTransfer transfer = scenario.createTransfer(payer, payee, 30);

    @AfterEach
    void checkHistory() {
        scenario.close();
    }

    @Test
    void appliesTransferOnceWhenClientRetriesAfterOwnerCrash() {
        Operation lost = scenario.submitRequest("s1n1", transfer);
        scenario.runUntil(() -> SagaStatistics.of(scenario.getStatus("s2n1", 0)).inFlight() == 1, SECOND);
        scenario.getNode("s1n1").crashProcess();

        Response.Transfer retried = scenario.executeTransfer("s4n1", transfer);

        assertThat(lost.getResponse()).isNull();
        assertThat(retried.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(retried.steps().getLast().epoch())
                .isGreaterThan(retried.steps().getFirst().epoch());
        assertThat(scenario.getBalance("s5n1", payer)).isEqualTo(Scenario.OPENING_BALANCE - 30);
        assertThat(scenario.getBalance("s5n1", payee)).isEqualTo(Scenario.OPENING_BALANCE + 30);
    }

    @Test
    void givesOneResultForOneKeyAtFiveSites() {
        List<Operation> attempts = scenario.cluster.getNodes().stream()
                .map(node -> scenario.client.submitRequest(node, transfer))
                .toList();

        assertThat(attempts.stream().map(scenario::awaitResponse).distinct())
                .singleElement()
                .isInstanceOf(Response.Transfer.class);
        assertThat(scenario.getBalance("s3n1", payer)).isEqualTo(Scenario.OPENING_BALANCE - 30);
    }

    @Test
    void findsKeyOnDiskAfterEveryNodeRestarts() {
        Response.Transfer original = scenario.executeTransfer("s1n1", transfer);
        List<CreateTransfer> later = Stream.generate(() -> scenario.createTransfer(payer, payee, 1))
                .limit(200)
                .toList();
        scenario.client.executeAll(scenario.getNode("s1n1"), later, Response.Transfer.class);
        scenario.cluster.getNodes().forEach(SimulatedNode::losePower);
        scenario.healCluster();

        assertThat(scenario.executeTransfer("s5n1", transfer)).isEqualTo(original);
        assertThat(scenario.awaitError(scenario.submitRequest("s5n1", new Deposit(payer, transfer.key(), 30))))
                .isEqualTo(ErrorCode.IDEMPOTENCY_KEY_REUSED);
    }

    @Test
    void answersOutcomeUnknownWhenCutOffAfterForwarding() {
        Operation attempt = scenario.submitRequest("s5n1", transfer);
        scenario.runFor(20 * MILLISECOND);
        scenario.isolateNodes("s5n1");

        assertThat(scenario.awaitError(attempt)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(scenario.getBalance("s1n1", payer)).isEqualTo(Scenario.OPENING_BALANCE - 30);
    }
}
