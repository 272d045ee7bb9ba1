package io.sagaledger.engine;

import static io.sagaledger.engine.RecallFixture.AMOUNT;
import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRecall;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindRecall;
import io.sagaledger.model.operation.transfer.GetRecallTotal;
import io.sagaledger.model.operation.transfer.GetRefundedAmount;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.model.operation.transfer.ListHolds;
import io.sagaledger.model.operation.transfer.ListRecalls;
import io.sagaledger.model.operation.transfer.RecordNoticeDelivered;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.replica.machine.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecallTest {
    private final TestCluster cluster = new TestCluster();
    private final RecallFixture fixture = new RecallFixture(cluster, PAYEE);
    private final Response.Transfer original = fixture.original;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsNoMoneyUntilItsAcceptReturnsAPart(boolean sameShard) {
        var other = new RecallFixture(new TestCluster(), sameShard ? TestCluster.SAME_SHARD_PAYEE : PAYEE);
        Response.Transfer recall = other.openRecall("recall");
        assertThat(recall)
                .extracting(
                        Response.Transfer::kind,
                        Response.Transfer::state,
                        Response.Transfer::amount,
                        Response.Transfer::payee,
                        Response.Transfer::refundOf,
                        Response.Transfer::getTimeoutMillis)
                .containsExactly(
                        TransferKind.RECALL,
                        TransferState.HELD,
                        AMOUNT,
                        PAYER,
                        other.original.id(),
                        Duration.ofDays(21).toMillis());
        other.assertReturnedAmount(0);

        other.cluster.advanceTime(Duration.ofDays(20).toMillis());
        var returned = (Response.Transfer) other.acceptRecall(recall, 200);
        assertThat(returned.capturedAmount()).isEqualTo(200);
        assertThat(returned.window()).isEqualTo(1);
        assertThat(listStepNames(returned)).containsExactly("RECALL", "HOLD", "CHECK", "ACCEPT", "CREDIT", "SETTLE");
        other.assertReturnedAmount(200);
        assertThat(other.cluster.listEntries(recall.payer()))
                .filteredOn(entry -> recall.id().equals(entry.transferId()))
                .extracting(entry -> entry.type() + " " + entry.amount())
                .containsExactly("HOLD 200", "SETTLE 200");

        assertThat(other.acceptRecall(recall, 200)).isEqualTo(returned);
        assertProblem(other.acceptRecall(recall, 0), ErrorCode.INVALID_STATE);
        assertThat(other.requestRecall("recall")).isEqualTo(returned);
        assertThat(other.openRecall("rest").amount()).isEqualTo(300);
        other.assertReturnedAmount(200);
    }

    @Test
    void letsOnlyThePayersBankRequestAndOnlyThePayeesBankDecide() {
        Principal stranger = cluster.createParticipant("stranger", null);
        assertProblem(
                (Response) fixture.requestRecall(fixture.shop, original.id(), "key", Map.of()), ErrorCode.FORBIDDEN);
        assertProblem(
                (Response) fixture.requestRecall(stranger, original.id(), "key", Map.of()),
                ErrorCode.TRANSFER_NOT_FOUND);
        Response.Transfer recall = fixture.openRecall("recall");
        for (Request decision : List.of(new AcceptHold(recall.id(), 0), new RejectHold(recall.id()))) {
            assertProblem(cluster.submitRequest(fixture.bank, decision), ErrorCode.FORBIDDEN);
            assertProblem(cluster.submitRequest(stranger, decision), ErrorCode.TRANSFER_NOT_FOUND);
        }
        assertThat(List.of(recall.isKeyVisibleTo(fixture.bank), recall.isKeyVisibleTo(fixture.shop)))
                .containsExactly(true, false);
        assertThat(listRecalls(fixture.bank)).containsExactly(recall);
        assertThat(listRecalls(fixture.shop)).containsExactly(recall);
        assertThat(listRecalls(stranger)).isEmpty();
        assertProblem(findLatestRecall(stranger), ErrorCode.TRANSFER_NOT_FOUND);
    }

    @Test
    void scopesItsKeyToTheOriginal() {
        Response.Transfer recall = fixture.openRecall("key");
        assertThat(fixture.requestRecall("key")).isEqualTo(recall);
        assertProblem(fixture.requestRecall("other"), ErrorCode.RECALL_EXISTS);
        assertProblem(
                (Response) fixture.requestRecall(fixture.bank, original.id(), "key", Map.of(Field.REASON_CODE, "DUPL")),
                ErrorCode.IDEMPOTENCY_KEY_REUSED);
        assertThat(cluster.runSaga(new CreateTransfer(PAYEE, "key", PAYER, 1, 1_000, null, false, true))
                        .kind())
                .isEqualTo(TransferKind.TRANSFER);
    }

    @Test
    void keepsItsKeyForTheKeyPeriodAfterALateReject() {
        Response.Transfer recall = fixture.openRecall("first");
        cluster.advanceTime(Duration.ofDays(20).toMillis());
        Response.Transfer rejected = cluster.runSaga(new RejectHold(recall.id(), "CUST"));
        assertThat(List.of(rejected.reason(), rejected.reasonCode())).containsExactly(Reason.REJECTED, "CUST");
        assertThat(findLatestRecall(fixture.shop)).isEqualTo(rejected);
        Response.Transfer second = fixture.openRecall("second");
        assertThat(fixture.requestRecall("first")).isEqualTo(rejected);
        assertThat(findLatestRecall(fixture.shop)).isEqualTo(second);
    }

    @Test
    void limitsTheRecallsOfOnePaymentWithinTheKeyPeriod() {
        for (int index = 0; index < GetRecallTotal.MAX_RECENT_RECALL_COUNT; index++) {
            cluster.runSaga(new RejectHold(fixture.openRecall("key-" + index).id()));
        }
        assertProblem(fixture.requestRecall("excess"), ErrorCode.INVALID_STATE);
        assertThat(fixture.openRecall("key-0").reason()).isEqualTo(Reason.REJECTED);
        cluster.advanceTime(Duration.ofDays(2).toMillis());
        cluster.expireSagas();
        assertThat(fixture.openRecall("excess").state()).isEqualTo(TransferState.HELD);
    }

    @Test
    void keepsTheLimitOfRecallsIfGatewaysHaveReadBeforeItWasReached() {
        List<TestRouteCall> calls = new ArrayList<>();
        for (int index = 0; index <= GetRecallTotal.MAX_RECENT_RECALL_COUNT; index++) {
            var call = new TestRouteCall(
                    cluster,
                    fixture.bank,
                    CreateRecall.SPEC,
                    Map.of(
                            Field.ID,
                            original.id().toApiString(),
                            Field.KEY,
                            "key-" + index,
                            Field.REASON_CODE,
                            "FRAD"));
            call.executeNextRequest();
            call.executeNextRequest();
            calls.add(call);
        }
        TestRouteCall excess = calls.removeLast();

        calls.forEach(call -> cluster.runSaga(new RejectHold(((Response.Transfer) call.awaitResult()).id())));

        assertProblem((Response) excess.awaitResult(), ErrorCode.INVALID_STATE);
    }

    @ParameterizedTest
    @ValueSource(longs = {AMOUNT - 1, AMOUNT})
    void returnsTheWholePaymentAfterAPendingRefundHasExpired(long refundAmount) {
        cluster.changeSettings(new PutParticipant("shop", Patch.of("http://shop.invalid/"), "secret"));
        cluster.submitRequest(cluster.createRefund("pending", original, refundAmount));
        Response.Transfer recall = fixture.openRecall("recall");
        assertProblem(fixture.acceptRecall(recall, 0), ErrorCode.INVALID_STATE);
        cluster.advanceTime(CreateTransfer.DEFAULT_TIMEOUT_MILLIS);
        cluster.expireSagas();
        evictIdleCounters(1);

        fixture.acceptRecall(recall, 0);

        fixture.assertReturnedAmount(AMOUNT);
    }

    @Test
    void ignoresARejectAndTheDeadlineAfterItsAccept() {
        Response.Transfer recall = fixture.openRecall("recall");
        cluster.advanceTime(recall.getTimeoutMillis() - 1);
        cluster.submitRequest(fixture.shop, new AcceptHold(recall.id(), 0));
        cluster.assertBalances(PAYEE, 0, AMOUNT);
        cluster.auditTotals();
        cluster.advanceTime(1);
        cluster.expireSagas();
        assertThat(cluster.runSaga(new RejectHold(recall.id())).state()).isEqualTo(TransferState.COMPLETED);
        fixture.assertReturnedAmount(AMOUNT);
        assertProblem(fixture.requestRecall("again"), ErrorCode.INVALID_STATE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresAnAcceptAfterARejectOrAtTheDeadline(boolean expires) {
        Response.Transfer recall = fixture.openRecall("recall");
        if (expires) {
            cluster.advanceTime(recall.getTimeoutMillis());
        } else {
            cluster.runSaga(new RejectHold(recall.id()));
        }
        var ended = (Response.Transfer) fixture.acceptRecall(recall, 0);
        assertThat(ended.reason()).isEqualTo(expires ? Reason.EXPIRED : Reason.REJECTED);
        assertThat(listStepNames(ended)).containsExactly("RECALL", "RELEASE");
        fixture.assertReturnedAmount(0);
    }

    @Test
    void declinesARefundWhileItsAcceptIsInFlight() {
        cluster.submitRequest(new Deposit(PAYEE, "funds", AMOUNT));
        Response.Transfer recall = fixture.openRecall("recall");
        CreateRefund refund = cluster.createRefund("refund", original, 1);
        cluster.submitRequest(new AcceptHold(recall.id(), 0));
        assertThat(readRefundedAmount()).isZero();
        assertThat(((Response.Transfer) cluster.submitRequest(refund)).reason())
                .isEqualTo(Reason.REFUND_EXCEEDS_CAPTURED);
        cluster.deliverAllMessages();
        assertThat(readRefundedAmount()).isEqualTo(AMOUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void acceptsOnlyWhatEarlierAndLaterRefundsHaveLeft(int idleDays) {
        cluster.runSaga(cluster.createRefund("before", original, 100));
        evictIdleCounters(idleDays);
        Response.Transfer recall = fixture.openRecall("recall");
        assertThat(recall.amount()).isEqualTo(400);
        cluster.runSaga(cluster.createRefund("after", original, 150));
        cluster.submitRequest(new Deposit(PAYEE, "funds", AMOUNT));
        evictIdleCounters(idleDays);

        assertProblem(fixture.acceptRecall(recall, 251), ErrorCode.INVALID_STATE);
        assertThat(((Response.Transfer) fixture.acceptRecall(recall, 250)).state())
                .isEqualTo(TransferState.COMPLETED);
        evictIdleCounters(idleDays);
        assertThat(readRefundedAmount()).isEqualTo(AMOUNT);
    }

    @Test
    void addsItsAcceptToATotalThatHasLeftMemory() {
        cluster.runSaga(cluster.createRefund("before", original, 100));
        evictIdleCounters(1);
        fixture.acceptRecall(fixture.openRecall("recall"), 300);
        assertThat(readRefundedAmount()).isEqualTo(400);
    }

    @Test
    void recallsAPaymentForThirteenMonths() {
        cluster.advanceTime(Duration.ofDays(397).toMillis());
        assertProblem(fixture.requestRefund(original.id(), "refund", 1), ErrorCode.INVALID_STATE);
        Response.Transfer recall = fixture.openRecall("recall");
        cluster.advanceTime(Duration.ofDays(1).toMillis());
        fixture.acceptRecall(recall, 1);
        fixture.assertReturnedAmount(1);
        assertProblem(fixture.requestRecall("late"), ErrorCode.INVALID_STATE);
    }

    @Test
    void answersARetryAndAnAcceptAfterRetentionHasDeletedTheOriginal() {
        Response.Transfer recall = fixture.openRecall("recall");
        cluster.getOwner(original.id().shard()).history.dropAllRecords();

        assertThat(fixture.requestRecall("recall")).isEqualTo(recall);
        fixture.acceptRecall(recall, 1);
        assertProblem(fixture.requestRecall("other"), ErrorCode.TRANSFER_NOT_FOUND);
        fixture.assertReturnedAmount(1);
    }

    @Test
    void storesTheTextsOfARefundAndComparesThemInARetry() {
        CreateRefund plain = cluster.createRefund("refund", original, 1, "MD06");
        var attributes = TransferAttributes.ofRefund(Metadata.of(Map.of("a", "b")), "MD06");
        CreateRefund described = plain.withDetails("Return 1", attributes);

        Response.Transfer refund = cluster.runSaga(described);

        assertThat(List.of(refund.reference(), refund.attributes())).containsExactly("Return 1", attributes);
        assertThat(cluster.submitRequest(described)).isEqualTo(refund);
        assertProblem(
                cluster.submitRequest(plain.withDetails("Return 2", attributes)), ErrorCode.IDEMPOTENCY_KEY_REUSED);
        assertProblem(
                cluster.submitRequest(plain.withDetails("Return 1", plain.attributes())),
                ErrorCode.IDEMPOTENCY_KEY_REUSED);
        assertThat(List.of(plain.getMinFeatureLevel(), described.getMinFeatureLevel()))
                .containsExactly(3, 5);
    }

    @Test
    void refusesToReturnAReturn() {
        var refund = (Response.Transfer) fixture.requestRefund(original.id(), "refund", 1);
        var recall = (Response.Transfer) fixture.acceptRecall(fixture.openRecall("recall"), 1);
        for (TransferId id : List.of(refund.id(), recall.id())) {
            assertProblem((Response) fixture.requestRecall(fixture.shop, id, "key", Map.of()), ErrorCode.INVALID_STATE);
            assertProblem(fixture.requestRefund(id, "key", 1), ErrorCode.INVALID_STATE);
        }
    }

    @Test
    void staysOpenWithoutFunds() {
        Response.Transfer recall = fixture.openRecall("recall");
        cluster.submitRequest(new Withdraw(PAYEE, "cash", 1));
        assertProblem(fixture.acceptRecall(recall, 0), ErrorCode.INSUFFICIENT_FUNDS);
        assertThat(cluster.getTransfer(recall.id())).isEqualTo(recall);
        cluster.submitRequest(new Deposit(PAYEE, "funds", 1));
        fixture.acceptRecall(recall, 0);
        fixture.assertReturnedAmount(AMOUNT);
    }

    @Test
    void ignoresTheBanksOwnFreezeButNotTheOperators() {
        Response.Transfer recall = fixture.openRecall("recall");
        cluster.submitRequest(fixture.shop, new UpdateAccount(PAYEE, AccountStatus.FROZEN, null));
        fixture.acceptRecall(recall, 100);
        fixture.assertReturnedAmount(100);

        Response.Transfer second = fixture.openRecall("second");
        cluster.submitRequest(new UpdateAccount(PAYEE, AccountStatus.FROZEN, null));
        assertProblem(fixture.acceptRecall(second, 100), ErrorCode.INVALID_STATE);
        cluster.runSaga(new AcceptHold(second.id(), 100));
        fixture.assertReturnedAmount(200);
    }

    @Test
    void releasesTheAmountIfTheOriginalPayerIsClosed() {
        Response.Transfer recall = fixture.openRecall("recall");
        cluster.submitRequest(new UpdateAccount(PAYER, AccountStatus.CLOSED, null));
        assertThat(((Response.Transfer) fixture.acceptRecall(recall, 200)).reason())
                .isEqualTo(Reason.PAYEE_CLOSED);
        fixture.assertReturnedAmount(0);
        assertThat(cluster.listEntries(PAYEE).getLast().amount()).isEqualTo(200);
        assertThat(fixture.openRecall("again").amount()).isEqualTo(AMOUNT);
    }

    @Test
    void reservesOnlyTheAcceptedAmountOfACapThatWasSetMeanwhile() {
        var caps = new CapFixture(new TestCluster());
        Response.Transfer receipt = caps.cluster.runSaga(
                caps.createRequest(CapFixture.SHOP_ACCOUNTS[0], CapFixture.BANK_ACCOUNTS[1], 1_000, false));
        Function<String, TransferId> opener = key -> ((Response.Transfer) new TestRouteCall(
                                caps.cluster,
                                caps.groups.shop,
                                CreateRecall.SPEC,
                                Map.of(Field.ID, receipt.id().toApiString(), Field.KEY, key, Field.REASON_CODE, "FRAD"))
                        .awaitResult())
                .id();
        TransferId first = opener.apply("first");
        caps.putCap(0L);
        caps.runDebit(0, 400);
        assertThat(caps.readExposure()).isEqualTo(-600);
        assertThat(caps.cluster.runSaga(new AcceptHold(first, 601)).reason()).isEqualTo(Reason.NET_DEBIT_CAP_EXCEEDED);
        assertThat(listStepNames(caps.cluster.runSaga(new AcceptHold(opener.apply("second"), 550))))
                .contains("RESERVE_CAP", "SETTLE");
        caps.assertExactHeadroom(0, 50);
    }

    @Test
    void notifiesBothBanksOfTheRequestAndTheOutcomeSeparately() {
        cluster.changeSettings(new PutParticipant("bank", Patch.of("http://bank"), "secret"));
        cluster.changeSettings(new PutParticipant("shop", Patch.of("http://shop"), "secret"));
        Response.Transfer recall = fixture.openRecall("recall");
        fixture.acceptRecall(recall, 200);
        PaymentMachine machine = cluster.getOwner(recall.id().shard()).machine;
        List<ApprovalTask> notices = machine.listEndpointCalls().stream()
                .map(ApprovalTask.class::cast)
                .toList();
        assertThat(notices)
                .allMatch(task -> task.id().equals(recall.id())
                        && original.id().equals(task.description().details().refundOf()))
                .extracting(task -> task.role() + " " + task.type() + " " + task.amount())
                .containsExactly(
                        "PAYER RECALL_REQUESTED 500",
                        "PAYER RECALL_COMPLETED 200",
                        "PAYEE RECALL_REQUESTED 500",
                        "PAYEE RECALL_COMPLETED 200");

        ApprovalTask first = notices.getFirst();
        cluster.applyEntry(
                recall.id().shard(),
                replica -> replica.machine.applyWrite(
                        Principal.OPERATOR,
                        new RecordNoticeDelivered(
                                recall.id().shard(), first.getNoticeNumber(), first.role(), cluster.getEpoch()),
                        false));
        assertThat(notices).map(machine::isPending).containsExactly(false, true, true, true);
        Settings.Participant bank = machine.getSettings().getParticipant("bank");
        assertThat(notices.getLast().findEndpointRole(bank)).isEqualTo(ApprovalRole.PAYER);
    }

    @Test
    void boundsUndeliveredNoticesByRefusingOnlyFurtherRecallsOfThatBank() {
        // Thousands of sagas would share the few hashes of the default cluster.
        var large = new TestCluster(3, KeyHasher.createSeeded(1));
        var banks = new RecallFixture(large, PAYEE);
        large.changeSettings(new PutParticipant("shop", Patch.of("http://shop"), "secret"));
        long otherPayee = TestCluster.findAccountId(1, PAYEE + 1);
        large.createParticipant("other", null);
        large.createAccount(otherPayee, "other", 0);
        var attributes = TransferAttributes.ofRefund(Metadata.of(Map.of("a", "b".repeat(2_000))), "DUPL");
        BiFunction<Long, Integer, CreateRecall> factory = (payee, index) -> new CreateRecall(
                payee,
                "key",
                PAYER,
                banks.bank.participantId(),
                new TransferId(0, 1_000 + index, 0),
                1,
                large.getTimeMillis(),
                Response.RefundTotal.UNREAD,
                1,
                null,
                attributes);
        large.applyEntry(
                1,
                replica -> IntStream.range(0, 4_000)
                        .forEach(index -> replica.machine.applyWrite(banks.bank, factory.apply(PAYEE, index), false)));

        assertProblem(banks.requestRecall("excess"), ErrorCode.OVERLOADED);
        assertThat(large.awaitResponse(banks.bank, factory.apply(otherPayee, -1)))
                .isInstanceOf(Response.Transfer.class);
        assertThat(large.submitRequest(
                        banks.shop, new CreateTransfer(PAYEE, "key", PAYER, 1, 1_000, null, false, true)))
                .isInstanceOf(Response.Transfer.class);
    }

    @Test
    void reportsItsRequestAsAnEventAfterItHasEnded() {
        Response.Transfer recall = fixture.openRecall("recall");
        Response.Transfer rejected = cluster.runSaga(new RejectHold(recall.id(), "CUST"));
        var page = (Response.EventPage)
                cluster.submitRequest(fixture.bank, new ListEvents(recall.id().shard(), 0, 10, true, true));
        assertThat(page.transfers()).containsExactly(recall, rejected);
    }

    private void evictIdleCounters(int idleDays) {
        for (int day = 0; day < idleDays; day++) {
            cluster.advanceTime(Duration.ofDays(1).toMillis());
            cluster.expireSagas();
        }
    }

    private long readRefundedAmount() {
        var read = new GetRefundedAmount(
                PAYEE, original.id(), original.steps().getLast().timeMillis(), true);
        return ((Response.RefundTotal) cluster.submitRequest(read)).amount();
    }

    private List<Response.Transfer> listRecalls(Principal caller) {
        var query = new ListHolds(TestCluster.SHARDING.getShard(PAYEE), 1, 10, 0, null, true);
        assertThat(((Response.HoldPage) cluster.submitRequest(caller, query)).holds())
                .isEmpty();
        return ((Response.HoldPage) cluster.submitRequest(caller, new ListRecalls(query))).holds();
    }

    private Response findLatestRecall(Principal caller) {
        var call = new TestRouteCall(cluster, caller);
        FindRecall.findLatestRecall(call, TestCluster.SHARDING.shardCount(), original.id(), call::sendView);
        return (Response) call.awaitResult();
    }

    private static List<String> listStepNames(Response.Transfer transfer) {
        return transfer.steps().stream().map(step -> step.name().name()).toList();
    }
}
