package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.ListHolds;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HoldTest {
    private static final long OTHER_PAYEE = TestCluster.findAccountId(2, 900);

    private final TestCluster cluster = new TestCluster();
    private final Principal payerBank = cluster.createParticipant("payer", null);
    private final Principal payeeBank = cluster.createParticipant("payee", null);
    private final Principal stranger = cluster.createParticipant("stranger", null);

    @BeforeEach
    void createAccounts() {
        cluster.createAccount(PAYER, "payer", 1_000);
        cluster.createAccount(PAYEE, "payee", 0);
    }

    @Test
    void answersHeldOnlyAfterThePayeesShardHasConfirmedThePayee() {
        var response = cluster.startRequest(payerBank, createRequest("key", PAYEE, 100, true));
        cluster.deliverMessage(0);
        assertThat(response).isNotDone();

        cluster.deliverMessage(1);

        var hold = (Response.Transfer) response.getNow(null);
        assertThat(hold.state()).isEqualTo(TransferState.HELD);
        assertThat(hold.steps())
                .extracting(Step::name)
                .containsExactly(Step.Name.HOLD, Step.Name.CHECK, Step.Name.RESOLVE_PAYEE);
    }

    @Test
    void reportsTheFeeOfTheCapturedAmountWhileCrediting() {
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(2, 1_000)));
        Response.Transfer hold = cluster.runSaga(createRequest("key", PAYEE, 900, true));
        assertThat(hold.fee()).isEqualTo(92);

        var crediting = (Response.Transfer) cluster.submitRequest(new AcceptHold(hold.id(), 30));

        assertThat(crediting)
                .extracting(Response.Transfer::state, Response.Transfer::capturedAmount, Response.Transfer::fee)
                .containsExactly(TransferState.CREDITING, 30L, 5L);
        cluster.assertBalances(PAYER, 8, 992);
        cluster.deliverAllMessages();
        assertThat(cluster.getTransfer(hold.id()).fee()).isEqualTo(5);
        cluster.assertBalances(PAYER, 965, 0);
    }

    @ParameterizedTest
    @CsvSource({"missing,PAYEE_NOT_FOUND", "closed,PAYEE_CLOSED", "dollars,CURRENCY_MISMATCH"})
    void compensatesHoldForPayeeThatCannotBeCredited(String fault, Reason expected) {
        for (long payee : new long[] {OTHER_PAYEE, SAME_SHARD_PAYEE}) {
            if (!fault.equals("missing")) {
                cluster.submitRequest(
                        new CreateAccount(payee, fault.equals("dollars") ? "USD" : "EUR", "stranger", 0, Limits.NONE));
                cluster.submitRequest(
                        new UpdateAccount(payee, fault.equals("closed") ? AccountStatus.CLOSED : null, null));
            }

            var hold = (Response.Transfer)
                    cluster.awaitResponse(payerBank, createRequest("key" + payee, payee, 100, true));

            assertThat(hold.reason()).isEqualTo(expected);
            cluster.assertBalances(PAYER, 1_000, 0);
            cluster.submitRequest(stranger, new CreateAccount(payee, "EUR", null, 0, Limits.NONE));
            assertProblem(cluster.submitRequest(stranger, new AcceptHold(hold.id(), 0)), ErrorCode.TRANSFER_NOT_FOUND);
            assertProblem(
                    cluster.submitRequest(stranger, new GetTransfer(hold.id(), true)), ErrorCode.TRANSFER_NOT_FOUND);
        }
    }

    @Test
    void ignoresLateConfirmationOfExpiredHoldWhoseSlotWasReused() {
        TransferId expired = ((Response.Transfer) cluster.submitRequest(createRequest("first", PAYEE, 100, true))).id();
        cluster.advanceTime(TIMEOUT_MILLIS);
        cluster.expireSagas();

        Response.Transfer next = cluster.runSaga(createRequest("second", OTHER_PAYEE, 100, true));

        assertThat(cluster.getTransfer(expired).reason()).isEqualTo(Reason.EXPIRED);
        assertThat(next.reason()).isEqualTo(Reason.PAYEE_NOT_FOUND);
        cluster.assertBalances(PAYER, 1_000, 0);
    }

    @Test
    void acceptsHoldAfterTheSagaTableHasShrunkBelowItsFormerSuccessor() {
        TransferId id = ((Response.Transfer) cluster.submitRequest(
                        new CreateTransfer(PAYER, "key", PAYEE, 100, 10 * TIMEOUT_MILLIS, null, true, true)))
                .id();
        cluster.createAccount(SAME_SHARD_PAYEE, "payee", 0);
        // These are held at once, so the hold's successor among the active sagas is the transfer, in a high slot.
        for (int index = 0; index < 100; index++) {
            cluster.submitRequest(createRequest("local" + index, SAME_SHARD_PAYEE, 1, true));
        }
        cluster.runSaga(createRequest("successor", PAYEE, 1, false));
        cluster.advanceTime(TIMEOUT_MILLIS);
        cluster.expireSagas();
        // The first entry of the next shrink period trims the table.
        cluster.advanceTime(TIMEOUT_MILLIS);
        cluster.expireSagas();

        var accepted = (Response.Transfer) cluster.awaitResponse(payeeBank, new AcceptHold(id, 0));

        assertThat(accepted.state()).isEqualTo(TransferState.COMPLETED);
        cluster.assertBalances(PAYEE, 101, 0);
    }

    @Test
    void letsOnlyThePayeesParticipantDecide() {
        TransferId id = cluster.runSaga(createRequest("key", PAYEE, 100, true)).id();

        for (int round = 0; round < 2; round++) {
            for (Request decision : List.of(new AcceptHold(id, 0), new RejectHold(id))) {
                assertProblem(cluster.submitRequest(payerBank, decision), ErrorCode.FORBIDDEN);
                assertProblem(cluster.submitRequest(stranger, decision), ErrorCode.TRANSFER_NOT_FOUND);
            }
            assertThat(((Response.Transfer) cluster.awaitResponse(payeeBank, new AcceptHold(id, 0))).state())
                    .isEqualTo(TransferState.COMPLETED);
        }
    }

    @Test
    void refusesAcceptOfAnotherAmountAfterCapture() {
        TransferId id = cluster.runSaga(createRequest("key", PAYEE, 500, true)).id();
        cluster.submitRequest(payeeBank, new AcceptHold(id, 400));

        for (TransferState state : List.of(TransferState.CREDITING, TransferState.COMPLETED)) {
            assertThat(cluster.getTransfer(id).state()).isEqualTo(state);
            var partial = cluster.startRequest(payeeBank, new AcceptHold(id, 300));
            var full = cluster.startRequest(payeeBank, new AcceptHold(id, 0));
            assertThat(((Response.Transfer) cluster.awaitResponse(payeeBank, new AcceptHold(id, 400))).capturedAmount())
                    .isEqualTo(400);
            assertProblem(partial.getNow(null), ErrorCode.INVALID_STATE);
            assertProblem(full.getNow(null), ErrorCode.INVALID_STATE);
            assertThat(List.of(partial.join(), full.join())).allMatch(Response::isDefinitive);
        }
        cluster.assertBalances(PAYEE, 400, 0);
    }

    @Test
    void answersAcceptOfAnotherAmountWithTheHoldIfNothingIsCaptured() {
        TransferId id = cluster.runSaga(createRequest("key", PAYEE, 500, true)).id();
        cluster.submitRequest(new UpdateAccount(PAYEE, AccountStatus.CLOSED, null));
        cluster.submitRequest(payeeBank, new AcceptHold(id, 400));

        assertThat(cluster.awaitResponse(payeeBank, new AcceptHold(id, 300))).isEqualTo(cluster.getTransfer(id));
        assertThat(cluster.getTransfer(id).reason()).isEqualTo(Reason.PAYEE_CLOSED);
    }

    @Test
    void listsOpenHoldsToTheirParticipantsInPages() {
        cluster.createAccount(OTHER_PAYEE, "stranger", 0);
        Response.Transfer first = cluster.runSaga(createRequest("first", PAYEE, 1, true));
        Response.Transfer rejected = cluster.runSaga(createRequest("rejected", PAYEE, 1, true));
        Response.Transfer second = cluster.runSaga(createRequest("second", OTHER_PAYEE, 1, true));
        cluster.runSaga(new RejectHold(rejected.id()));
        cluster.submitRequest(createRequest("crediting", PAYEE, 1, false));

        assertThat(listHolds(payerBank, 0, null)).containsExactly(first, second);
        assertThat(listHolds(payerBank, OTHER_PAYEE, "payer")).containsExactly(second);
        assertThat(listHolds(payeeBank, 0, null)).containsExactly(first);
        assertThat(listHolds(payeeBank, OTHER_PAYEE, null)).isEmpty();
        assertThat(listHolds(Principal.OPERATOR, 0, "stranger")).containsExactly(second);
        assertProblem(cluster.submitRequest(stranger, new ListHolds(0, 1, 1, 0, "payee", true)), ErrorCode.FORBIDDEN);
    }

    private List<Response.Transfer> listHolds(Principal principal, long account, String participant) {
        List<Response.Transfer> holds = new ArrayList<>();
        for (int slot = 1; slot != 0; ) {
            var page = (Response.HoldPage)
                    cluster.submitRequest(principal, new ListHolds(0, slot, 1, account, participant, true));
            holds.addAll(page.holds());
            slot = (int) page.nextCursor();
        }
        return holds;
    }
}
