package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.sagaledger.engine.table.RefundCounters;
import io.sagaledger.model.AccountEntry;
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
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.model.operation.transfer.RejectHold;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransferTest {
    private final TestCluster cluster = new TestCluster();

    @BeforeEach
    void createAccounts() {
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(2, 100)));
        cluster.createAccount(PAYER, null, 1_000);
        cluster.createAccount(PAYEE, null, 0);
    }

    @Test
    void conservesMoneyAfterEachOfThreeCommits() {
        cluster.submitRequest(createRequest("key", PAYEE, 150, false));
        cluster.assertBalances(PAYER, 846, 154);
        assertThat(cluster.auditTotals()).isEqualTo(1_000);

        cluster.deliverMessage(0);
        cluster.assertBalances(PAYEE, 150, 0);
        assertThat(cluster.auditTotals()).isEqualTo(1_000);

        cluster.changeOwners();
        cluster.deliverMessage(1);
        cluster.assertBalances(PAYER, 846, 0);
        assertThat(cluster.auditTotals()).isEqualTo(1_000);
        Response.Transfer reported = cluster.getOwner(0).changes.getLast();
        assertThat(cluster.getTransfer(reported.id())).isEqualTo(reported);
        assertThat(reported.steps())
                .extracting(Step::name, Step::epoch)
                .containsExactly(
                        tuple(Step.Name.HOLD, 1L),
                        tuple(Step.Name.CHECK, 1L),
                        tuple(Step.Name.CREDIT, 1L),
                        tuple(Step.Name.SETTLE, 2L));
    }

    @Test
    void finishesOpenHoldsOfClosedPayerAndKeepsItsBalance() {
        TransferId accepted =
                cluster.runSaga(createRequest("accepted", PAYEE, 100, true)).id();
        TransferId rejected =
                cluster.runSaga(createRequest("rejected", PAYEE, 100, true)).id();
        cluster.submitRequest(new UpdateAccount(PAYER, AccountStatus.CLOSED, null));

        assertThat(cluster.runSaga(createRequest("new", PAYEE, 1, false)).reason())
                .isEqualTo(Reason.PAYER_CLOSED);
        cluster.runSaga(new AcceptHold(accepted, 100));
        cluster.runSaga(new RejectHold(rejected));
        cluster.assertBalances(PAYER, 897, 0);
        cluster.assertBalances(PAYEE, 100, 0);
        assertThat(cluster.auditTotals()).isEqualTo(1_000);

        cluster.submitRequest(new UpdateAccount(PAYER, AccountStatus.OPEN, null));
        cluster.runSaga(new Withdraw(PAYER, "withdrawal", 897));
        cluster.assertBalances(PAYER, 0, 0);
    }

    @Test
    void completesSameShardTransferInOneCommit() {
        cluster.createAccount(SAME_SHARD_PAYEE, null, 0);
        Response.Transfer transfer =
                (Response.Transfer) cluster.submitRequest(createRequest("key", SAME_SHARD_PAYEE, 100, false));
        assertThat(transfer.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(cluster.getOwner(0).outbox).isEmpty();
    }

    @Test
    void compensatesCreditInAnotherCurrency() {
        cluster.submitRequest(new CreateAccount(900, "USD", null, 0, Limits.NONE));
        assertThat(cluster.runSaga(createRequest("key", 900, 100, false)).reason())
                .isEqualTo(Reason.CURRENCY_MISMATCH);
        cluster.assertBalances(PAYER, 1_000, 0);
    }

    @Test
    void chargesPartialCaptureUnderTheScheduleAtHoldTime() {
        TransferId id = cluster.runSaga(createRequest("key", PAYEE, 500, true)).id();
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(400, 0)));
        assertProblem(cluster.submitRequest(new AcceptHold(id, 501)), ErrorCode.INVALID_REQUEST);

        assertThat(cluster.runSaga(new AcceptHold(id, 200)).fee()).isEqualTo(4);
        assertThat(cluster.listEntries(PAYER))
                .extracting(AccountEntry::type, AccountEntry::amount, AccountEntry::transferId)
                .containsExactly(
                        tuple(AccountEntry.Type.OPENING, 1_000L, null),
                        tuple(AccountEntry.Type.HOLD, 507L, id),
                        tuple(AccountEntry.Type.RELEASE, 303L, id),
                        tuple(AccountEntry.Type.SETTLE, 204L, id));
    }

    @Test
    void refusesAcceptAfterDeadlineButBeforeExpiryEntry() {
        TransferId id = cluster.runSaga(createRequest("key", PAYEE, 500, true)).id();
        cluster.advanceTime(TIMEOUT_MILLIS);
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(cluster.runSaga(new AcceptHold(id, 0)).reason()).isEqualTo(Reason.EXPIRED);
        }
        cluster.expireSagas();
        assertThat(cluster.listEntries(PAYEE)).isEmpty();
        assertThat(cluster.listEntries(PAYER)).hasSize(3);
        cluster.assertBalances(PAYER, 1_000, 0);
    }

    @Test
    void expiresHoldsWithOneDeadlineInBatchesAfterTakeoverAndNeverEarly() {
        IntStream.range(0, 300).forEach(index -> cluster.submitRequest(createRequest("key" + index, PAYEE, 1, true)));
        PaymentMachine machine = cluster.getOwner(0).machine;
        cluster.advanceTime(TIMEOUT_MILLIS - 1);
        cluster.changeOwners();
        cluster.expireSagas();
        assertThat(machine.getNextTimerMillis()).isEqualTo(cluster.getTimeMillis() + 1);

        cluster.advanceTime(1);
        cluster.applyEntry(0, replica -> replica.machine.applyTimers(1, 100));
        assertThat(machine.getStatistics().inFlight()).isEqualTo(300);
        assertThat(machine.getStatistics().fencedDecisions()).isEqualTo(1);
        cluster.applyEntry(0, replica -> replica.machine.applyTimers(2, 100));
        assertThat(machine.getStatistics().inFlight()).isEqualTo(200);
        cluster.expireSagas();
        cluster.assertBalances(PAYER, 1_000, 0);
    }

    @Test
    void refusesDecisionOnPlainOrUnknownTransfer() {
        TransferId id = cluster.runSaga(createRequest("key", PAYEE, 1, false)).id();
        assertProblem(cluster.submitRequest(new RejectHold(id)), ErrorCode.INVALID_STATE);
        assertProblem(
                cluster.submitRequest(new AcceptHold(new TransferId(0, 99, id.keyHash()), 0)),
                ErrorCode.TRANSFER_NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void comparesEveryFieldOfRetry(boolean hold) {
        String key = "k".repeat(255);
        Response.Transfer original =
                cluster.runSaga(new CreateTransfer(PAYER, key, PAYEE, 5, 900, "invoice", hold, true));
        cluster.advanceTime(1);
        assertThat(cluster.submitRequest(new CreateTransfer(PAYER, key, PAYEE, 5, 900, "invoice", hold, false)))
                .isEqualTo(original);
        assertThat(cluster.submitRequest(new FindTransfer(PAYER, key, true))).isEqualTo(original);
        for (Request changed : List.of(
                new CreateTransfer(PAYER, key, 900, 5, 900, "invoice", hold, true),
                new CreateTransfer(PAYER, key, PAYEE, 6, 900, "invoice", hold, true),
                new CreateTransfer(PAYER, key, PAYEE, 5, 901, "invoice", hold, true),
                new CreateTransfer(PAYER, key, PAYEE, 5, 900, null, hold, true),
                new CreateTransfer(PAYER, key, PAYEE, 5, 900, "invoice", !hold, true),
                new CreateRefund(PAYER, key, PAYEE, 5, original.id(), 5, cluster.getTimeMillis()),
                new Deposit(PAYER, key, 5),
                new Withdraw(PAYER, key, 5))) {
            assertProblem(cluster.submitRequest(changed), ErrorCode.IDEMPOTENCY_KEY_REUSED);
        }
    }

    @Test
    void neverRefundsAgainAfterTheCounterIsEvicted() {
        cluster.submitRequest(new Deposit(PAYEE, "deposit", 1_000));
        Response.Transfer old = cluster.runSaga(createRequest("old", PAYEE, 100, false));
        assertThat(cluster.runSaga(createFullRefund("first", old)).state()).isEqualTo(TransferState.COMPLETED);
        cluster.advanceTime(Duration.ofDays(RefundCounters.REFUND_WINDOW_DAYS).toMillis() - 1);
        cluster.runSaga(createFullRefund("unrelated1", cluster.runSaga(createRequest("recent1", PAYEE, 1, false))));
        assertThat(cluster.runSaga(createFullRefund("second", old)).reason()).isEqualTo(Reason.REFUND_EXCEEDS_CAPTURED);

        cluster.advanceTime(1);
        cluster.runSaga(createFullRefund("unrelated2", cluster.runSaga(createRequest("recent2", PAYEE, 1, false))));
        assertProblem(cluster.submitRequest(createFullRefund("third", old)), ErrorCode.INVALID_STATE);
    }

    @Test
    void acceptsOnlyCursorsOfTheAccountsOwnEntries() {
        cluster.createAccount(SAME_SHARD_PAYEE, null, 7);
        cluster.runSaga(createRequest("key", SAME_SHARD_PAYEE, 100, false));
        int pageCount = 0;
        for (long cursor = -2; cursor < 300; cursor++) {
            Response response = cluster.submitRequest(new ListEntries(PAYER, 10, cursor, true));
            if (response instanceof Response.EntryPage) {
                pageCount++;
            } else {
                assertProblem(response, ErrorCode.INVALID_REQUEST);
            }
        }
        assertThat(pageCount).isEqualTo(1 + cluster.getAccount(PAYER).sequence());
    }

    @Test
    void resumesEventsAndReportsCursorsThatRetentionDropped() {
        Response.Transfer first = cluster.runSaga(createRequest("first", PAYEE, 1, false));
        Response.Transfer second = cluster.runSaga(createRequest("second", PAYEE, 5_000, false));
        Response.EventPage page = listEvents(0);
        assertThat(page.transfers()).containsExactly(first);
        assertThat(listEvents(page.nextOffset()).transfers()).containsExactly(second);
        assertProblem(cluster.submitRequest(new ListEvents(0, 2, 1, true)), ErrorCode.INVALID_REQUEST);

        long endOffset = listEvents(-1).nextOffset();
        cluster.getOwner(0).history.dropAllRecords();
        Response.Transfer third = cluster.runSaga(createRequest("third", PAYEE, 1, false));
        assertThat(listEvents(endOffset).transfers()).containsExactly(third);
        assertThat(cluster.listEntries(PAYER))
                .extracting(AccountEntry::sequence)
                .containsExactly(4L, 5L);
        assertProblem(cluster.submitRequest(new ListEvents(0, page.nextOffset(), 1, true)), ErrorCode.CURSOR_EXPIRED);
        assertProblem(cluster.submitRequest(new ListEntries(PAYER, 1, 1, true)), ErrorCode.CURSOR_EXPIRED);
    }

    private Response.EventPage listEvents(long offset) {
        return (Response.EventPage) cluster.submitRequest(new ListEvents(0, offset, 1, true));
    }

    private CreateRefund createFullRefund(String key, Response.Transfer original) {
        return cluster.createRefund(key, original, original.amount());
    }
}
