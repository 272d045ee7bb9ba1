package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SHARDING;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transaction.FindClaimHolder;
import io.sagaledger.model.operation.transaction.TransactionLookup;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionIdTest {
    private static final long OTHER_PAYER = TestCluster.findAccountId(2, 100);
    private static final long EMPTY_PAYER = TestCluster.findAccountId(0, 200);
    private static final long AMOUNT = 100;
    private static final int CLAIM_SHARD = 1;
    private static final String ID = findId(CLAIM_SHARD);

    private final TestCluster cluster = new TestCluster();
    private final TestReplica owner = cluster.getOwner(0);
    private final Principal sender = cluster.createParticipant("sender", null);
    private final Principal receiver = cluster.createParticipant("receiver", null);

    @BeforeEach
    void createAccounts() {
        cluster.setAttestsPayees(true);
        cluster.createAccount(PAYER, "sender", 1_000);
        cluster.createAccount(OTHER_PAYER, "sender", 1_000);
        cluster.createAccount(EMPTY_PAYER, "sender", 0);
        cluster.createAccount(PAYEE, "receiver", 0);
    }

    @AfterEach
    void auditTotals() {
        cluster.deliverAllMessages();
        assertThat(cluster.auditTotals()).isEqualTo(2_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void paysOncePerBankWhereverTheClaimIs(int claimShard) {
        String id = findId(claimShard);
        TestWorker first = startPayment(createPayment(PAYER, id));
        Response.Transfer original = (Response.Transfer) first.runUntilIdle();

        assertThat(original.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(original.getTransactionId()).isEqualTo(id);
        assertThat(first.executedRequests).hasSize(2);
        assertThat(pay(createPayment(PAYER, id))).isEqualTo(original);
        Response.Transfer duplicate = pay(createPayment(OTHER_PAYER, id));
        assertThat(duplicate.reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION);
        assertThat(pay(createPayment(OTHER_PAYER, id))).isEqualTo(duplicate);
        assertThat(findTransfer(sender, id)).isEqualTo(original);
        cluster.assertBalances(OTHER_PAYER, 1_000, 0);
        cluster.assertBalances(PAYEE, AMOUNT, 0);
    }

    @Test
    void scopesAnIdToItsBank() {
        pay(createPayment(PAYER, ID));
        CreateTransfer reverse =
                withTransactionId(new CreateTransfer(PAYEE, ID, PAYER, AMOUNT, TIMEOUT_MILLIS, null, false, true));

        assertThat(new TestWorker(cluster, receiver, reverse).awaitTransfer().state())
                .isEqualTo(TransferState.COMPLETED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresAnotherBanksClaimForThePayer(boolean grantPrecedesTransfer) {
        pay(createPayment(PAYER, ID));
        TestWorker duplicate = startPayment(createPayment(OTHER_PAYER, ID));
        if (!grantPrecedesTransfer) {
            duplicate.executeRequest(CreateTransfer.class);
        }

        assertProblem(
                new TestWorker(cluster, receiver, createPayment(OTHER_PAYER, ID)).runUntilIdle(), ErrorCode.FORBIDDEN);

        assertThat(duplicate.awaitTransfer().reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION);
        cluster.assertBalances(PAYEE, AMOUNT, 0);
    }

    @Test
    void tellsIdsWithCollidingKeyHashesApart() {
        List<TestWorker> unclaimed = IntStream.range(0, 12)
                .mapToObj(index -> startPayment(createPayment(PAYER, "other-" + index, 1))
                        .refuseRequest(ClaimTransaction.class)
                        .executeRequest(CreateTransfer.class))
                .toList();

        assertThat(pay(createPayment(PAYER, ID)).state()).isEqualTo(TransferState.COMPLETED);
        cluster.assertBalances(PAYEE, AMOUNT, 0);
        assertThat(unclaimed)
                .allSatisfy(worker -> assertThat(worker.awaitTransfer().state()).isEqualTo(TransferState.COMPLETED));
    }

    @Test
    void refusesAnIdThatIsAnOrdinaryKeyOfItsAccount() {
        cluster.runSaga(TestCluster.createRequest(ID, PAYEE, AMOUNT, false));

        assertProblem(startPayment(createPayment(PAYER, ID)).awaitResponse(), ErrorCode.IDEMPOTENCY_KEY_REUSED);
        assertProblem(findTransfer(sender, ID), ErrorCode.TRANSFER_NOT_FOUND);
    }

    @Test
    void completesInOneCommitAfterAnEarlyGrant() {
        TestWorker worker = startPayment(createPayment(PAYER, ID)).executeRequest(ClaimTransaction.class);
        cluster.deliverAllMessages();
        worker.executeRequest(CreateTransfer.class);

        cluster.assertBalances(PAYER, 1_000 - AMOUNT, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bindsNothingByARefusedRequest(boolean sameAccount) {
        assertThat(startPayment(createPayment(PAYER, ID))
                        .refuseRequest(CreateTransfer.class)
                        .runUntilIdle())
                .isEqualTo(Problems.SHARD_OVERLOADED);
        assertProblem(findTransfer(sender, ID), ErrorCode.TRANSFER_NOT_FOUND);
        cluster.advanceTime(sameAccount ? 5_000 : 0);

        Response.Transfer paid = pay(createPayment(sameAccount ? PAYER : OTHER_PAYER, ID));

        assertThat(paid.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(findTransfer(sender, ID)).isEqualTo(paid);
    }

    @Test
    void declinesALateTransferWhoseClaimWasReplaced() {
        TestWorker late = startPayment(createPayment(PAYER, ID)).executeRequest(ClaimTransaction.class);

        assertThat(pay(createPayment(OTHER_PAYER, ID)).state()).isEqualTo(TransferState.COMPLETED);
        assertThat(late.awaitTransfer().reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION);
    }

    @Test
    void keepsAClaimWhoseTransferStartsAtTheEndOfItsWindow() {
        TestWorker first = startPayment(createPayment(PAYER, ID)).executeRequest(ClaimTransaction.class);
        TestWorker second = startPayment(createPayment(OTHER_PAYER, ID));
        second.runUntilIdle();
        cluster.advanceTime(TransactionIds.WINDOW_AFTER_MILLIS);
        cluster.expireSagas();

        assertThat(second.runUntilIdle()).isNull();
        assertThat(first.awaitTransfer().state()).isEqualTo(TransferState.COMPLETED);
        assertThat(second.awaitTransfer().reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION);
    }

    @Test
    void letsOneOfTwoRequestsReplaceAClaim() {
        startPayment(createPayment(EMPTY_PAYER, ID))
                .refuseRequest(CreateTransfer.class)
                .runUntilIdle();
        cluster.advanceTime(5_000);
        List<TestWorker> workers =
                List.of(startPayment(createPayment(PAYER, ID)), startPayment(createPayment(OTHER_PAYER, ID)));
        workers.forEach(TestWorker::runUntilIdle);
        cluster.advanceTime(1_000);
        cluster.expireSagas();
        for (TestWorker worker : workers) {
            worker.executeRequest(ClaimTransaction.class)
                    .executeRequest(FindClaimHolder.class)
                    .executeRequest(FindClaimHolder.class);
        }

        assertThat(workers)
                .map(worker -> worker.awaitTransfer().reason())
                .containsExactly(null, Reason.DUPLICATE_TRANSACTION);
    }

    @Test
    void letsARetryResolveTheClaimOfAStoppedWorker() {
        startPayment(createPayment(PAYER, ID)).executeRequest(CreateTransfer.class);
        cluster.advanceTime(4_000);
        cluster.expireSagas();

        assertThat(((Response.Transfer) startPayment(createPayment(PAYER, ID)).runUntilIdle()).state())
                .isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void reportsAnUnknownOutcomeIfTheClaimOfAStartedTransferIsRefused() {
        TestWorker worker = startPayment(createPayment(PAYER, ID)).refuseRequest(ClaimTransaction.class);
        worker.runUntilIdle();
        cluster.advanceTime(1_000);
        cluster.expireSagas();

        assertProblem(worker.refuseRequest(ClaimTransaction.class).awaitResponse(), ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void declinesADuplicateAsSuchAlthoughItLacksFunds() {
        pay(createPayment(PAYER, ID));

        assertThat(pay(createPayment(EMPTY_PAYER, ID)).reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION);
    }

    @Test
    void bindsTheIdOfADeclinedTransfer() {
        Response.Transfer declined = pay(createPayment(EMPTY_PAYER, ID));

        assertThat(declined.reason()).isEqualTo(Reason.INSUFFICIENT_FUNDS);
        assertThat(findTransfer(sender, ID)).isEqualTo(declined);
        assertProblem(findTransfer(receiver, ID), ErrorCode.TRANSFER_NOT_FOUND);
        assertThat(pay(createPayment(PAYER, ID)).reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION);
    }

    @Test
    void claimsForThePayersBankIfTheOperatorSubmits() {
        var paid = (Response.Transfer)
                new TestWorker(cluster, Principal.OPERATOR, createPayment(PAYER, ID)).runUntilIdle();

        assertThat(findTransfer(sender, ID)).isEqualTo(paid);
        assertThat(new TestWorker(cluster, Principal.OPERATOR, createPayment(OTHER_PAYER, ID))
                        .awaitTransfer()
                        .reason())
                .isEqualTo(Reason.DUPLICATE_TRANSACTION);
    }

    @Test
    void showsATransferOnlyToItsBanks() {
        Response.Transfer paid = pay(createPayment(PAYER, ID));

        assertThat(findTransfer(receiver, ID)).isEqualTo(paid);
        assertThat(findTransfer(Principal.OPERATOR, ID)).isEqualTo(paid);
        assertProblem(findTransfer(cluster.createParticipant("third", null), ID), ErrorCode.TRANSFER_NOT_FOUND);
    }

    @Test
    void asksThePayeesBankOnceTheGrantIsProposed() {
        requireCreditApproval();
        TestWorker worker = startPayment(createPayment(PAYER, ID))
                .executeRequest(CreateTransfer.class)
                .executeRequest(ClaimTransaction.class);
        assertThat(owner.tasks).isEmpty();
        assertThat(owner.machine.listEndpointCalls()).isEmpty();

        owner.machine.onMessageProposed(
                new ByteReader(cluster.getOwner(CLAIM_SHARD).outbox.element().bytes()));
        assertThat(owner.tasks).hasSize(1);
        cluster.deliverAllMessages();

        assertThat(owner.tasks).hasSize(1);
        assertThat(owner.tasks.getFirst().description().details().attributes().transactionIdState())
                .isEqualTo(TransactionIdState.PRESENT);
        cluster.submitRequest(
                receiver, new SubmitVerdict(owner.tasks.getFirst().id(), ApprovalRole.PAYEE, true, 1, null));
        assertThat(worker.awaitTransfer().state()).isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void asksAgainIfTheOwnerChangesBeforeTheGrantCommits() {
        requireCreditApproval();
        startPayment(createPayment(PAYER, ID))
                .executeRequest(CreateTransfer.class)
                .executeRequest(ClaimTransaction.class);
        owner.machine.onMessageProposed(
                new ByteReader(cluster.getOwner(CLAIM_SHARD).outbox.element().bytes()));

        cluster.changeOwners();
        cluster.deliverAllMessages();

        assertThat(owner.tasks).hasSize(2);
    }

    @Test
    void neitherCallsThePayeesBankForADuplicateNorCreditsOnItsVerdict() {
        pay(createPayment(OTHER_PAYER, ID));
        requireCreditApproval();
        TestWorker worker = startPayment(createPayment(PAYER, ID));
        worker.runUntilIdle();
        TransferId id = ((Response.Transfer) cluster.submitRequest(new FindTransfer(PAYER, ID, true))).id();
        var read = cluster.startRequest(receiver, new GetTransfer(id, true));
        cluster.submitRequest(new SubmitVerdict(id, ApprovalRole.PAYEE, true, 1, null));

        assertThat(worker.awaitTransfer().reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION);
        assertThat(owner.tasks).isEmpty();
        assertProblem(read.join(), ErrorCode.TRANSFER_NOT_FOUND);
        cluster.assertBalances(PAYEE, AMOUNT, 0);
    }

    @Test
    void hidesTheIdFromThePayeesBankIfAnUnclaimedTransferExpires() {
        requireCreditApproval();
        startPayment(createPayment(PAYER, ID)).executeRequest(CreateTransfer.class);
        cluster.advanceTime(TIMEOUT_MILLIS);
        cluster.expireSagas();

        ApprovalTask notice = owner.tasks.getFirst();
        assertThat(notice.description().details().attributes().isUnclaimed()).isTrue();
        assertThat(cluster.getTransfer(notice.id()).isTransactionIdVisibleTo(receiver))
                .isFalse();
        assertThat(cluster.getTransfer(notice.id()).isTransactionIdVisibleTo(sender))
                .isTrue();
    }

    @Test
    void appliesACreditApprovalThatBeganWhileTheTransferAwaitedItsClaim() {
        TestWorker worker = startPayment(createPayment(PAYER, ID)).executeRequest(CreateTransfer.class);
        requireCreditApproval();

        assertThat(worker.runUntilIdle()).isNull();
        assertThat(owner.tasks).hasSize(1);
        cluster.assertBalances(PAYEE, 0, 0);
    }

    @Test
    void answersAnAcceptedTransferOnlyWithItsClaim() {
        requireCreditApproval();
        TestWorker worker = startPayment(
                withTransactionId(new CreateTransfer(PAYER, ID, PAYEE, AMOUNT, TIMEOUT_MILLIS, null, false, false)));

        var accepted =
                (Response.Transfer) worker.executeRequest(CreateTransfer.class).runUntilIdle();

        assertThat(accepted.state()).isEqualTo(TransferState.APPROVING);
        assertThat(worker.executedRequests).hasSize(2);
        assertThat(findTransfer(receiver, ID)).isEqualTo(accepted);
    }

    @Test
    void endsAtTheDeadlineAndAnswersARetryAfterIt() {
        requireCreditApproval();
        CreateTransfer request = createPayment(PAYER, ID).withDeadline(cluster.getTimeMillis() + 3_000);

        Response.Transfer expired = pay(request);

        assertThat(expired.reason()).isEqualTo(Reason.EXPIRED);
        assertThat(expired.deadlineMillis()).isEqualTo(request.deadlineMillis());
        assertThat(pay(request)).isEqualTo(expired);
        assertProblem(
                startPayment(request.withDeadline(request.deadlineMillis() + 1)).awaitResponse(),
                ErrorCode.IDEMPOTENCY_KEY_REUSED);
    }

    @Test
    void neverPaysARequestWithADeadlineTwice() {
        CreateTransfer request = createPayment(PAYER, ID)
                .withDeadline(cluster.getTimeMillis() + CreateTransfer.MAX_DEADLINE_LEAD_MILLIS);
        assertProblem(
                startPayment(request.withDeadline(request.deadlineMillis() + 1)).awaitResponse(),
                ErrorCode.INVALID_REQUEST);
        Response.Transfer original = pay(request);
        advanceLogs(Duration.ofDays(2));

        assertProblem(startPayment(request).awaitResponse(), ErrorCode.DEADLINE_PASSED);
        assertThat(findTransfer(sender, ID)).isEqualTo(original);
        cluster.assertBalances(PAYEE, AMOUNT, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsNotFoundFinalAfterTheDeadline(boolean isClaimDelayed) {
        // The payer's shard is behind, so it would still accept a grant.
        cluster.addLead(0, -2_000);
        TestWorker worker = startPayment(createPayment(PAYER, ID).withDeadline(cluster.getTimeMillis() + 500));
        worker.executeRequest(isClaimDelayed ? CreateTransfer.class : ClaimTransaction.class);
        cluster.advanceTime(isClaimDelayed ? 500 : 2_500);
        assertProblem(findTransfer(sender, ID), ErrorCode.TRANSFER_NOT_FOUND);

        Response response = worker.awaitResponse();

        if (isClaimDelayed) {
            assertThat(((Response.Transfer) response).reason()).isEqualTo(Reason.EXPIRED);
            assertThat(findTransfer(sender, ID)).isEqualTo(response);
        } else {
            assertProblem(response, ErrorCode.DEADLINE_PASSED);
            assertProblem(findTransfer(sender, ID), ErrorCode.TRANSFER_NOT_FOUND);
        }
        cluster.assertBalances(PAYEE, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void usesTheIdOfATransferWhoseClaimMissesTheDeadline(boolean waitsForOutcome) {
        TestWorker worker = startPayment(withTransactionId(new CreateTransfer(
                                PAYER, ID, PAYEE, AMOUNT, TIMEOUT_MILLIS, null, false, waitsForOutcome))
                        .withDeadline(cluster.getTimeMillis() + 500))
                .executeRequest(CreateTransfer.class);
        cluster.addLead(CLAIM_SHARD, 500);

        Response.Transfer expired = worker.awaitTransfer();

        assertThat(expired.reason()).isEqualTo(Reason.EXPIRED);
        assertThat(findTransfer(sender, ID)).isEqualTo(expired);
        assertThat(pay(createPayment(OTHER_PAYER, ID)).reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION);
    }

    @Test
    void keepsAClaimLongerThanItsKey() {
        Response.Transfer original = pay(createPayment(PAYER, ID));
        advanceLogs(Duration.ofHours(24).plusMinutes(5));

        assertThat(pay(createPayment(PAYER, ID)).reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION);
        assertThat(findTransfer(sender, ID)).isEqualTo(original);
    }

    @Test
    void findsAnExpiredIdBehindARefusedRequestAndThenReusesIt() {
        Response.Transfer original = pay(createPayment(PAYER, ID));
        advanceLogs(Duration.ofHours(25));
        startPayment(createPayment(PAYER, ID))
                .refuseRequest(CreateTransfer.class)
                .runUntilIdle();
        assertThat(findTransfer(sender, ID)).isEqualTo(original);

        Response.Transfer reuse = pay(createPayment(OTHER_PAYER, ID));

        assertThat(reuse.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(findTransfer(sender, ID)).isEqualTo(reuse);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresALostClaimByARetry(boolean hasDeadlinePassed) {
        Runnable rollback = cluster.prepareRollback(2);
        String id = findId(2);
        CreateTransfer request = createPayment(PAYER, id)
                .withDeadline(hasDeadlinePassed ? cluster.getTimeMillis() + 5_000 : CreateTransfer.NO_DEADLINE);
        Response.Transfer original = pay(request);
        cluster.advanceTime(5_000);
        rollback.run();
        cluster.reconcileShards(2, 0);
        cluster.reconcileShards(2, 1);

        TestWorker retry = startPayment(request);
        assertThat(retry.awaitTransfer()).isEqualTo(original);
        retry.runUntilIdle();
        assertThat(findTransfer(sender, id)).isEqualTo(original);
        assertThat(pay(createPayment(OTHER_PAYER, id)).reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION);
    }

    @Test
    void keepsTheIdOfALostDebitAndRepairsItAfterTheDeadline() {
        Runnable rollback = cluster.prepareRollback(0);
        CreateTransfer request = createPayment(PAYER, ID).withDeadline(cluster.getTimeMillis() + 5_000);
        pay(request);
        rollback.run();
        cluster.reconcileShards(0, 1);
        cluster.reconcileShards(0, 2);

        assertProblem(findTransfer(sender, ID), ErrorCode.INVALID_STATE);
        assertThat(pay(createPayment(OTHER_PAYER, ID)).reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION);
        Response.Transfer repaired = pay(request);
        assertThat(repaired.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(repaired.steps()).map(Step::name).doesNotContain(Step.Name.CLAIM);
        assertThat(pay(request)).isEqualTo(repaired);
        assertThat(findTransfer(sender, ID)).isEqualTo(repaired);
        cluster.assertBalances(PAYEE, AMOUNT, 0);
    }

    private void advanceLogs(Duration duration) {
        cluster.advanceTime(duration.toMillis());
        cluster.expireSagas();
    }

    private void requireCreditApproval() {
        cluster.changeSettings(new PutParticipant(
                "receiver", Patch.of(null), Patch.ofAbsent(), "secret", Patch.of("https://bank.example/credits")));
    }

    private static String findId(int claimShard) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "TX-" + index)
                .filter(id -> TransactionIds.getClaimShard(PackedKey.of(id), SHARDING) == claimShard)
                .findFirst()
                .orElseThrow();
    }

    private static CreateTransfer createPayment(long payer, String id) {
        return createPayment(payer, id, AMOUNT);
    }

    private static CreateTransfer createPayment(long payer, String id, long amount) {
        return withTransactionId(new CreateTransfer(payer, id, PAYEE, amount, TIMEOUT_MILLIS, null, false, true));
    }

    private static CreateTransfer withTransactionId(CreateTransfer request) {
        return request.withOptions(null, TransferAttributes.NONE.withTransactionIdState(TransactionIdState.PRESENT));
    }

    private TestWorker startPayment(CreateTransfer request) {
        return new TestWorker(cluster, sender, request);
    }

    private Response.Transfer pay(CreateTransfer request) {
        return startPayment(request).awaitTransfer();
    }

    private Response findTransfer(Principal caller, String id) {
        List<Response> responses = new ArrayList<>();
        new TransactionLookup(
                        (read, callback) -> callback.accept(cluster.submitRequest(caller, read)),
                        0,
                        "sender",
                        PackedKey.of(id),
                        true)
                .findTransfer(responses::add);
        return responses.getFirst();
    }
}
