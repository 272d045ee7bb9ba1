package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.engine.table.OutcomeNotices;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.DeclineOfflinePayee;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.RecordNoticeDelivered;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PayeeApprovalTest {
    private static final String URL = "https://bank.example/approvals";

    private final TestCluster cluster = new TestCluster();
    private final TestReplica owner = cluster.getOwner(0);
    private final Principal sender = cluster.createParticipant("sender", null);
    private final Principal receiver = cluster.createParticipant("receiver", null);

    @BeforeEach
    void createAccounts() {
        setUrls("receiver", null, URL);
        cluster.createAccount(PAYER, "sender", 1_000_000);
        cluster.createAccount(PAYEE, "receiver", 0);
        cluster.createAccount(SAME_SHARD_PAYEE, "receiver", 0);
    }

    @AfterEach
    void auditTotals() {
        assertThat(cluster.auditTotals()).isEqualTo(1_000_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void creditsOnlyAfterApprovalAndKeepsTheNoticeUntilItIsDelivered(boolean sameShard) {
        long payee = sameShard ? SAME_SHARD_PAYEE : PAYEE;
        Response.Transfer waiting = cluster.runSaga(createRequest("key", payee, 100, false));
        assertThat(waiting.state()).isEqualTo(TransferState.APPROVING);
        assertThat(waiting.capturedAmount()).isZero();
        cluster.assertBalances(payee, 0, 0);
        cluster.advanceTime(400);

        Response.Transfer completed = cluster.runSaga(createVerdict(waiting.id(), true, 1));

        assertThat(owner.tasks.getLast().description().verdictMillis()).isBetween(400, 420);
        assertThat(completed.steps())
                .map(Step::name)
                .containsExactly(
                        Step.Name.HOLD, Step.Name.CHECK, Step.Name.PAYEE_APPROVE, Step.Name.CREDIT, Step.Name.SETTLE);
        assertThat(completed.reasonCode()).isNull();
        cluster.assertBalances(payee, 100, 0);
        assertThat(describeTasks()).containsExactly("PAYEE REQUEST", "PAYEE CREDIT_NOTICE");
        cluster.changeOwners();
        recordDelivery(waiting.id(), ApprovalRole.PAYEE, 1);
        recordDelivery(waiting.id(), ApprovalRole.PAYER, 2);
        assertThat(owner.machine.listEndpointCalls()).containsExactly(owner.tasks.getLast());
        recordDelivery(waiting.id(), ApprovalRole.PAYEE, 2);
        assertThat(owner.machine.listEndpointCalls()).isEmpty();
    }

    @Test
    void compensatesADeclineWithItsReasonCodeAndNotifiesBothBanks() {
        setUrls("sender", URL, null);
        TransferId id = startTransfer("key");
        cluster.runSaga(new SubmitVerdict(id, true, 1));

        var declined = (Response.Transfer) cluster.submitRequest(receiver, createVerdict(id, false, 1));

        assertThat(declined.reason()).isEqualTo(Reason.PAYEE_DECLINED);
        assertThat(declined.reasonCode()).isEqualTo("AC04");
        cluster.assertBalances(PAYER, 1_000_000, 0);
        assertThat(describeTasks())
                .containsExactly("PAYER REQUEST", "PAYEE REQUEST", "PAYEE CANCEL_NOTICE", "PAYER CANCEL_NOTICE");
        assertThat(owner.tasks.getLast().description().details().attributes().getReasonCode())
                .isEqualTo("AC04");
    }

    @Test
    void bindsAVerdictToItsRoleParticipantAndEpoch() {
        setUrls("sender", URL, null);
        TransferId id = startTransfer("key");
        assertProblem(cluster.submitRequest(receiver, createVerdict(id, true, 1)), ErrorCode.TRANSFER_NOT_FOUND);
        assertThat(cluster.runSaga(createVerdict(id, true, 1)).steps()).hasSize(2);
        cluster.runSaga(new SubmitVerdict(id, true, 1));
        assertThat(owner.machine.isPending(owner.tasks.getFirst())).isFalse();

        assertThat(cluster.awaitResponse(sender, new SubmitVerdict(id, true, 1)))
                .isInstanceOf(Response.Transfer.class);
        assertProblem(cluster.submitRequest(sender, createVerdict(id, true, 1)), ErrorCode.FORBIDDEN);
        assertProblem(cluster.submitRequest(receiver, new SubmitVerdict(id, true, 1)), ErrorCode.FORBIDDEN);
        cluster.changeOwners();
        assertProblem(cluster.submitRequest(receiver, createVerdict(id, true, 1)), ErrorCode.STALE_EPOCH);

        assertThat(owner.machine.listEndpointCalls()).containsExactly(owner.tasks.getLast());
        assertThat(cluster.runSaga(createVerdict(id, false, 2)).reason()).isEqualTo(Reason.PAYEE_DECLINED);
    }

    @Test
    void expiresWithoutAVerdictAndStaysVisibleToThePayee() {
        TransferId id = startTransfer("key");
        cluster.advanceTime(TIMEOUT_MILLIS);
        cluster.expireSagas();

        var expired = (Response.Transfer) cluster.submitRequest(receiver, createVerdict(id, true, 1));

        assertThat(expired.reason()).isEqualTo(Reason.EXPIRED);
        assertThat(expired.isVisibleTo(receiver)).isTrue();
        assertThat(describeTasks()).containsExactly("PAYEE REQUEST", "PAYEE CANCEL_NOTICE");
        cluster.assertBalances(PAYER, 1_000_000, 0);
    }

    @Test
    void asksNobodyIfTheDeadlinePassesDuringTheFirstCreditRequest() {
        TransferId id = startTransferWithReplyInChannel();
        cluster.auditTotals();
        cluster.advanceTime(TIMEOUT_MILLIS);
        cluster.deliverAllMessages();

        assertThat(cluster.getTransfer(id).reason()).isEqualTo(Reason.EXPIRED);
        assertThat(owner.tasks).isEmpty();
        assertProblem(cluster.submitRequest(receiver, new GetTransfer(id, true)), ErrorCode.TRANSFER_NOT_FOUND);
    }

    @Test
    void appliesAFreezeThatArrivesDuringTheFirstCreditRequest() {
        TransferId id = startTransferWithReplyInChannel();
        cluster.submitRequest(new UpdateAccount(PAYER, AccountStatus.FROZEN, null));
        cluster.deliverAllMessages();

        assertThat(cluster.getTransfer(id).reason()).isEqualTo(Reason.PAYER_FROZEN);
        assertThat(owner.tasks).isEmpty();
    }

    @Test
    void asksThePayeeIfAFreezeIsLiftedDuringTheFirstCreditRequest() {
        TransferId id = startTransferWithReplyInChannel();
        cluster.submitRequest(new UpdateAccount(PAYER, AccountStatus.FROZEN, null));
        assertThat(cluster.getTransfer(id).state()).isEqualTo(TransferState.CREDITING);
        cluster.submitRequest(new UpdateAccount(PAYER, AccountStatus.OPEN, null));
        cluster.deliverAllMessages();

        assertThat(cluster.getTransfer(id).state()).isEqualTo(TransferState.APPROVING);
        assertThat(cluster.runSaga(createVerdict(id, true, 1)).state()).isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void asksForTheOperatorsRefundFromAFrozenAccountAndFreesADeclinedAmount() {
        Response.Transfer original = cluster.runSaga(createVerdict(startTransfer("key"), true, 1));
        setUrls("sender", null, URL);
        cluster.submitRequest(new UpdateAccount(PAYEE, AccountStatus.FROZEN, null));

        TransferId first =
                cluster.runSaga(cluster.createRefund("first", original, 100)).id();
        assertThat(cluster.runSaga(createVerdict(first, false, 1)).reason()).isEqualTo(Reason.PAYEE_DECLINED);
        TransferId second =
                cluster.runSaga(cluster.createRefund("second", original, 100)).id();
        assertThat(cluster.runSaga(createVerdict(second, true, 1)).state()).isEqualTo(TransferState.COMPLETED);
        cluster.assertBalances(PAYER, 1_000_000, 0);
    }

    @Test
    void asksNobodyForAnAcceptedHoldOrAfterTheUrlIsRemoved() {
        TransferId hold =
                cluster.runSaga(createRequest("hold", PAYEE, 100, true)).id();
        cluster.runSaga(new AcceptHold(hold, 0));
        setUrls("receiver", null, null);
        startTransferWithReplyInChannel();

        cluster.assertBalances(PAYEE, 200, 0);
        assertThat(owner.tasks).isEmpty();
    }

    @Test
    void declinesOnlyTransfersToABankWhoseNoticesExceedTheByteLimit() {
        cluster.runSaga(createVerdict(
                cluster.runSaga(createRequest("funding", SAME_SHARD_PAYEE, 5, false))
                        .id(),
                true,
                1));
        exceedNoticeByteLimit();

        Response.Transfer refused = cluster.getTransfer(startTransfer("refused"));
        assertThat(refused.reason()).isEqualTo(Reason.PAYEE_DECLINED);
        assertThat(refused.reasonCode()).isEqualTo("AB08");
        assertThat(cluster.runSaga(new CreateTransfer(
                                SAME_SHARD_PAYEE, "outgoing", PAYER, 1, TIMEOUT_MILLIS, null, false, true))
                        .state())
                .isEqualTo(TransferState.COMPLETED);

        List<EndpointCall> notices = owner.machine.listEndpointCalls();
        cluster.applyEntry(
                0,
                replica -> notices.subList(0, notices.size() - 1)
                        .forEach(notice -> replica.machine.applyWrite(
                                Principal.OPERATOR,
                                new RecordNoticeDelivered(
                                        0, ((ApprovalTask) notice).id().sequence(), ApprovalRole.PAYEE, 1),
                                false)));
        assertThat(owner.machine.listEndpointCalls()).containsExactly(notices.getLast());
        assertThat(cluster.getTransfer(startTransfer("asked")).state()).isEqualTo(TransferState.APPROVING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelsAtAnOfflineBankOnlyIfAnEarlierOwnerMayHaveAskedIt(boolean ownerChanges) {
        setUrls("sender", URL, null);
        TransferId id = startTransfer("key");
        cluster.runSaga(new SubmitVerdict(id, true, 1));
        if (ownerChanges) {
            cluster.changeOwners();
        }

        cluster.runSaga(new DeclineOfflinePayee(id, cluster.getEpoch()));

        assertThat(cluster.getTransfer(id))
                .returns(Reason.PAYEE_DECLINED, Response.Transfer::reason)
                .returns("AB08", Response.Transfer::reasonCode);
        assertThat(cluster.getOwner(0).machine.listEndpointCalls())
                .map(call -> ((ApprovalTask) call).role() + " " + ((ApprovalTask) call).type())
                .isEqualTo(
                        ownerChanges
                                ? List.of("PAYER CANCEL_NOTICE", "PAYEE CANCEL_NOTICE")
                                : List.of("PAYER CANCEL_NOTICE"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheNoticeOfAVerdictThatPrecedesTheOfflineDecline(boolean approved) {
        TransferId id = startTransfer("key");
        cluster.submitRequest(createVerdict(id, approved, 1));

        cluster.submitRequest(new DeclineOfflinePayee(id, 1));
        cluster.deliverAllMessages();

        assertThat(owner.machine.listEndpointCalls())
                .map(call -> ((ApprovalTask) call).type())
                .containsExactly(approved ? ApprovalTask.Type.CREDIT_NOTICE : ApprovalTask.Type.CANCEL_NOTICE);
    }

    /** The amounts are percentages of the endpoint's limit. */
    @ParameterizedTest
    @CsvSource({
        "100,0,0,APPROVING",
        "100,0,35,APPROVING",
        "100,0,55,COMPENSATED",
        "400,0,35,APPROVING",
        "400,0,55,COMPENSATED",
        "55,7,15,COMPENSATED"
    })
    void asksForTheCreditsOfOtherBanksWhileOneBanksNoticesExceedTheLimit(
            int bulkPercent, int furtherBulkSenderCount, int otherPercent, TransferState expectedState) {
        Principal other = cluster.createParticipant("other", null);
        long otherPayer = TestCluster.findAccountId(0, 500);
        cluster.createAccount(otherPayer, "other", 0);
        cluster.runSaga(createRequest("funding", otherPayer, 10_000, false));
        startApprovals(other, otherPayer, otherPercent);
        for (int index = 1; index <= furtherBulkSenderCount; index++) {
            Principal bulkSender = cluster.createParticipant("bulk-" + index, null);
            long bulkPayer = TestCluster.findAccountId(0, 1_000L * index);
            cluster.createAccount(bulkPayer, "bulk-" + index, 0);
            cluster.runSaga(createRequest("funding-" + index, bulkPayer, 2_000, false));
            startApprovals(bulkSender, bulkPayer, bulkPercent);
        }
        startApprovals(sender, PAYER, bulkPercent);
        cluster.advanceTime(TIMEOUT_MILLIS);
        cluster.expireSagas();

        var transfer = (Response.Transfer) cluster.submitRequest(
                other, new CreateTransfer(otherPayer, "key", SAME_SHARD_PAYEE, 1, TIMEOUT_MILLIS, null, false, true));

        assertThat(transfer.state()).isEqualTo(expectedState);
        assertThat(cluster.getTransfer(startTransfer("refused")).reasonCode()).isEqualTo("AB08");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void asksInTheFirstCommitWithAHintAndIgnoresTheHintOnARetry(boolean attested) {
        Response.Attestation hint = findPayee(attested);
        var waiting = (Response.Transfer)
                cluster.submitRequest(createRequest("key", PAYEE, 100, false).withAttestation(hint));

        assertThat(owner.outbox).isEmpty();
        assertThat(describeTasks()).containsExactly("PAYEE REQUEST");
        assertThat(startTransfer("key")).isEqualTo(waiting.id());
        cluster.submitRequest(new UpdateAccount(PAYEE, AccountStatus.CLOSED, null));
        assertThat(cluster.runSaga(createVerdict(waiting.id(), true, 1)).reason())
                .isEqualTo(Reason.PAYEE_CLOSED);
        assertThat(describeTasks()).endsWith("PAYEE CANCEL_NOTICE");
        for (long account : new long[] {PAYEE, 900}) {
            assertThat(cluster.submitRequest(sender, new FindPayee(account))).isEqualTo(Response.Attestation.NONE);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hidesAHintedTransferUntilThePayeeIsAsked(boolean attested) {
        setUrls("sender", URL, null);
        Response.Attestation hint = findPayee(attested);
        TransferId id = cluster.runSaga(createRequest("key", PAYEE, 100, false).withAttestation(hint))
                .id();

        assertProblem(cluster.submitRequest(receiver, createVerdict(id, true, 1)), ErrorCode.TRANSFER_NOT_FOUND);
        assertThat(cluster.runSaga(new SubmitVerdict(id, false, 1)).isVisibleTo(receiver))
                .isFalse();
        assertThat(describeTasks()).containsExactly("PAYER REQUEST", "PAYER CANCEL_NOTICE");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void showsTheTransferOfAVisibleCreditIfTheUrlWasRemovedAfterTheHint(boolean attested) {
        Response.Attestation hint = findPayee(attested);
        setUrls("receiver", null, null);
        var transfer = (Response.Transfer)
                cluster.submitRequest(createRequest("key", PAYEE, 100, false).withAttestation(hint));
        cluster.deliverMessage(0);

        cluster.assertBalances(PAYEE, 100, 0);
        assertThat(cluster.awaitResponse(receiver, new GetTransfer(transfer.id(), true)))
                .isInstanceOf(Response.Transfer.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsASurvivingCreditAfterThePayersShardLostTheApproval(boolean requestSurvives) {
        TransferId id = startTransferWithReplyInChannel();
        if (requestSurvives) {
            cluster.deliverAllMessages();
        }
        Runnable rollback = cluster.prepareRollback(0);
        cluster.deliverAllMessages();
        cluster.runSaga(createVerdict(id, true, 1));

        rollback.run();
        cluster.reconcileShards();
        cluster.deliverAllMessages();

        assertThat(cluster.getTransfer(id).state()).isEqualTo(TransferState.COMPLETED);
        assertThat(cluster.getOwner(0).machine.listEndpointCalls())
                .map(ApprovalTask.class::cast)
                .map(task -> task.id() + " " + task.type())
                .containsExactly(id + " CREDIT_NOTICE");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namesAHintedPayeesParticipantOnlyOnceItIsAsked(boolean attested) {
        setUrls("sender", URL, null);
        Response.Attestation hint = findPayee(attested);
        Response.Transfer unfunded = cluster.runSaga(
                createRequest("unfunded", PAYEE, 9_000_000, false).withAttestation(hint));
        Response.Transfer declined =
                cluster.runSaga(createRequest("declined", PAYEE, 1, false).withAttestation(hint));
        Response.Transfer approving =
                cluster.runSaga(createRequest("approved", PAYEE, 1, false).withAttestation(hint));

        assertThat(List.of(unfunded, approving, cluster.runSaga(new SubmitVerdict(declined.id(), false, 1))))
                .extracting(Response.Transfer::payeeParticipantId)
                .containsOnly(Response.Transfer.UNKNOWN_PARTICIPANT);
        assertThat(cluster.runSaga(new SubmitVerdict(approving.id(), true, 1)).payeeParticipantId())
                .isEqualTo(receiver.participantId());
    }

    /** Returns the payee's attestation, or the hint that the log of a release before 0.5.0 has instead. */
    private Response.Attestation findPayee(boolean attested) {
        var attestation = (Response.Attestation) cluster.submitRequest(sender, new FindPayee(PAYEE));
        return attested
                ? attestation
                : Response.Attestation.ofHint(attestation.participantId(), attestation.currencyNumber());
    }

    private void exceedNoticeByteLimit() {
        startApprovals(sender, PAYER, 100);
        cluster.advanceTime(TIMEOUT_MILLIS);
        cluster.expireSagas();
    }

    /** Starts transfers whose notices will take at least {@code limitPercent} of the limit of bytes. */
    private void startApprovals(Principal principal, long payer, int limitPercent) {
        var attributes = TransferAttributes.of(Metadata.of(Map.of("text", "x".repeat(2_000))), false);
        cluster.applyEntry(0, replica -> {
            for (int index = 0;
                    index < OutcomeNotices.MAX_DETAIL_BYTES_PER_ENDPOINT / 2_500 * limitPercent / 100;
                    index++) {
                replica.machine.applyWrite(
                        principal,
                        new CreateTransfer(payer, "key" + index, SAME_SHARD_PAYEE, 1, TIMEOUT_MILLIS, null, false, true)
                                .withOptions(null, attributes),
                        false);
            }
        });
    }

    private void setUrls(String participant, String approvalUrl, String creditApprovalUrl) {
        cluster.changeSettings(new PutParticipant(
                participant, Patch.of(approvalUrl), Patch.ofAbsent(), "secret", Patch.of(creditApprovalUrl)));
    }

    private TransferId startTransfer(String key) {
        return cluster.runSaga(createRequest(key, PAYEE, 100, false)).id();
    }

    private TransferId startTransferWithReplyInChannel() {
        var transfer = (Response.Transfer) cluster.submitRequest(createRequest("key", PAYEE, 100, false));
        cluster.deliverMessage(0);
        return transfer.id();
    }

    private static SubmitVerdict createVerdict(TransferId id, boolean approved, long epoch) {
        return new SubmitVerdict(id, ApprovalRole.PAYEE, approved, epoch, "AC04");
    }

    private void recordDelivery(TransferId id, ApprovalRole role, long epoch) {
        cluster.applyEntry(
                0,
                replica -> replica.machine.applyWrite(
                        Principal.OPERATOR, new RecordNoticeDelivered(0, id.sequence(), role, epoch), false));
    }

    private List<String> describeTasks() {
        return owner.tasks.stream().map(task -> task.role() + " " + task.type()).toList();
    }
}
