package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ParticipantControls;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Closures and settings that race irrevocable credits. A response of null means that the replica submits the write again. */
class CreditBarrierTest {
    private static final int PAYER_SHARD = 0;
    private static final int PAYEE_SHARD = 1;
    private static final int THIRD_SHARD = 2;
    private static final int CONTROL_SHARD = 3;
    private static final long BARRIER_INTERVAL_MILLIS = 500;

    private final TestCluster cluster = new TestCluster();

    @BeforeEach
    void createAccounts() {
        cluster.createParticipant("sender", null);
        cluster.createParticipant("receiver", null);
        cluster.createAccount(PAYER, "sender", 1_000);
        cluster.createAccount(PAYEE, "receiver", 0);
        cluster.createAccount(SAME_SHARD_PAYEE, "receiver", 0);
    }

    @Test
    void closesOnlyAfterTheCreditsOfEveryShard() {
        Response.Attestation attestation = attestPayee(PAYEE);
        FencedWrite closure = createUpdate(PAYEE, AccountStatus.CLOSED, null);
        Response.Account before = cluster.getAccount(PAYEE);

        assertThat(cluster.submitRequest(closure)).isNull();
        assertThat(cluster.getAccount(PAYEE)).isEqualTo(before);
        assertThat(submitTransfer("late", PAYEE, attestation).state()).isEqualTo(TransferState.COMPLETED);
        exchangeMessages(PAYEE_SHARD, THIRD_SHARD);
        assertThat(cluster.submitRequest(closure)).isNull();
        exchangeMessages(PAYEE_SHARD, PAYER_SHARD);

        assertThat((Response.Account) cluster.submitRequest(closure))
                .extracting(Response.Account::status, Response.Account::balance)
                .containsExactly(AccountStatus.CLOSED, 100L);
    }

