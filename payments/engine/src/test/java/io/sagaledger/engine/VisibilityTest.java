package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VisibilityTest {
    private final TestCluster cluster = new TestCluster();
    private final Principal payerBank = cluster.createParticipant("payer", "https://bank.example/approvals");
    private final Principal payeeBank = cluster.createParticipant("payee", null);
    private final Principal stranger = cluster.createParticipant("stranger", null);

    @BeforeEach
    void createAccounts() {
        cluster.createAccount(PAYER, "payer", 1_000);
        cluster.createAccount(PAYEE, "payee", 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hidesEveryDeclineFromThePayeesParticipant(boolean hold) {
        assertOnlyPayerSees(cluster.runSaga(createRequest("funds", PAYEE, 5_000, hold)), Reason.INSUFFICIENT_FUNDS);

        Response.Transfer approving = cluster.runSaga(createRequest("sanctions", PAYEE, 1, hold));
        assertOnlyPayerSees(approving, null);
        assertOnlyPayerSees(cluster.runSaga(new SubmitVerdict(approving.id(), false, 1)), Reason.DECLINED);

        cluster.submitRequest(new UpdateAccount(PAYEE, AccountStatus.CLOSED, null));
        TransferId refused =
                cluster.runSaga(createRequest("closed", PAYEE, 1, hold)).id();
        assertOnlyPayerSees(cluster.runSaga(new SubmitVerdict(refused, true, 1)), Reason.PAYEE_CLOSED);

        cluster.submitRequest(new UpdateAccount(PAYER, AccountStatus.FROZEN, null));
        assertOnlyPayerSees(cluster.runSaga(createRequest("frozen", PAYEE, 1, hold)), Reason.PAYER_FROZEN);
    }

    @Test
    void showsTransferToThePayeesParticipantAsSoonAsItIsCredited() {
        TransferId id = cluster.runSaga(createRequest("key", PAYEE, 1, false)).id();
        cluster.submitRequest(new SubmitVerdict(id, true, 1));
        cluster.deliverMessage(0);
        cluster.assertBalances(PAYEE, 1, 0);
        var strangersRead = cluster.startRequest(stranger, new GetTransfer(id, true));

        Response payeesRead = cluster.awaitResponse(payeeBank, new GetTransfer(id, true));

        assertThat(payeesRead).isEqualTo(cluster.getTransfer(id));
        assertThat(strangersRead).isCompletedWithValue(Problems.TRANSFER_NOT_FOUND);
    }

    @Test
    void countsOnlyAnAuthorizedVerdictAsFenced() {
        TransferId inFlight =
                cluster.runSaga(createRequest("key", PAYEE, 1, false)).id();
        TransferId finished =
                cluster.runSaga(createRequest("funds", PAYEE, 5_000, false)).id();

        for (TransferId id : List.of(inFlight, finished, new TransferId(0, 99, 0))) {
            assertProblem(
                    cluster.submitRequest(stranger, new SubmitVerdict(id, true, 7)), ErrorCode.TRANSFER_NOT_FOUND);
        }
        assertThat(cluster.getOwner(0).machine.getStatistics().fencedDecisions())
                .isZero();

        assertProblem(cluster.submitRequest(payerBank, new SubmitVerdict(inFlight, true, 7)), ErrorCode.STALE_EPOCH);
        assertThat(cluster.getOwner(0).machine.getStatistics().fencedDecisions())
                .isOne();
    }

    private void assertOnlyPayerSees(Response.Transfer transfer, Reason expectedReason) {
        assertThat(transfer.reason()).isEqualTo(expectedReason);
        assertThat(cluster.submitRequest(payerBank, new GetTransfer(transfer.id(), true)))
                .isEqualTo(transfer);
        assertThat(transfer.isVisibleTo(payerBank)).isTrue();
        assertThat(transfer.isVisibleTo(payeeBank)).isFalse();
        for (Request request : List.of(
                new GetTransfer(transfer.id(), true),
                new AcceptHold(transfer.id(), 0),
                new RejectHold(transfer.id()),
                new SubmitVerdict(transfer.id(), true, 1))) {
            assertThat(cluster.submitRequest(payeeBank, request)).isEqualTo(Problems.TRANSFER_NOT_FOUND);
        }
    }
}
