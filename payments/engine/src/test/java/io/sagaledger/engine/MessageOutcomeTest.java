package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.engine.table.EarlyRejections;
import io.sagaledger.model.AliasHash;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.alias.DeleteAlias;
import io.sagaledger.model.operation.alias.UpdateAlias;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transaction.GetClaim;
import io.sagaledger.model.operation.transaction.StoreMessageOutcome;
import io.sagaledger.model.operation.transaction.TransferOutcomes;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** All copies of a request with a transaction id have one outcome. */
class MessageOutcomeTest {
    private static final long SECOND_PAYER = TestCluster.findAccountId(2, 100);
    private static final long THIRD_PAYER = TestCluster.findAccountId(1, 200);
    private static final long AMOUNT = 100;
    private static final String ID = IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "TX-" + index)
            .filter(id -> TransactionIds.getClaimShard(PackedKey.of(id), TestCluster.SHARDING) == 2)
            .findFirst()
            .orElseThrow();
    private static final AliasHash ALIAS = new AliasHash(1, 2);
    private static final IsoData LEVEL_5_ISO =
            new IsoData("M1", 8, null, new UUID(1, 2), null, null, null, false, new byte[0]);
    private static final IsoData ISO = LEVEL_5_ISO.withDetailsHash(7);
    private static final Response.Problem VIOLATION = Response.Problem.ofInvalidField("bic", "unknown");

    private TestCluster cluster;
    private Principal sender;
    private Principal receiver;

    @BeforeEach
    void createCluster() {
        createAccounts(new TestCluster());
    }

    private void createAccounts(TestCluster newCluster) {
        cluster = newCluster;
        cluster.setAttestsPayees(true);
        sender = cluster.createParticipant("sender", null);
        receiver = cluster.createParticipant("receiver", null);
        for (long payer : List.of(PAYER, SECOND_PAYER, THIRD_PAYER)) {
            cluster.createAccount(payer, "sender", 1_000);
        }
        cluster.createAccount(PAYEE, "receiver", 0);
    }

    @Test
    void repeatsARejectionWhoseCauseHasEnded() {
        CreateTransfer message = createAliasPayment(ISO);
        Response rejection = send(message);
        assertUnknownAlias(rejection);
        createAlias(PAYER);

        assertThat(send(message)).isEqualTo(rejection);
        assertThat(send(message)).isEqualTo(rejection);
        advanceLogs(Duration.ofDays(1));
        assertThat(send(message)).isEqualTo(rejection);
        cluster.assertBalances(PAYER, 1_000, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsAllCopiesOfAnEarlyMessage(boolean isCorrected) {
        CreateTransfer early = createEarlyPayment(ISO);
        createOutcomes(early)
                .rejectEarlyRequest(VIOLATION, response -> assertThat(response).isEqualTo(VIOLATION));
        advanceLogs(Duration.ofHours(2));

        CreateTransfer copy = isCorrected ? createPayment(PAYER, ISO.withCreationMillis(6_000)) : early;
        assertThat(List.of(send(copy), send(copy))).containsOnly(VIOLATION);
        cluster.assertBalances(PAYEE, 0, 0);
    }

    @Test
    void keepsTheRejectionOfAnEarlyMessageUntilItsValidityEnds() {
        CreateTransfer early = createEarlyPayment(ISO);
        createOutcomes(early)
                .rejectEarlyRequest(VIOLATION, response -> assertThat(response).isEqualTo(VIOLATION));

        advanceLogs(Duration.ofHours(50));

        assertThat(send(early))
                .isInstanceOfSatisfying(
                        Response.Problem.class,
                        problem -> assertThat(problem.field()).isEqualTo("CreDtTm"));
        cluster.assertBalances(PAYEE, 0, 0);
    }

    @Test
    void rejectsNoMoreEarlyMessagesThanItCanKeep() {
        List<Response> responses = new ArrayList<>();
        for (int index = 0; index <= EarlyRejections.MAX_COUNT_PER_PARTICIPANT; index++) {
            createOutcomes(createEarlyPayment(ISO.withDetailsHash(index + 1)))
                    .rejectEarlyRequest(VIOLATION, responses::add);
        }
        assertProblem(responses.removeLast(), ErrorCode.CAPACITY_EXCEEDED);
        advanceLogs(Duration.ofHours(61));
        createOutcomes(createEarlyPayment(ISO)).rejectEarlyRequest(VIOLATION, responses::add);

        assertThat(responses).containsOnly(VIOLATION);
    }

    private CreateTransfer createEarlyPayment(IsoData iso) {
        return createPayment(
                PAYER,
                iso.withCreationMillis(
                        cluster.getTimeMillis() + Duration.ofDays(2).toMillis()));
    }

    @Test
    void paysACorrectedMessageWithTheIdOfARejectedOne() {
        assertUnknownAlias(send(createAliasPayment(ISO)));

        assertThat(pay(createPayment(PAYER, ISO)).state()).isEqualTo(TransferState.COMPLETED);
        assertUnknownAlias(send(createAliasPayment(ISO)));
    }

    @Test
    void grantsNoClaimOfAnotherMessageToARejectedOne() {
        assertThat(reject(createPayment(PAYER, ISO))).isEqualTo(VIOLATION);
        TestWorker copy = start(createPayment(PAYER, ISO)).executeRequest(CreateTransfer.class);
        CreateTransfer other = createPayment(PAYER, ISO.withDetailsHash(9));

        assertThat(cluster.submitRequest(
                        sender,
                        new ClaimTransaction(
                                sender.participantId(),
                                PackedKey.of(ID),
                                PAYER,
                                ClaimTransaction.NOT_STARTED,
                                ClaimTransaction.NO_VERSION,
                                CreateTransfer.NO_DEADLINE,
                                other.toMessageKey(sender.participantId()).contentHash(),
                                0)))
                .isInstanceOf(Response.Claim.class);

        assertThat(copy.awaitResponse()).isEqualTo(VIOLATION);
        cluster.assertBalances(PAYEE, 0, 0);
    }

    @Test
    void answersARejectionWithTheCopyThatAnEarlierClaimStillCovers() {
        TestWorker copy = start(createPayment(PAYER, ISO)).executeRequest(ClaimTransaction.class);
        TestWorker rejection = start(createPayment(PAYER, ISO).withDeadline(1));
        rejection.executeRequest(CreateTransfer.class);

        assertThat(rejection.runUntilIdle()).isNull();
        Response.Transfer paid = copy.awaitTransfer();

        assertThat(paid.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(rejection.awaitResponse()).isEqualTo(paid);
    }

    @Test
    void answersWithATemporaryErrorIfTheRejectionIsNotStored() {
        TestWorker worker = start(createPayment(PAYER, ISO).withDeadline(1)).executeRequest(CreateTransfer.class);

        assertProblem(worker.refuseRequest(StoreMessageOutcome.class).awaitResponse(), ErrorCode.OVERLOADED);
    }

    @Test
    void answersAViolationWithTheOriginalOnlyForATrueCopy() {
        Response.Transfer paid = pay(createPayment(PAYER, ISO));

        assertThat(reject(createPayment(SECOND_PAYER, ISO))).isEqualTo(VIOLATION);
        assertThat(reject(createPayment(PAYER, ISO).withPayee(THIRD_PAYER))).isEqualTo(VIOLATION);
        assertThat(reject(createPayment(PAYER, ISO.withDetailsHash(9)))).isEqualTo(VIOLATION);
        assertThat(reject(createPayment(PAYER, ISO))).isEqualTo(paid);
        assertThat(send(createPayment(PAYER, ISO))).isEqualTo(paid);
    }

    @Test
    void comparesTheUetrAndTheDetailsButNoHeaderOrTimeout() {
        Response.Transfer paid = pay(createPayment(PAYER, ISO));

        assertProblem(send(createPayment(PAYER, ISO.withDetailsHash(9))), ErrorCode.IDEMPOTENCY_KEY_REUSED);
        assertProblem(send(createPayment(PAYER, createIso("M1", new UUID(3, 4)))), ErrorCode.IDEMPOTENCY_KEY_REUSED);
        assertThat(send(createPayment(PAYER, createIso("M2", ISO.uetr()))
                        .withDeadline(cluster.getTimeMillis() + 1_500)))
                .isEqualTo(paid);
    }

    @Test
    void keepsTheRejectionOfAReusedIdAfterTheFirstPaymentsKeyHasExpired() {
        pay(createPayment(PAYER, ISO));
        advanceLogs(Duration.ofHours(23));
        CreateTransfer second = createPayment(PAYER, ISO.withDetailsHash(9));
        assertProblem(send(second), ErrorCode.IDEMPOTENCY_KEY_REUSED);
        advanceLogs(Duration.ofHours(2));

        assertProblem(send(second), ErrorCode.IDEMPOTENCY_KEY_REUSED);
        assertThat(pay(createPayment(SECOND_PAYER, ISO)).state()).isEqualTo(TransferState.COMPLETED);
        cluster.assertBalances(PAYEE, 2 * AMOUNT, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsADeclinedDuplicateAfterItsPayersAliasHasChanged(boolean isIso) {
        pay(createPayment(PAYER, null));
        advanceLogs(Duration.ofHours(23));
        createAlias(SECOND_PAYER);
        CreateTransfer request = createAliasPayment(isIso ? ISO : null);
        Response.Transfer duplicate = pay(request);
        assertThat(duplicate.reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION);

        moveAlias(PAYER);
        assertThat(send(request)).isEqualTo(duplicate);
        moveAlias(THIRD_PAYER);
        assertThat(send(request)).isEqualTo(duplicate);
        advanceLogs(Duration.ofHours(2));
        assertThat(send(request))
                .as("after the first payment's claim has expired")
                .isEqualTo(duplicate);
        changeAlias(sender, new DeleteAlias(ALIAS));
        assertThat(send(request)).isEqualTo(duplicate);
        cluster.assertBalances(PAYEE, AMOUNT, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.LEVEL_5, FeatureLevel.LEVEL_6})
    void paysAnAliasOnlyAtTheCreditorAgent(int level) {
        createAccounts(TestCluster.createAtLevel(level));
        changeAlias(receiver, new CreateAlias(ALIAS, PAYEE, receiver.participantId()));
        TestWorker worker = start(createPayeeAliasPayment("A", receiver));

        assertThat(pay(createPayeeAliasPayment("B", sender)).reason()).isEqualTo(Reason.PAYEE_NOT_FOUND);
        assertThat(worker.awaitTransfer().attributes().iso())
                .as("what release 0.5.0 decodes")
                .isEqualTo(LEVEL_5_ISO);
        cluster.assertBalances(PAYEE, AMOUNT, 0);
    }

    @Test
    void sendsTheOutcomeThatOnlyARepetitionHasAskedFor() {
        cluster.changeSettings(new PutParticipant(
                "receiver", Patch.of(null), Patch.ofAbsent(), "secret", Patch.of("https://bank.example/credits")));
        TestWorker first = start(createPayment(PAYER, ISO));
        assertThat(first.runUntilIdle()).isNull();

        Response.Transfer pending = pay(new CreateTransfer(PAYER, ID, PAYEE, AMOUNT, TIMEOUT_MILLIS, null, false, false)
                .withOptions(null, createAttributes(ISO.withPayerNotice())));
        assertThat(pending.state()).isEqualTo(TransferState.APPROVING);

        assertThat(first.awaitTransfer().reason()).isEqualTo(Reason.EXPIRED);
        assertThat(cluster.getOwner(0).tasks)
                .filteredOn(task -> task.isNotice() && task.role() == ApprovalRole.PAYER)
                .hasSize(1);
    }

    @Test
    void takesNoJsonTransferForACopyOfAMessage() {
        Response.Transfer paid = pay(createPayment(PAYER, null));

        assertProblem(send(createPayment(PAYER, ISO)), ErrorCode.IDEMPOTENCY_KEY_REUSED);
        assertThat(reject(createPayment(PAYER, ISO.withDetailsHash(9)))).isEqualTo(VIOLATION);
        assertThat(send(createPayment(PAYER, null))).isEqualTo(paid);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1_000})
    void notifiesOnlyOfTheOriginalIfThePayersAliasIsCreatedAgain(long newBalance) {
        long newPayer = TestCluster.findAccountId(0, 300);
        cluster.createAccount(newPayer, "sender", newBalance);
        createAlias(PAYER);
        CreateTransfer message = createAliasPayment(ISO.withPayerNotice());
        Response.Transfer paid = pay(message);
        changeAlias(sender, new DeleteAlias(ALIAS));
        createAlias(newPayer);

        assertThat(send(message)).isEqualTo(paid);

        assertThat(listNoticeIds()).containsExactly(paid.id());
    }

    @Test
    void sendsNoNoticeOfAPaymentThatExpiresWithoutItsClaim() {
        start(createPayment(PAYER, ISO.withPayerNotice())).executeRequest(CreateTransfer.class);
        cluster.assertBalances(PAYER, 1_000 - AMOUNT, AMOUNT);

        advanceLogs(Duration.ofMinutes(1));

        cluster.assertBalances(PAYER, 1_000, 0);
        assertThat(listNoticeIds()).isEmpty();
    }

    @Test
    void notifiesOfAPaymentThatLacksFunds() {
        long emptyPayer = TestCluster.findAccountId(0, 300);
        cluster.createAccount(emptyPayer, "sender", 0);

        Response.Transfer declined = pay(createPayment(emptyPayer, ISO.withPayerNotice()));

        assertThat(declined.reason()).isEqualTo(Reason.INSUFFICIENT_FUNDS);
        assertThat(listNoticeIds()).containsExactly(declined.id());
    }

    private List<TransferId> listNoticeIds() {
        return cluster.getOwner(0).tasks.stream()
                .filter(ApprovalTask::isNotice)
                .map(ApprovalTask::id)
                .toList();
    }

    @Test
    void readsNoExpiredClaimForAPaymentFromAMovedAlias() {
        createAlias(PAYER);
        moveAlias(SECOND_PAYER);
        TestWorker worker = start(createAliasPayment(ISO));

        assertThat(worker.awaitTransfer().state()).isEqualTo(TransferState.COMPLETED);

        assertThat(worker.executedRequests)
                .filteredOn(GetClaim.class::isInstance)
                .isNotEmpty()
                .allMatch(read -> ((GetClaim) read).skipsExpired());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsAMissingDebitAfterThePayersAliasHasMoved(boolean losesClaim) {
        loseDebit(losesClaim);
        moveAlias(SECOND_PAYER);

        assertThat(reject(createAliasPayment(ISO)))
                .isInstanceOfSatisfying(
                        Response.Problem.class,
                        problem ->
                                assertThat(Problems.mayHaveMovedMoney(problem)).isTrue());
        Response.Transfer repaired = pay(createAliasPayment(ISO));

        assertThat(repaired.state()).isEqualTo(TransferState.COMPLETED);
        cluster.assertBalances(PAYER, 1_000 - AMOUNT, 0);
        cluster.assertBalances(PAYEE, AMOUNT, 0);
    }

    @Test
    @ExpectedToFail(value = "F846", withExceptions = MultipleFailuresError.class)
    void repairsAMissingDebitLongAfterThePayersAliasHasMoved() {
        loseDebit(false);
        moveAlias(SECOND_PAYER);
        advanceLogs(Duration.ofDays(2));

        Response.Transfer retry = pay(createAliasPayment(ISO));

        assertAll(() -> assertThat(retry.payer()).isEqualTo(PAYER));
    }

    private void loseDebit(boolean losesClaim) {
        createAlias(PAYER);
        List<Runnable> rollbacks =
                List.of(cluster.prepareRollback(0), losesClaim ? cluster.prepareRollback(2) : () -> {});
        pay(createAliasPayment(ISO));
        rollbacks.forEach(Runnable::run);
        cluster.reconcileShards(0, 1);
        cluster.reconcileShards(0, 2);
        if (losesClaim) {
            cluster.reconcileShards(2, 1);
        }
    }

    @Test
    void recognizesCopiesAcrossTheFinalization() {
        createAccounts(TestCluster.createAtLevel(FeatureLevel.LEVEL_5));
        Response.Transfer paid = pay(createPayment(PAYER, LEVEL_5_ISO));
        assertThat(reject(createPayment(SECOND_PAYER, LEVEL_5_ISO))).isEqualTo(VIOLATION);
        assertThat(reject(createPayment(PAYER, LEVEL_5_ISO))).isEqualTo(paid);

        cluster.activateLevel(FeatureLevel.LEVEL_6);

        assertThat(send(createPayment(PAYER, ISO))).isEqualTo(paid);
        assertThat(reject(createPayment(PAYER, ISO))).isEqualTo(paid);
        assertProblem(send(createPayment(PAYER, createIso("M1", new UUID(3, 4)))), ErrorCode.IDEMPOTENCY_KEY_REUSED);
        cluster.assertBalances(PAYEE, AMOUNT, 0);
    }

    @Test
    void paysNoRejectedMessageThroughAGatewayThatHasMissedTheFinalization() {
        assertThat(reject(createPayment(PAYER, ISO))).isEqualTo(VIOLATION);

        assertProblem(send(createPayment(PAYER, LEVEL_5_ISO)), ErrorCode.OUTCOME_UNKNOWN);

        assertThat(send(createPayment(PAYER, ISO))).isEqualTo(VIOLATION);
        cluster.assertBalances(PAYEE, 0, 0);
    }

    private static void assertUnknownAlias(Response response) {
        assertThat(((Response.Problem) response).code()).isEqualTo(ErrorCode.ALIAS_NOT_FOUND);
    }

    /** Rejects {@code message} as the gateway does. */
    private Response reject(CreateTransfer message) {
        List<Response> responses = new ArrayList<>();
        createOutcomes(message).rejectRequest(VIOLATION, responses::add);
        return responses.getFirst();
    }

    private TransferOutcomes createOutcomes(CreateTransfer message) {
        return new TransferOutcomes(
                (request, callback) -> callback.accept(cluster.submitRequest(sender, request)),
                sender.participantId(),
                message);
    }

    private static IsoData createIso(String messageId, UUID uetr) {
        return new IsoData(messageId, 8, null, uetr, null, null, null, false, new byte[0])
                .withDetailsHash(ISO.detailsHash());
    }

    private static TransferAttributes createAttributes(IsoData iso) {
        return TransferAttributes.NONE
                .withTransactionIdState(TransactionIdState.PRESENT)
                .withIso(iso);
    }

    private static CreateTransfer createPayment(long payer, IsoData iso) {
        return new CreateTransfer(payer, ID, PAYEE, AMOUNT, TIMEOUT_MILLIS, null, false, true)
                .withOptions(null, createAttributes(iso));
    }

    private static CreateTransfer createAliasPayment(IsoData iso) {
        return createPayment(0, iso)
                .withOptions(null, createAttributes(iso).withAliases(new PartyAliases(ALIAS, null)));
    }

    private static CreateTransfer createPayeeAliasPayment(String id, Principal agent) {
        return new CreateTransfer(PAYER, id, 0, AMOUNT, TIMEOUT_MILLIS, null, false, true)
                .withOptions(
                        null,
                        createAttributes(LEVEL_5_ISO.withCreditorAgent(agent.participantId()))
                                .withAliases(new PartyAliases(null, ALIAS)));
    }

    private void createAlias(long account) {
        changeAlias(sender, new CreateAlias(ALIAS, account, sender.participantId()));
    }

    private void moveAlias(long account) {
        changeAlias(sender, new UpdateAlias(ALIAS, account, sender.participantId()));
    }

    /** Repeats {@code write} until its barrier is complete. */
    private void changeAlias(Principal caller, Request write) {
        Response response = cluster.submitRequest(caller, write);
        for (int attemptCount = 0; response == null && attemptCount < 5; attemptCount++) {
            cluster.advanceTime(600);
            cluster.deliverAllMessages();
            response = cluster.submitRequest(caller, write);
        }
        assertThat(response).isInstanceOf(Response.Alias.class);
    }

    private void advanceLogs(Duration duration) {
        cluster.advanceTime(duration.toMillis());
        cluster.expireSagas();
    }

    private TestWorker start(CreateTransfer request) {
        return new TestWorker(cluster, sender, request);
    }

    private Response send(CreateTransfer request) {
        return start(request).awaitResponse();
    }

    private Response.Transfer pay(CreateTransfer request) {
        return start(request).awaitTransfer();
    }
}
