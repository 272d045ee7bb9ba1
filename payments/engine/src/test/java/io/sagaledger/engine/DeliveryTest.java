package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.settings.PutAvailability;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.Principal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeliveryTest {
    private static final String URL = "https://bank.example/approvals";
    private static final PutParticipant NO_CHANGE = new PutParticipant("receiver", Patch.ofAbsent(), "secret");
    private static final PutParticipant SET_CREDIT_URL =
            new PutParticipant("receiver", Patch.ofAbsent(), Patch.ofAbsent(), "secret", Patch.of(URL));
    private static final Delivery.Change PULL_CREDITS = new Delivery.Change(true, null, true, null);
    private static final Delivery.Change PUSH = new Delivery.Change(false, null, null, null);

    private final TestCluster cluster = new TestCluster();
    private final Principal sender = cluster.createParticipant("sender", null);
    private final Principal receiver = cluster.createParticipant("receiver", null);

    @BeforeEach
    void createAccounts() {
        cluster.createAccount(PAYER, "sender", 1_000);
        cluster.createAccount(PAYEE, "receiver", 0);
        cluster.createAccount(SAME_SHARD_PAYEE, "receiver", 0);
    }

    @Test
    void asksAPullingBankOnlyInItsRolesWhateverItsUrls() {
        cluster.changeSettings(SET_CREDIT_URL.withDelivery(new Delivery.Change(true, null, false, null)));
        assertThat(sendPayment("first").state()).isEqualTo(TransferState.COMPLETED);

        cluster.changeSettings(NO_CHANGE.withDelivery(PULL_CREDITS));
        assertThat(sendPayment("second").state()).isEqualTo(TransferState.APPROVING);
    }

    @Test
    void sendsTheNoticeOfARequestThatPrecededTheChangeToPull() {
        cluster.changeSettings(SET_CREDIT_URL);
        Response.Transfer waiting = sendPayment("key");

        Settings.Participant pulling = cluster.changeSettings(
                        NO_CHANGE.withDelivery(new Delivery.Change(true, null, null, null)))
                .getParticipant("receiver");
        approveCredit(waiting);

        assertThat(pulling.delivery()).isEqualTo(new Delivery(true, false, true, 8, true));
        assertThat(pulling.findEndpointUrl(ApprovalRole.PAYEE)).isNull();
        assertThat(cluster.getOwner(0).tasks.getLast().isNotice()).isTrue();
    }

    @Test
    void refusesAChangeToPushThatWouldSilentlyEndAnApproval() {
        cluster.changeSettings(NO_CHANGE.withDelivery(PULL_CREDITS));

        assertThat(cluster.submitRequest(NO_CHANGE.withDelivery(PUSH)))
                .isEqualTo(new Response.Problem(
                        ErrorCode.CONFLICT,
                        "with delivery=push, approves_credits=true needs credit_approval_url to be set"));
        assertThat(cluster.changeSettings(SET_CREDIT_URL.withDelivery(PUSH))
                        .getParticipant("receiver")
                        .findEndpointUrl(ApprovalRole.PAYEE))
                .isEqualTo(URL);
    }

    @Test
    void refusesARoleThatContradictsTheUrlsOfAPushingBank() {
        assertProblem(
                cluster.submitRequest(NO_CHANGE.withDelivery(new Delivery.Change(null, true, null, null))),
                ErrorCode.CONFLICT);
        assertProblem(
                cluster.submitRequest(SET_CREDIT_URL.withDelivery(new Delivery.Change(null, null, false, null))),
                ErrorCode.CONFLICT);
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void declinesNewPaymentsToASignedOffBankWithoutAskingIt(boolean approvesCredits, boolean sameShard) {
        cluster.changeSettings(NO_CHANGE.withDelivery(new Delivery.Change(true, null, approvesCredits, null)));
        cluster.changeSettings(new PutAvailability("receiver", false));

        Response.Transfer declined =
                cluster.runSaga(createRequest("key", sameShard ? SAME_SHARD_PAYEE : PAYEE, 100, false));

        assertThat(declined.reason()).isEqualTo(Reason.PAYEE_DECLINED);
        assertThat(declined.reasonCode()).isEqualTo("AB08");
        assertThat(cluster.getOwner(0).tasks).isEmpty();
        cluster.assertBalances(PAYER, 1_000, 0);

        cluster.changeSettings(new PutAvailability("receiver", true));
        assertThat(sendPayment("next").state())
                .isEqualTo(approvesCredits ? TransferState.APPROVING : TransferState.COMPLETED);
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void continuesAPaymentBetweenTheAccountsOfASignedOffBank(boolean approvesCredits, boolean sameShard) {
        long ownPayer = TestCluster.findAccountId(0, 500);
        cluster.createAccount(ownPayer, "receiver", 100);
        cluster.changeSettings(NO_CHANGE.withDelivery(new Delivery.Change(true, null, approvesCredits, null)));
        cluster.changeSettings(new PutAvailability("receiver", false));

        Response.Transfer transfer = cluster.runSaga(new CreateTransfer(
                ownPayer,
                "key",
                sameShard ? SAME_SHARD_PAYEE : PAYEE,
                100,
                TestCluster.TIMEOUT_MILLIS,
                null,
                false,
                true));

        assertThat(transfer.state()).isEqualTo(approvesCredits ? TransferState.APPROVING : TransferState.COMPLETED);
    }

    @Test
    void completesAPaymentThatWaitedAtTheSignOff() {
        cluster.changeSettings(NO_CHANGE.withDelivery(PULL_CREDITS));
        Response.Transfer waiting = sendPayment("key");

        cluster.changeSettings(new PutAvailability("receiver", false));
        cluster.changeOwners();

        assertThat(approveCredit(waiting).state()).isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void letsEachBankSignOnlyItselfOffWithItsOwnKeys() {
        assertProblem(signOff(sender, "receiver"), ErrorCode.FORBIDDEN);
        assertProblem(signOff(sender, "unknown"), ErrorCode.FORBIDDEN);
        assertProblem(signOff(Principal.OPERATOR, "unknown"), ErrorCode.PARTICIPANT_NOT_FOUND);
        assertThat(sendPayment("first").state()).isEqualTo(TransferState.COMPLETED);

        assertThat(signOff(sender, "sender")).isInstanceOf(Response.SettingsExcerpt.class);
        assertThat(signOff(receiver, "receiver")).isInstanceOf(Response.SettingsExcerpt.class);
        assertThat(sendPayment("second").reasonCode()).isEqualTo("AB08");
        assertProblem(signOff(sender, "receiver"), ErrorCode.FORBIDDEN);
    }

    private Response signOff(Principal principal, String name) {
        return cluster.awaitResponse(
                principal,
                new FencedWrite(
                        new PutAvailability(name, false), cluster.getTimeMillis() + FencedWrite.TIMEOUT_MILLIS, "key"));
    }

    private Response.Transfer sendPayment(String key) {
        return cluster.runSaga(createRequest(key, PAYEE, 100, false));
    }

    private Response.Transfer approveCredit(Response.Transfer transfer) {
        return cluster.runSaga(new SubmitVerdict(transfer.id(), ApprovalRole.PAYEE, true, cluster.getEpoch(), null));
    }
}
