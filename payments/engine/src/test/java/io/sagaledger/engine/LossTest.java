package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.history.TransferRecords;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.message.StepRequest;
import io.sagaledger.engine.step.SagaDefinitions;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.TransferTerms;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.fee.SweepFees;
import io.sagaledger.model.operation.loss.BeginLossBooking;
import io.sagaledger.model.operation.loss.ListLosses;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.ChannelReconciler;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shard of a transfer's payer or payee loses entries. */
@ParameterizedClass(name = "attested={0}")
@ValueSource(booleans = {false, true})
class LossTest {
    private static final int PAYER_SHARD = 0;
    private static final int PAYEE_SHARD = 1;
    private static final CreateTransfer REQUEST = createRequest("key", PAYEE, 30, false);

    @Parameter
    boolean attested;

    private TestCluster cluster = new TestCluster();

    @BeforeEach
    void createAccountsAtLatestLevel() {
        activateLatestLevel();
        createAccounts();
    }

    @Test
    void creditsOnceWhenALostDebitIsRetriedAfterAYear() {
        loseTransfer(PAYER_SHARD);
        cluster.advanceTime(Duration.ofDays(365).toMillis());

        assertThat(cluster.runSaga(REQUEST).state()).isEqualTo(TransferState.COMPLETED);
        assertTransferredOnce();
    }

    @Test
    void completesTheRetryOfACapturedHoldWithTheCapturedAmount() {
        CreateTransfer hold = createRequest("key", PAYEE, 100, true);
        Runnable rollback = cluster.prepareRollback(PAYER_SHARD);
        cluster.runSaga(new AcceptHold(cluster.runSaga(hold).id(), 30));
        recoverCluster(rollback);

        Response.Transfer retry = cluster.runSaga(hold);

        assertThat(retry.state()).isEqualTo(TransferState.COMPLETED);
        assertProblem(cluster.submitRequest(new AcceptHold(retry.id(), 70)), ErrorCode.INVALID_STATE);
        assertTransferredOnce();
    }

