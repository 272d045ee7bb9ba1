package io.sagaledger.engine;

import static io.sagaledger.engine.CapFixture.BANK_ACCOUNTS;
import static io.sagaledger.engine.CapFixture.FIRST_SHARD;
import static io.sagaledger.engine.CapFixture.POOL_SHARD;
import static io.sagaledger.engine.CapFixture.SECOND_SHARD;
import static io.sagaledger.engine.CapFixture.SHOP_ACCOUNTS;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.ParticipantControls;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Settlement;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.cap.GetExposures;
import io.sagaledger.model.operation.cap.ListSettlements;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.model.operation.fee.SweepFees;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.settings.RegisterCurrency;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NetDebitCapTest {
    private static final long CAP = 9_000;

    private final TestCluster cluster = new TestCluster();
    private final CapFixture fixture = new CapFixture(cluster);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void grantsTheWholeCapToOnePayment(int shard) {
        fixture.putCap(CAP);
        fixture.assertExactHeadroom(shard, CAP);
        assertThat(fixture.readExposure()).isEqualTo(CAP);
        cluster.assertBalances(BANK_ACCOUNTS[shard], CapFixture.OPENING_BALANCE - CAP, 0);
    }

    @Test
    void listsTheStepOnlyForACappedPaymentToAnotherParticipant() {
        assertThat(listStepNames(fixture.runDebit(0, 1))).containsExactly("HOLD", "CHECK", "CREDIT", "SETTLE");
        fixture.putCap(CAP);
        assertThat(listStepNames(fixture.runDebit(0, 1)))
                .containsExactly("HOLD", "CHECK", "RESERVE_CAP", "CREDIT", "SETTLE");
        assertThat(listStepNames(fixture.runDebit(0, CAP))).containsExactly("HOLD", "CHECK", "RESERVE_CAP", "RELEASE");
        assertThat(listStepNames(
                        cluster.runSaga(fixture.createRequest(BANK_ACCOUNTS[0], BANK_ACCOUNTS[1], 2 * CAP, false))))
                .containsExactly("HOLD", "CHECK", "CREDIT", "SETTLE");
        assertThat(fixture.readExposure()).isEqualTo(2);
    }

    @Test
    void settlesInTheFirstEntryAndSendsOnlyTheCreditWithinTheAllowance() {
        fixture.putCap(CAP);
        var _ = cluster.startRequest(Principal.OPERATOR, fixture.attestPayee(fixture.createDebit(FIRST_SHARD, 100)));
        assertThat(cluster.getOwner(FIRST_SHARD).machine.getStatistics().inFlight())
                .isZero();
        assertThat(cluster.getOwner(FIRST_SHARD).outbox).hasSize(1);
    }

    @Test
    void countsEarlierPaymentsAndReceiptsButNoFees() {
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(7, 0)));
        fixture.runDebit(0, 500);
        fixture.runReceipt(1, 200);
        fixture.putCap(CAP);
        fixture.runReceipt(2, 4_000);
        cluster.runSaga(new SweepFees(BANK_ACCOUNTS[0], "sweep", "EUR"));
        fixture.assertExactHeadroom(FIRST_SHARD, CAP - 500 + 200 + 4_000);
    }

    @Test
    void reservesAHoldAndRestoresWhatItDoesNotCapture() {
        fixture.putCap(CAP);
        Response.Transfer captured =
                cluster.runSaga(fixture.createRequest(BANK_ACCOUNTS[0], SHOP_ACCOUNTS[1], 5_000, true));
        Response.Transfer rejected =
                cluster.runSaga(fixture.createRequest(BANK_ACCOUNTS[1], SHOP_ACCOUNTS[2], 3_000, true));
        fixture.assertExactHeadroom(2, 1_000);
        cluster.runSaga(new AcceptHold(captured.id(), 4_600));
        cluster.runSaga(new RejectHold(rejected.id(), null));
        fixture.assertExactHeadroom(2, 3_400);
    }

    @Test
    void refusesAnUnknownCurrencyUnlessItsCapExists() {
        List<Request> writes = List.of(
                new PutCap("bank", "EUE", CAP),
                new BookSettlement("bank", "key", "EUE", Settlement.NO_WINDOW, 5),
                new PutCap("bank", "EUE", null));
        writes.forEach(write ->
                TestCluster.assertProblem(cluster.awaitResponse(Principal.OPERATOR, write), ErrorCode.INVALID_REQUEST));

        cluster.changeSettings(new RegisterCurrency("EUE", true));
        cluster.changeSettings(new PutCap("bank", "EUE", 1L));
        cluster.changeSettings(new RegisterCurrency("EUE", false));
        writes.forEach(write -> assertThat(
                        cluster.awaitResponse(Principal.OPERATOR, write).isProblem())
                .isFalse());
    }

    @Test
    void countsItsAllowancesAndItsPoolInTheHeap() {
        IntToLongFunction tableBytes = shard -> cluster.getOwner(shard).machine.estimateTableBytes();
        long initialBytes = tableBytes.applyAsLong(FIRST_SHARD);
        long initialPoolBytes = tableBytes.applyAsLong(CapFixture.POOL_SHARD);

        fixture.putCap(CAP);

        long allowanceBytes = tableBytes.applyAsLong(FIRST_SHARD) - initialBytes;
        assertThat(allowanceBytes).isPositive();
        assertThat(tableBytes.applyAsLong(CapFixture.POOL_SHARD) - initialPoolBytes)
                .isGreaterThan(allowanceBytes);
        fixture.putCap(null);
        assertThat(tableBytes.applyAsLong(FIRST_SHARD)).isEqualTo(initialBytes);
    }

    @Test
    void declinesARefundBeyondTheCap() {
        Response.Transfer receipt =
                cluster.runSaga(fixture.createRequest(SHOP_ACCOUNTS[0], BANK_ACCOUNTS[1], 1_000, false));
        fixture.putCap(0L);
        fixture.runDebit(0, 400);
        assertThat(cluster.runSaga(cluster.createRefund("whole", receipt, 601)).reason())
                .isEqualTo(Reason.NET_DEBIT_CAP_EXCEEDED);
        assertThat(cluster.runSaga(cluster.createRefund("rest", receipt, 600)).state())
                .isEqualTo(TransferState.COMPLETED);
        assertThat(fixture.readExposure()).isZero();
    }

    @Test
    void failsAGroupWhoseLegsTogetherExceedTheCap() {
        fixture.putCap(CAP);
        Response.GroupStatus declined = fixture.groups.runGroup(
                "over", BANK_ACCOUNTS[0], SHOP_ACCOUNTS[1], 5_000, BANK_ACCOUNTS[1], SHOP_ACCOUNTS[2], 4_001);
        assertThat(declined.reason()).isEqualTo(Reason.NET_DEBIT_CAP_EXCEEDED);
        assertThat(fixture.readExposure()).isZero();
        Response.GroupStatus completed = fixture.groups.runGroup(
                "exact",
                BANK_ACCOUNTS[0],
                SHOP_ACCOUNTS[0],
                5_000,
                BANK_ACCOUNTS[1],
                SHOP_ACCOUNTS[2],
                4_000,
                BANK_ACCOUNTS[2],
                BANK_ACCOUNTS[0],
                50_000);
        assertThat(completed.state()).isEqualTo(TransferState.COMPLETED);
        fixture.assertExactHeadroom(0, 0);
    }

    @Test
    void reservesBeforeItAsksThePayersParticipant() {
        var approving = new CapFixture(new TestCluster(), "http://bank.example/approve");
        approving.putCap(CAP);
        Response.Transfer waiting = approving.cluster.runSaga(approving.createDebit(0, CAP));
        assertThat(approving.runDebit(1, 1).reason()).isEqualTo(Reason.NET_DEBIT_CAP_EXCEEDED);
        assertThat(approving.cluster.getOwner(1).tasks).isEmpty();
        assertThat(approving.cluster.getOwner(0).tasks)
                .extracting(ApprovalTask::id)
                .containsExactly(waiting.id());
    }

    @Test
    void returnsAGrantThatArrivesAfterTheExpiry() {
        fixture.putCap(CAP);
        TransferId id = fixture.startSaga(fixture.attestPayee(fixture.createDebit(FIRST_SHARD, 5_000)));
        cluster.deliverMessage(FIRST_SHARD);
        cluster.advanceTime(TestCluster.TIMEOUT_MILLIS);
        cluster.expireSagas();
        cluster.deliverAllMessages();
        assertThat(cluster.getTransfer(id).reason()).isEqualTo(Reason.EXPIRED);
        fixture.assertExactHeadroom(SECOND_SHARD, CAP);
    }

    @Test
    void expiresInsteadOfDecliningWhileAShardIsUnavailable() {
        fixture.putCap(CAP);
        TransferId excessive = fixture.startSaga(fixture.attestPayee(fixture.createDebit(SECOND_SHARD, CAP + 1)));
        TransferId fitting = fixture.startSaga(fixture.attestPayee(fixture.createDebit(SECOND_SHARD, 7_500)));
        fixture.groups.deliverMessagesBetween(SECOND_SHARD, POOL_SHARD);
        assertThat(cluster.getOwner(SECOND_SHARD).outbox).isEmpty();
        assertThat(cluster.getTransfer(fitting).state()).isEqualTo(TransferState.COMPLETED);
        cluster.advanceTime(TestCluster.TIMEOUT_MILLIS);
        cluster.expireSagas();
        assertThat(cluster.getTransfer(excessive).reason()).isEqualTo(Reason.EXPIRED);
    }

    @Test
    void countsThePaymentsInFlightWhenTheCapIsSet() {
        cluster.runSaga(fixture.createRequest(BANK_ACCOUNTS[0], SHOP_ACCOUNTS[1], 2_000, true));
        cluster.runSaga(fixture.createRequest(BANK_ACCOUNTS[0], BANK_ACCOUNTS[1], 3_000, true));
        fixture.putCap(CAP);
        fixture.assertExactHeadroom(1, CAP - 2_000);
    }

    @ParameterizedTest
    @CsvSource({"0,true", "1,true", "1,false"})
    void countsNoHoldWithinOneParticipantThatAwaitsItsApproval(int payeeShard, boolean attested) {
        var approving = new CapFixture(new TestCluster(), "http://bank.example/approve");
        approving.cluster.setAttestsPayees(attested);
        Response.Transfer internal = approving.cluster.runSaga(approving.createRequest(
                BANK_ACCOUNTS[0],
                payeeShard == 0 ? createBankAccount(approving) : BANK_ACCOUNTS[payeeShard],
                5_000,
                true));
        approving.cluster.runSaga(approving.createRequest(BANK_ACCOUNTS[0], SHOP_ACCOUNTS[payeeShard], 300, true));

        assertThat(listStepNames(internal)).containsExactly("HOLD", "CHECK");
        assertThat(approving.cluster.getOwner(0).tasks).hasSize(2);
        assertThat(approving.readExposure()).isEqualTo(300);
        approving.putCap(301L);
        assertThat(approving.cluster.runSaga(approving.createDebit(1, 1)).state())
                .isEqualTo(TransferState.APPROVING);
    }

    @Test
    void countsNoLegOrRefundWithinOneParticipantThatAwaitsItsApproval() {
        Response.Transfer original =
                cluster.runSaga(fixture.createRequest(BANK_ACCOUNTS[0], BANK_ACCOUNTS[1], 500, false));
        cluster.createParticipant("bank", "http://bank.example/approve");

        assertThat(cluster.runSaga(cluster.createRefund("refund", original, 500))
                        .state())
                .isEqualTo(TransferState.APPROVING);
        fixture.groups.startGroup(
                "group", BANK_ACCOUNTS[0], BANK_ACCOUNTS[2], 40, BANK_ACCOUNTS[1], SHOP_ACCOUNTS[2], 3);
        cluster.deliverAllMessages();

        assertThat(fixture.readExposure()).isEqualTo(3);
    }

    private static long createBankAccount(CapFixture fixture) {
        long id = TestCluster.findAccountId(0, 1_000);
        fixture.cluster.createAccount(id, "bank", 0);
        return id;
    }

    @Test
    void blocksOnlyNewDebitsWhileTheExposureExceedsALoweredCap() {
        fixture.putCap(CAP);
        Response.Transfer hold =
                cluster.runSaga(fixture.createRequest(BANK_ACCOUNTS[0], SHOP_ACCOUNTS[1], 5_000, true));
        fixture.putCap(1_000L);
        assertThat(cluster.runSaga(new AcceptHold(hold.id(), 0)).state()).isEqualTo(TransferState.COMPLETED);

        // The second receipt stays on its shard, whose exchange for the first is outstanding.
        for (int index = 0; index < 2; index++) {
            fixture.startSaga(
                    fixture.createRequest(SHOP_ACCOUNTS[FIRST_SHARD], BANK_ACCOUNTS[FIRST_SHARD], 500, false));
        }
        assertThat(fixture.runDebit(FIRST_SHARD, 1).reason()).isEqualTo(Reason.NET_DEBIT_CAP_EXCEEDED);
        fixture.runReceipt(0, 3_250);
        fixture.assertExactHeadroom(SECOND_SHARD, 250);
    }

    @Test
    void usesNoOldAllowanceOnceAShardHasAppliedTheChange() {
        fixture.putCap(CAP);
        var _ = cluster.startRequest(Principal.OPERATOR, new PutCap("bank", "EUR", 10L));
        fixture.groups.deliverFirstMessage(TestCluster.SHARDING.getControlShard(), FIRST_SHARD);
        assertThat(fixture.runDebit(FIRST_SHARD, 11).reason()).isEqualTo(Reason.NET_DEBIT_CAP_EXCEEDED);
    }

    @Test
    void continuesTheWaitingPaymentsWhenTheCapIsRemoved() {
        fixture.putCap(CAP);
        TransferId id = fixture.startSaga(fixture.attestPayee(fixture.createDebit(FIRST_SHARD, 2 * CAP)));
        var _ = cluster.startRequest(Principal.OPERATOR, new PutCap("bank", "EUR", null));
        fixture.groups.deliverFirstMessage(TestCluster.SHARDING.getControlShard(), FIRST_SHARD);
        cluster.deliverAllMessages();
        assertThat(cluster.getTransfer(id).state()).isEqualTo(TransferState.COMPLETED);
        fixture.putCap(3 * CAP);
        fixture.assertExactHeadroom(0, CAP);
    }

    @Test
    void paysNothingForAParticipantThatWasSuspendedDuringTheWait() {
        fixture.putCap(CAP);
        TransferId id = fixture.startSaga(fixture.attestPayee(fixture.createDebit(FIRST_SHARD, 5_000)));
        var _ = cluster.startRequest(
                Principal.OPERATOR,
                new PutParticipant(
                        "bank",
                        Patch.ofAbsent(),
                        Patch.ofAbsent(),
                        "secret",
                        Patch.ofAbsent(),
                        new ParticipantControls.Change(ParticipantStatus.SUSPENDED, null)));
        fixture.groups.deliverFirstMessage(TestCluster.SHARDING.getControlShard(), FIRST_SHARD);
        cluster.deliverAllMessages();
        assertThat(cluster.getTransfer(id).reason()).isEqualTo(Reason.PAYER_SUSPENDED);
    }

    @Test
    void booksEachSettlementOnceAndListsThemInOrder() {
        fixture.bookSettlement("prefunding", 300);
        fixture.putCap(CAP);
        Response original = fixture.bookSettlement("pay-in", 700);
        cluster.advanceTime(1_000);
        assertThat(fixture.bookSettlement("pay-in", 700)).isEqualTo(original);
        assertProblem(fixture.bookSettlement("pay-in", 701), ErrorCode.IDEMPOTENCY_KEY_REUSED);
        assertProblem(fixture.bookSettlement("payout", -(CAP + 1_001)), ErrorCode.NET_DEBIT_CAP_EXCEEDED);
        assertThat(fixture.bookSettlement("payout", -CAP)).isInstanceOf(Response.BookedSettlement.class);
        cluster.getOwner(POOL_SHARD).restartFromSnapshot();
        fixture.assertExactHeadroom(FIRST_SHARD, 1_000);

        var first =
                (Response.SettlementPage) cluster.submitRequest(fixture.groups.bank, new ListSettlements("bank", 2, 0));
        var last = (Response.SettlementPage) cluster.submitRequest(new ListSettlements("bank", 2, first.nextCursor()));
        assertThat(first.settlements()).extracting(Settlement::amount).containsExactly(300L, 700L);
        assertThat(last.settlements()).extracting(Settlement::key).containsExactly("payout");
        assertThat(last.nextCursor()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
    void grantsEitherAPayoutOrTheDebitThatRacesIt(int deliveryCount) {
        fixture.putCap(0L);
        fixture.runReceipt(SECOND_SHARD, CAP);
        TransferId id = fixture.startSaga(fixture.createDebit(FIRST_SHARD, CAP));
        for (int index = 0; index < 3 * deliveryCount; index++) {
            cluster.deliverMessage(index % 3);
        }
        boolean paidOut = !fixture.bookSettlement("payout", -CAP).isProblem();
        assertThat(cluster.getTransfer(id).reason()).isEqualTo(paidOut ? Reason.NET_DEBIT_CAP_EXCEEDED : null);
        assertThat(fixture.readExposure()).isZero();
    }

    @Test
    void letsAParticipantOnlyReadItsOwnCapAndSettlements() {
        Principal bank = fixture.groups.bank;
        assertProblem(cluster.submitRequest(bank, new PutCap("bank", "EUR", CAP)), ErrorCode.FORBIDDEN);
        assertProblem(cluster.submitRequest(bank, new BookSettlement("bank", "key", "EUR", 0, 1)), ErrorCode.FORBIDDEN);
        assertProblem(cluster.submitRequest(bank, new ListSettlements("shop", 1, 0)), ErrorCode.FORBIDDEN);
        assertProblem(cluster.submitRequest(new PutCap("absent", "EUR", CAP)), ErrorCode.PARTICIPANT_NOT_FOUND);
        cluster.changeSettings(new PutCap("shop", "EUR", CAP));
        fixture.runDebit(0, 5);
        for (int shard : List.of(0, TestCluster.SHARDING.getControlShard())) {
            TestReplica owner = cluster.getOwner(shard);
            var part = (Response.Exposures) owner.resolveResult(owner.machine.captureCut(bank, new GetExposures(null)))
                    .join();
            assertThat(part.rows().values())
                    .doesNotContain(NetDebitCap.toId(fixture.groups.shop.participantId(), "EUR"));
        }
    }

    /** The positions start at level 3. A hold counts from any level. */
    @ParameterizedTest
    @CsvSource({"1,2000", "2,2000", "3,2300", "4,2300"})
    void countsTheDataOfAnEarlierLevel(int level, long expectedExposure) {
        var upgraded = new CapFixture(TestCluster.createAtLevel(level));
        upgraded.cluster.runSaga(upgraded.createDebit(0, 300));
        upgraded.cluster.runSaga(upgraded.createRequest(BANK_ACCOUNTS[1], SHOP_ACCOUNTS[2], 2_000, true));
        upgraded.cluster.activateLevel(FeatureLevel.LEVEL_5);
        upgraded.putCap(CAP);
        assertThat(upgraded.readExposure()).isEqualTo(expectedExposure);
        upgraded.assertExactHeadroom(0, CAP - expectedExposure);
    }

    private static List<String> listStepNames(Response.Transfer transfer) {
        return transfer.steps().stream().map(step -> step.name().name()).toList();
    }
}
