package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.simulator.history.HistoryChecker;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A forced recovery keeps the uncommitted tail of an owner that was cut off, and loses the epoch that replaced it. Both settled one payment,
 * and the payee's shard has the credit of the lost epoch.
 */
@ParameterizedClass(name = "attested={0}")
@ValueSource(booleans = {false, true})
class DivergentTailScenarioTest {
    @Parameter
    boolean attested;

    private final Scenario scenario = new Scenario(3, Scenario.TWO_NODES_PER_SITE);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(5);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void creditsOneKeyOnce(boolean hasAnotherId) {
        CreateTransfer earlier = attestPayee(scenario.createTransfer(payer, payee, 100));
        CreateTransfer request = attestPayee(scenario.createTransfer(payer, payee, 30));

        loseEpoch(request, hasAnotherId ? List.of(earlier, request) : List.of(request));
        scenario.executeTransfer("s3n2", earlier);

        assertThat(scenario.executeTransfer("s3n2", request).state()).isEqualTo(TransferState.COMPLETED);
        assertThat(List.of(scenario.getBalance("s3n2", payer), scenario.getBalance("s3n2", payee)))
                .containsExactly(Scenario.OPENING_BALANCE - 130, Scenario.OPENING_BALANCE + 130);
        assertThat(((Response.Audit) scenario.executeRequest("s3n2", new GetAudit(true)))
                        .losses()
                        .count())
                .isZero();
        new HistoryChecker(scenario.cluster, scenario.client).checkLosses();
    }

    @Test
    void explainsTheTotalsAfterCapturesOfDifferentAmounts() {
        TransferId id = scenario.executeTransfer("s1n2", attestPayee(scenario.createHold(payer, payee, 400, 100_000)))
                .id();

        loseEpoch(new AcceptHold(id, 100), List.of(new AcceptHold(id, 300)));

        new HistoryChecker(scenario.cluster, scenario.client).checkLosses();
    }

    private void loseEpoch(Request uncommitted, List<Request> lost) {
        scenario.runFor(SECOND);
        Runnable reconnect = scenario.isolateNodes("s1n1", "s2n1");
        scenario.submitRequest("s1n1", uncommitted);
        lost.forEach(request -> scenario.executeTransfer("s3n2", request));
        scenario.forceRecoveryWithout(reconnect, "s3n1", "s4n1");
        scenario.healCluster();
    }

    private CreateTransfer attestPayee(CreateTransfer request) {
        scenario.runFor(SECOND);
        return attested
                ? request.withAttestation((Response.Attestation) scenario.executeRequest("s3n2", new FindPayee(payee)))
                : request;
    }
}