    @Test
    void attestsNoFencedOrClosedAccount() {
        FencedWrite closure = createUpdate(PAYEE, AccountStatus.CLOSED, null);
        cluster.submitRequest(closure);
        cluster.deliverAllMessages();
        assertThat(attestPayee(PAYEE)).isEqualTo(Response.Attestation.NONE);

        cluster.submitRequest(closure);
        assertThat(attestPayee(PAYEE)).isEqualTo(Response.Attestation.NONE);

        cluster.submitRequest(createUpdate(PAYEE, AccountStatus.OPEN, null));
        assertThat(submitTransfer("key", PAYEE, attestPayee(PAYEE)).state()).isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void refusesAnOlderAttestationAtAnyAge() {
        Response.Attestation attestation = attestPayee(PAYEE);
        closeAccount(PAYEE);
        cluster.advanceTime(86_400_000);

        assertThat(cluster.runSaga(createRequest("key", PAYEE, 100, false).withAttestation(attestation))
                        .reason())
                .isEqualTo(Reason.PAYEE_CLOSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void confirmsNoHoldForAClosedPayee(boolean sameShard) {
        long payee = sameShard ? SAME_SHARD_PAYEE : PAYEE;
        Response.Attestation attestation = attestPayee(payee);
        closeAccount(payee);

        assertThat(cluster.runSaga(createRequest("key", payee, 100, true).withAttestation(attestation))
                        .reason())
                .isEqualTo(Reason.PAYEE_CLOSED);
    }

    @Test
    void releasesAHoldWhosePayeeClosedWhileItWaited() {
        Response.Transfer hold =
                cluster.runSaga(createRequest("key", PAYEE, 100, true).withAttestation(attestPayee(PAYEE)));
        closeAccount(PAYEE);

        assertThat(cluster.runSaga(new AcceptHold(hold.id(), 0)).reason()).isEqualTo(Reason.PAYEE_CLOSED);
        cluster.assertBalances(PAYER, 1_000, 0);
    }

    @Test
    void keepsTheAttestationsOfOtherBuckets() {
        long otherPayee = createAccounts(1).getFirst();
        Response.Attestation attestation = attestPayee(otherPayee);
        Response.Transfer hold =
                cluster.runSaga(createRequest("hold", otherPayee, 100, true).withAttestation(attestation));
        closeAccount(PAYEE);

        assertThat(submitTransfer("key", otherPayee, attestation).state()).isEqualTo(TransferState.COMPLETED);
        assertThat(((Response.Transfer) cluster.submitRequest(new AcceptHold(hold.id(), 0))).state())
                .isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void needsAnotherBarrierAfterAReopening() {
        closeAccount(PAYEE);
        cluster.submitRequest(createUpdate(PAYEE, AccountStatus.OPEN, null));
        submitTransfer("key", PAYEE, attestPayee(PAYEE));

        assertThat(closeAccount(PAYEE).balance()).isEqualTo(100);
    }

    @Test
    void needsAnotherBarrierAfterItsFenceHasExpired() {
        FencedWrite closure = createUpdate(PAYEE, AccountStatus.CLOSED, "key");
        cluster.submitRequest(closure);
        cluster.advanceTime(FencedWrite.TIMEOUT_MILLIS);

        assertProblem(cluster.submitRequest(closure), ErrorCode.NO_QUORUM);
        cluster.deliverAllMessages();
        assertThat(cluster.getAccount(PAYEE).status()).isEqualTo(AccountStatus.OPEN);
        assertThat(submitTransfer("key", PAYEE, attestPayee(PAYEE)).state()).isEqualTo(TransferState.COMPLETED);

        FencedWrite retry = createUpdate(PAYEE, AccountStatus.CLOSED, "key");
        assertThat(cluster.submitRequest(retry)).isNull();
        cluster.deliverAllMessages();
        assertThat(((Response.Account) cluster.submitRequest(retry)).balance()).isEqualTo(100);
    }

    @Test
    void appliesConcurrentAttemptsWithOneKeyOnce() {
        FencedWrite first = createUpdate(PAYEE, AccountStatus.CLOSED, "key");
        FencedWrite second = createUpdate(PAYEE, AccountStatus.CLOSED, "key");
        cluster.submitRequest(first);
        cluster.submitRequest(second);
        cluster.deliverAllMessages();
        cluster.submitRequest(second);
        Response reopened = cluster.submitRequest(createUpdate(PAYEE, AccountStatus.OPEN, null));

        assertThat(cluster.submitRequest(first)).isEqualTo(reopened);
    }

    @Test
    void refusesAClosureThatALaterUpdateHasOvertaken() {
        FencedWrite closure = createUpdate(PAYEE, AccountStatus.CLOSED, null);
        cluster.submitRequest(closure);
        cluster.advanceTime(300);
        cluster.submitRequest(createUpdate(PAYEE, AccountStatus.FROZEN, null));
        cluster.deliverAllMessages();

        assertProblem(cluster.submitRequest(closure), ErrorCode.NO_QUORUM);
        assertThat(cluster.getAccount(PAYEE).status()).isEqualTo(AccountStatus.FROZEN);
    }

    @Test
    void sharesABarrierAmongTheClosuresOfAnInterval() {
        List<FencedWrite> closures = createAccounts(100).stream()
                .map(account -> createUpdate(account, AccountStatus.CLOSED, null))
                .toList();
        closures.forEach(cluster::submitRequest);
        assertThat(cluster.getOwner(PAYEE_SHARD).outbox).hasSize(2);
        cluster.deliverAllMessages();
        assertThat(cluster.submitRequest(closures.getLast())).isNull();

        cluster.advanceTime(BARRIER_INTERVAL_MILLIS);
        closures.forEach(cluster::submitRequest);
        assertThat(cluster.getOwner(PAYEE_SHARD).outbox).hasSize(2);
        cluster.deliverAllMessages();

        assertThat(closures.stream().map(cluster::submitRequest)).hasOnlyElementsOfType(Response.Account.class);
    }

    @Test
    void sendsNoBarrierForAFreezeOrAClosedAccount() {
        closeAccount(PAYEE);

        assertThat(cluster.submitRequest(createUpdate(PAYEE, AccountStatus.CLOSED, null)))
                .isInstanceOf(Response.Account.class);
        assertThat(cluster.submitRequest(createUpdate(PAYER, AccountStatus.FROZEN, null)))
                .isInstanceOf(Response.Account.class);
        assertThat(cluster.getOwner(PAYER_SHARD).outbox).isEmpty();
        assertThat(cluster.getOwner(PAYEE_SHARD).outbox).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void confirmsARestrictionOnlyAfterTheCreditsInTransit(boolean suspends) {
        Response.Attestation attestation = attestPayee(PAYEE);
        submitTransfer("early", PAYEE, attestation);

        CompletableFuture<Response> response = cluster.startRequest(Principal.OPERATOR, createRestriction(suspends));
        deliverMessagesExceptCredits();
        assertThat(response).isNotDone();
        cluster.deliverAllMessages();

        assertThat(response).isDone();
        assertThat(cluster.runSaga(createRequest("late", PAYEE, 100, false).withAttestation(attestation))
                        .state())
                .isEqualTo(suspends ? TransferState.COMPENSATED : TransferState.APPROVING);
        cluster.assertBalances(PAYEE, 100, 0);
    }

    @Test
    void confirmsARestrictionThatFollowsAnIncompleteBarrier() {
        cluster.submitRequest(createUpdate(PAYER, AccountStatus.CLOSED, null));
        submitTransfer("key", PAYEE, attestPayee(PAYEE));
        CompletableFuture<Response> response = cluster.startRequest(Principal.OPERATOR, createRestriction(true));
        cluster.deliverMessage(CONTROL_SHARD, PAYER_SHARD);
        exchangeMessages(PAYER_SHARD, THIRD_SHARD);
        cluster.deliverMessage(PAYER_SHARD, PAYEE_SHARD);

        deliverMessagesExceptCredits();
        assertThat(response).isNotDone();
        cluster.deliverAllMessages();
        assertThat(response).isDone();
    }

    @Test
    void confirmsOtherSettingsWithoutABarrier() {
        submitTransfer("key", PAYEE, attestPayee(PAYEE));

        CompletableFuture<Response> response = cluster.startRequest(
                Principal.OPERATOR, new PutParticipant("receiver", Patch.of("https://receiver.example"), "secret"));
        deliverMessagesExceptCredits();

        assertThat(response).isDone();
    }

    private static PutParticipant createRestriction(boolean suspends) {
        return new PutParticipant(
                "receiver",
                Patch.ofAbsent(),
                Patch.ofAbsent(),
                "secret",
                suspends ? Patch.ofAbsent() : Patch.of("https://receiver.example"),
                new ParticipantControls.Change(suspends ? ParticipantStatus.SUSPENDED : null, null));
    }

    /** Delivers everything but the channel from the payer's shard to the payee's. */
    private void deliverMessagesExceptCredits() {
        for (boolean delivered = true; delivered; ) {
            delivered = cluster.deliverMessage(PAYER_SHARD, THIRD_SHARD);
            delivered |= cluster.deliverMessage(PAYER_SHARD, CONTROL_SHARD);
            for (int shard = PAYEE_SHARD; shard <= CONTROL_SHARD; shard++) {
                delivered |= cluster.deliverMessage(shard);
            }
        }
    }

    private void exchangeMessages(int firstShard, int secondShard) {
        while (cluster.deliverMessage(firstShard, secondShard) || cluster.deliverMessage(secondShard, firstShard)) {}
    }

    private List<Long> createAccounts(int count) {
        List<Long> accounts = LongStream.iterate(
                        TestCluster.findAccountId(PAYEE_SHARD, PAYEE + 1),
                        id -> TestCluster.findAccountId(PAYEE_SHARD, id + 1))
                .limit(count)
                .boxed()
                .toList();
        accounts.forEach(account -> cluster.createAccount(account, "receiver", 0));
        return accounts;
    }

    private Response.Account closeAccount(long account) {
        cluster.advanceTime(BARRIER_INTERVAL_MILLIS);
        FencedWrite closure = createUpdate(account, AccountStatus.CLOSED, null);
        assertThat(cluster.submitRequest(closure)).isNull();
        cluster.deliverAllMessages();
        return (Response.Account) cluster.submitRequest(closure);
    }

    private FencedWrite createUpdate(long account, AccountStatus status, String key) {
        return new FencedWrite(
                new UpdateAccount(account, status, null), cluster.getTimeMillis() + FencedWrite.TIMEOUT_MILLIS, key);
    }

    private Response.Attestation attestPayee(long account) {
        return (Response.Attestation) cluster.submitRequest(new FindPayee(account));
    }

    private Response.Transfer submitTransfer(String key, long payee, Response.Attestation attestation) {
        return (Response.Transfer)
                cluster.submitRequest(createRequest(key, payee, 100, false).withAttestation(attestation));
    }
}