    @Test
    void needsOnlyTheCapturedAmountAndItsFeeForTheRetryOfAHold() {
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(0, 1_000)));
        CreateTransfer hold = createRequest("key", PAYEE, 900, true);
        Runnable rollback = cluster.prepareRollback(PAYER_SHARD);
        cluster.runSaga(new AcceptHold(cluster.runSaga(hold).id(), 30));
        recoverCluster(rollback);
        cluster.submitRequest(new Withdraw(PAYER, "withdrawal", 968));
        assertProblem(cluster.submitRequest(hold), ErrorCode.INVALID_STATE);
        cluster.submitRequest(new Deposit(PAYER, "deposit", 1));

        Response.Transfer retry = cluster.runSaga(hold);

        assertThat(retry)
                .extracting(
                        Response.Transfer::state,
                        Response.Transfer::amount,
                        Response.Transfer::capturedAmount,
                        Response.Transfer::fee)
                .containsExactly(TransferState.COMPLETED, 900L, 30L, 3L);
        assertThat(cluster.runSaga(hold)).isEqualTo(retry);
        cluster.assertBalances(PAYER, 0, 0);
        cluster.assertBalances(PAYEE, 1_030, 0);
        assertThat(readLosses().count()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {30, 899})
    void showsTheFeeInTheEntriesOfARetriedHold(long capturedAmount) {
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(2, 0)));
        CreateTransfer hold = createRequest("key", PAYEE, 900, true);
        Runnable rollback = cluster.prepareRollback(PAYER_SHARD);
        cluster.runSaga(new AcceptHold(cluster.runSaga(hold).id(), capturedAmount));
        recoverCluster(rollback);

        TransferId id = cluster.runSaga(hold).id();

        TransferTerms terms = TransferRecords.findById(cluster.getOwner(PAYER_SHARD).history, id)
                .toTerms();
        assertThat(((Response.EntryPage) cluster.submitRequest(new ListEntries(PAYER, 2, 0, true))).entries())
                .extracting(entry -> terms.addDetails(PAYER, entry).details().fee())
                .containsExactly(2L, 2L);
    }

    @Test
    void leavesTheKeyOfAMissingDebitUnusedWhileItsPayerCannotPay() {
        loseTransfer(PAYER_SHARD);
        cluster.submitRequest(new Withdraw(PAYER, "withdrawal", 990));

        assertProblem(cluster.submitRequest(REQUEST), ErrorCode.INVALID_STATE);

        cluster.submitRequest(new Deposit(PAYER, "deposit", 990));
        assertThat(cluster.runSaga(REQUEST).state()).isEqualTo(TransferState.COMPLETED);
        assertTransferredOnce();
    }

    @Test
    void listsALostDebitWithoutTheArchive() {
        failArchive(PAYER_SHARD);

        loseTransfer(PAYER_SHARD);

        assertThat(readLosses().count()).isOne();
    }

    @Test
    void readsTheRefundTotalOfARecentTransferWithoutTheArchiveAfterAGeneration() {
        failArchive(PAYEE_SHARD);
        Response.Transfer original = cluster.runSaga(REQUEST);
        cluster.prepareRollback(PAYER_SHARD).run();
        recoverCluster(cluster.prepareRollback(PAYEE_SHARD));

        assertThat(cluster.readRefundTotal(original)).isInstanceOf(Response.RefundTotal.class);
    }

    private void failArchive(int shard) {
        cluster.getOwner(shard)
                .history
                .failLookupsBefore(cluster.getTimeMillis() - Duration.ofDays(1).toMillis());
    }

    @Test
    void creditsOnceWhenALostDebitFollows100000Others() {
        cluster = new TestCluster(20);
        createAccountsAtLatestLevel();
        Runnable rollback = cluster.prepareRollback(PAYER_SHARD);
        cluster.applyEntry(PAYEE_SHARD, replica -> {
            var message = new ByteWriter();
            for (int index = 0; index < 100_000; index++) {
                message.clear();
                var id = new TransferId(PAYER_SHARD, 10 + index, 10 + index);
                MessageCodec.writeMessage(
                        StepRequest.create(SagaDefinitions.TRANSFER.getCode(), Step.Name.CREDIT, 1, id)
                                .setTerms(PAYER, PAYEE, CurrencyCodes.toNumber("EUR"), 1),
                        message);
                replica.machine.applyMessage(
                        PAYER_SHARD, MessageCodec.readMessage(new ByteReader(message.toByteArray())));
            }
            replica.outbox.clear();
        });
        cluster.runSaga(REQUEST);
        recoverCluster(rollback);

        cluster.runSaga(REQUEST);

        cluster.assertBalances(PAYEE, 101_030, 0);
        assertThat(readLosses().count()).isEqualTo(100_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsRefundsOfTheLostIdAgainstItsRetry(boolean retriesBeforeReconciliation) {
        Runnable rollback = cluster.prepareRollback(PAYER_SHARD);
        cluster.runSaga(createRequest("declined", PAYEE, 5_000, false));
        Response.Transfer lost = cluster.runSaga(REQUEST);
        var firstRefund = (Response.Transfer) refundTransfer(lost.id(), "first", 20);
        rollback.run();
        if (retriesBeforeReconciliation) {
            cluster.submitRequest(REQUEST);
        }
        recoverCluster(() -> {});
        Response.Transfer retried = cluster.runSaga(REQUEST);

        assertThat(((Response.Transfer) refundTransfer(retried.id(), "second", 11)).reason())
                .isEqualTo(Reason.REFUND_EXCEEDS_CAPTURED);
        assertThat(((Response.Transfer) refundTransfer(retried.id(), "third", 10)).reason())
                .isNull();
        assertThat(refundTransfer(lost.id(), "first", 20)).isEqualTo(firstRefund);
        cluster.assertBalances(PAYER, 1_000, 0);
        cluster.assertBalances(PAYEE, 1_000, 0);
    }

    @Test
    void repeatsALostCreditWhichCanThenBeRefunded() {
        Response.Transfer transfer = loseTransfer(PAYEE_SHARD);

        assertTransferredOnce();
        assertThat(((Response.Transfer) refundTransfer(transfer.id(), "refund", 30)).state())
                .isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void listsACreditThatIsLostTwiceAndRefusesItsRefund() {
        Runnable secondRollback = cluster.prepareRollback(PAYEE_SHARD);
        Response.Transfer transfer = loseTransfer(PAYEE_SHARD);
        recoverCluster(secondRollback);

        cluster.assertBalances(PAYEE, 1_000, 0);
        assertListedWithoutRefund(transfer);
    }

    @Test
    void refusesRefundsUntilThePayersShardHasReconciledAndRepeatedTheCredit() {
        Runnable rollback = cluster.prepareRollback(PAYEE_SHARD);
        Response.Transfer transfer = cluster.runSaga(REQUEST);

        rollback.run();
        assertProblem(refundTransfer(transfer.id(), "refund", 30), ErrorCode.OVERLOADED);
        cluster.reconcileShards();
        assertProblem(refundTransfer(transfer.id(), "refund", 30), ErrorCode.OVERLOADED);
        cluster.deliverAllMessages();

        assertTransferredOnce();
        assertThat(((Response.Transfer) refundTransfer(transfer.id(), "refund", 30)).state())
                .isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void refusesARefundThatWasPreparedBeforeTheRecovery() {
        Runnable rollback = cluster.prepareRollback(PAYEE_SHARD);
        Response.Transfer transfer = cluster.runSaga(REQUEST);
        CreateRefund delayed = cluster.createRefund("delayed", transfer, 10);
        recoverCluster(rollback);
        // Brings the counter into memory, which otherwise makes any total acceptable.
        refundTransfer(transfer.id(), "refund", 10);

        assertProblem(cluster.submitRequest(delayed), ErrorCode.OVERLOADED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsOnceWhenThePayersShardLosesTheResult(boolean forgetsTheLoss) {
        Runnable rollback = cluster.prepareRollback(PAYEE_SHARD);
        cluster.runSaga(REQUEST);
        Runnable payerRollback = cluster.prepareRollback(PAYER_SHARD);
        rollback.run();
        cluster.reconcileShards();
        while (cluster.deliverMessage(PAYER_SHARD, PAYEE_SHARD)) {}

        recoverCluster(forgetsTheLoss ? payerRollback : () -> {});

        assertTransferredOnce();
    }

    @Test
    void doesNotCreditAnAccountThatReusesTheIdOfALostOne() {
        long payee = TestCluster.findAccountId(PAYEE_SHARD, PAYEE + 1);
        Runnable rollback = cluster.prepareRollback(PAYEE_SHARD);
        cluster.createAccount(payee, null, 0);
        Response.Transfer transfer = cluster.runSaga(createRequest("key", payee, 30, false));
        rollback.run();
        recoverCluster(() -> cluster.createAccount(payee, null, 0));

        cluster.assertBalances(payee, 0, 0);
        assertListedWithoutRefund(transfer);
    }

    @Test
    void creditsARetryAfterAFurtherRecoveryLostTheSurvivingCredit() {
        Runnable payeeRollback = cluster.prepareRollback(PAYEE_SHARD);
        loseTransfer(PAYER_SHARD);
        recoverCluster(payeeRollback);

        cluster.runSaga(REQUEST);

        assertTransferredOnce();
    }

    @Test
    void repeatsTheLostPayeeLookupOfAMigratedHold() {
        cluster = TestCluster.createAtLevel1();
        createAccounts();
        Response.Transfer hold = cluster.runSaga(createRequest("key", PAYEE, 30, true));
        recoverCluster(this::activateLatestLevel);

        cluster.awaitResponse(Principal.OPERATOR, new AcceptHold(hold.id(), 0));

        assertTransferredOnce();
    }

    @Test
    void movesNothingWhenAResolvedLossIsRetried() {
        TransferId id = loseTransfer(PAYER_SHARD).id();
        assertProblem((Response) startResolution(id, 0).awaitResult(), ErrorCode.INVALID_REQUEST);

        assertThat(startResolution(id, PAYER).awaitResult())
                .isInstanceOf(Response.Transfer.class)
                .isEqualTo(startResolution(id, PAYEE).awaitResult());
        assertTransferredOnce();
        cluster.advanceTime(Duration.ofDays(365).toMillis());
        Response.Transfer retried = cluster.runSaga(REQUEST);
        recoverCluster(() -> {});

        assertThat(retried.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(cluster.runSaga(REQUEST)).isEqualTo(retried);
        assertTransferredOnce();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void continuesAnInterruptedResolutionAfterADeclinedOne(int executedRequestCount) {
        TransferId id = loseTransfer(PAYER_SHARD).id();
        long emptyAccount = TestCluster.findAccountId(2, 1);
        cluster.createAccount(emptyAccount, null, 0);
        assertThat(((Response.Transfer) startResolution(id, emptyAccount).awaitResult()).reason())
                .isEqualTo(Reason.INSUFFICIENT_FUNDS);
        TestRouteCall interrupted = startResolution(id, PAYER);
        for (int index = 0; index < executedRequestCount; index++) {
            interrupted.executeNextRequest();
        }
        assertProblem(cluster.submitRequest(REQUEST), ErrorCode.OVERLOADED);

        assertThat(startResolution(id, PAYEE).awaitResult()).isEqualTo(interrupted.awaitResult());

        assertTransferredOnce();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void booksOnceWhenAResolutionIsRepeatedAfterItsKeyAndHistoryExpired(int executedRequestCount) {
        TransferId id = loseTransfer(PAYER_SHARD).id();
        TestRouteCall interrupted = startResolution(id, PAYER);
        for (int index = 0; index < executedRequestCount; index++) {
            interrupted.executeNextRequest();
        }
        cluster.advanceTime(Duration.ofDays(365).toMillis());
        cluster.changeOwners();
        cluster.getOwner(PAYER_SHARD).history.dropAllRecords();

        assertThat(startResolution(id, PAYER).awaitResult())
                .isInstanceOf(Response.Transfer.class)
                .isEqualTo(interrupted.awaitResult());

        assertTransferredOnce();
    }

    @Test
    void listsTheLossesWithTheLowestSequencesInAnAudit() {
        cluster = TestCluster.createAtLevel(FeatureLevel.LEVEL_2);
        applyLevel2Findings(LongStream.range(0, 2_100).map(index -> 2_100 - index));
        activateLatestLevel();

        assertThat(readLosses().transfers().stream()
                        .mapToLong(loss -> loss.id().sequence())
                        .toArray())
                .isEqualTo(LongStream.rangeClosed(1, 2_000).toArray());
    }

    @Test
    void resolvesTheLossesThatLevel2OnlyCounted() {
        cluster = TestCluster.createAtLevel(FeatureLevel.LEVEL_2);
        createAccounts();
        applyLevel2Findings(LongStream.range(1_000, 101_007));
        activateLatestLevel();

        Losses.Transfer remainder =
                readLossPage(Principal.OPERATOR, 0).losses().getFirst().transfer();
        assertThat(List.of(remainder.payee(), remainder.getMissingAmount())).containsExactly(0L, 7L);
        startResolution(remainder.id(), PAYER).awaitResult();

        cluster.assertBalances(PAYER, 1_007, 0);
        assertThat(readLosses().count()).isEqualTo(100_000);
        assertThat(readLosses().missingAmounts()).isEqualTo(Map.of("EUR", 100_000L));
    }

    @Test
    void resolvesFeesThatWereSweptTwice() {
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(2, 0)));
        cluster.runSaga(REQUEST);
        Runnable rollback = cluster.prepareRollback(PAYER_SHARD);
        cluster.runSaga(new SweepFees(PAYEE, "first", "EUR"));
        recoverCluster(rollback);
        recoverCluster(() -> {});
        cluster.runSaga(new SweepFees(PAYEE, "second", "EUR"));

        assertThat(readLosses().transfers()).hasSize(1);
        startResolution(readLosses().transfers().getFirst().id(), PAYEE).awaitResult();

        cluster.assertBalances(PAYEE, 1_032, 0);
        assertThat(readLosses().missingAmounts()).isEmpty();
        assertThat(cluster.auditTotals()).isEqualTo(2_000);
    }

    @Test
    void listsLostCreditsToTheirParticipantAndReturnsThemToThePayer() {
        Principal bank = cluster.createParticipant("bank", null);
        Principal otherBank = cluster.createParticipant("other", null);
        long payee = TestCluster.findAccountId(PAYEE_SHARD, PAYEE + 1);
        Runnable rollback = cluster.prepareRollback(PAYEE_SHARD);
        cluster.createAccount(payee, "bank", 0);
        List<TransferId> ids = List.of(
                cluster.runSaga(createRequest("first", payee, 30, false)).id(),
                cluster.runSaga(createRequest("second", payee, 5, false)).id());
        recoverCluster(rollback);

        assertThat(readLossPage(otherBank, 0).losses()).isEmpty();
        long cursor = 0;
        for (TransferId id : ids) {
            Response.LossPage page = readLossPage(bank, cursor);
            assertThat(page.losses())
                    .extracting(
                            loss -> loss.transfer().id(),
                            loss -> loss.transfer().payer(),
                            Losses.Listing::payeeParticipant)
                    .containsExactly(tuple(id, PAYER, "bank"));
            cursor = page.nextCursor();
        }
        assertThat(readLossPage(bank, cursor)).isEqualTo(new Response.LossPage(List.of(), 0));
        assertProblem(cluster.submitRequest(bank, new BeginLossBooking(ids.getFirst(), 0, "")), ErrorCode.FORBIDDEN);
        ids.forEach(id -> startResolution(id, 0).awaitResult());

        cluster.assertBalances(PAYER, 1_000, 0);
        assertThat(cluster.auditTotals()).isEqualTo(2_000);
        assertProblem(refundTransfer(ids.getFirst(), "refund", 30), ErrorCode.INVALID_STATE);
    }

    /** Reports a missing credit of 1 for each of {@code sequences}. */
    private void applyLevel2Findings(LongStream sequences) {
        var findings = new ByteWriter();
        findings.writeVarLong(ChannelReconciler.END_OF_TIME);
        findings.writeList(
                sequences
                        .mapToObj(sequence -> new Loss(
                                new Losses.Transfer(
                                        new TransferId(PAYER_SHARD, sequence, sequence),
                                        false,
                                        PAYEE,
                                        "EUR",
                                        1,
                                        0,
                                        0,
                                        0,
                                        0),
                                Loss.State.OPEN))
                        .toList(),
                Loss::writeLevel2);
        findings.writeMap(Map.of(), (_, _) -> {});
        findings.writeBoolean(false);
        cluster.applyEntry(
                PAYER_SHARD,
                replica -> replica.machine
                        .getChannelReconciler()
                        .applyFindings(PAYEE_SHARD, new ByteReader(findings.toByteArray())));
    }

    private Response.LossPage readLossPage(Principal caller, long cursor) {
        return (Response.LossPage) new TestRouteCall(
                        cluster, caller, ListLosses.SPEC, Map.of(Field.LIMIT, 1L, Field.CURSOR, Long.toString(cursor)))
                .awaitResult();
    }

    /** Omits an {@code account} of 0. */
    private TestRouteCall startResolution(TransferId id, long account) {
        return new TestRouteCall(
                cluster,
                Principal.OPERATOR,
                BeginLossBooking.SPEC,
                account == 0
                        ? Map.of(Field.ID, id.toApiString())
                        : Map.of(Field.ID, id.toApiString(), Field.ACCOUNT, account));
    }

    private void activateLatestLevel() {
        for (int shard = 0; shard < TestCluster.SHARDING.getGroupCount(); shard++) {
            if (cluster.getOwner(shard).machine.getFeatureLevel() < FeatureLevel.LATEST) {
                cluster.applyEntry(shard, replica -> replica.machine.activateFeatureLevel(FeatureLevel.LATEST));
            }
        }
    }

    private void createAccounts() {
        cluster.setAttestsPayees(attested);
        cluster.createAccount(PAYER, null, 1_000);
        cluster.createAccount(PAYEE, null, 1_000);
    }

    private Response.Transfer loseTransfer(int shard) {
        Runnable rollback = cluster.prepareRollback(shard);
        // Takes a sequence, so that a retry of REQUEST gets another id.
        cluster.runSaga(createRequest("declined", PAYEE, 5_000, false));
        Response.Transfer transfer = cluster.runSaga(REQUEST);
        recoverCluster(rollback);
        return transfer;
    }

    private void recoverCluster(Runnable fault) {
        fault.run();
        cluster.reconcileShards();
        cluster.deliverAllMessages();
    }

    private Response refundTransfer(TransferId id, String key, long amount) {
        return (Response) new TestRouteCall(
                        cluster,
                        Principal.OPERATOR,
                        CreateRefund.SPEC,
                        Map.of(Field.ID, id.toApiString(), Field.KEY, key, Field.AMOUNT, amount))
                .awaitResult();
    }

    private Losses readLosses() {
        return ((Response.Audit) cluster.queryCut(new GetAudit(true))).losses();
    }

    private void assertListedWithoutRefund(Response.Transfer transfer) {
        assertThat(readLosses().transfers()).extracting(Losses.Transfer::id).containsExactly(transfer.id());
        assertProblem(refundTransfer(transfer.id(), "refund", 30), ErrorCode.INVALID_STATE);
    }

    private void assertTransferredOnce() {
        cluster.assertBalances(PAYER, 970, 0);
        cluster.assertBalances(PAYEE, 1_030, 0);
        assertThat(readLosses().count()).isZero();
        assertThat(cluster.auditTotals()).isEqualTo(2_000);
    }

    @Test
    void repeatsALostCreditAfterManyNewAccounts() {
        var largeCluster = new TestCluster(1_000);
        largeCluster.createAccount(PAYER, null, 1_000);
        largeCluster.createAccount(PAYEE, null, 0);
        Runnable rollback = largeCluster.prepareRollback(1);
        largeCluster.runSaga(createRequest("key", PAYEE, 30, false));
        rollback.run();
        largeCluster.applyEntry(1, replica -> {
            long account = PAYEE;
            for (int count = 0; count <= 65_536; count++) {
                account = TestCluster.findAccountId(1, account + 1);
                replica.machine.applyWrite(
                        Principal.OPERATOR, new CreateAccount(account, "EUR", null, 0, Limits.NONE), false);
            }
        });

        largeCluster.reconcileShards();
        largeCluster.deliverAllMessages();

        largeCluster.assertBalances(PAYEE, 30, 0);
    }
}
