package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.replica.machine.ChannelReconciler;
import io.sagaledger.replica.machine.Principal;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forced recoveries that lose irrevocable credits, barriers or attested accounts. {@link LossTest} runs with attested transfers too. */
class AttestedRecoveryTest {
    private static final int PAYER_SHARD = 0;
    private static final int PAYEE_SHARD = 1;
    private static final int THIRD_SHARD = 2;
    private static final long NEW_PAYEE = TestCluster.findAccountId(PAYEE_SHARD, PAYEE + 1);
    private static final long STALL_MILLIS = Duration.ofMinutes(10).toMillis();

    private final TestCluster cluster = new TestCluster(1, KeyHasher.createSeeded(0));

    @BeforeEach
    void createAccounts() {
        cluster.setAttestsPayees(true);
        cluster.createParticipant("sender", null);
        cluster.createParticipant("receiver", null);
        cluster.createAccount(PAYER, "sender", 1_000);
        cluster.createAccount(PAYEE, "receiver", 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {PAYER_SHARD, PAYEE_SHARD})
    void findsNoLossForACreditThatWasAppliedLate(int recoveredShard) {
        settleTransfer("key", PAYEE);
        cluster.advanceTime(STALL_MILLIS);
        cluster.deliverAllMessages();

        prepareRecovery(recoveredShard).run();

        assertPayeeBalance(30);
    }

    @ParameterizedTest
    @ValueSource(ints = {PAYER_SHARD, PAYEE_SHARD})
    void repeatsTheCreditsThatWaitedInTheResetChannel(int recoveredShard) {
        cluster.runSaga(createRequest("applied", PAYEE, 1, false));
        settleTransfer("first", PAYEE);
        cluster.advanceTime(STALL_MILLIS);
        settleTransfer("second", PAYEE);
        cluster.advanceTime(STALL_MILLIS);

        prepareRecovery(recoveredShard).run();
        assertPayeeBalance(61);
        prepareRecovery(recoveredShard).run();
        assertPayeeBalance(61);
    }

    @Test
    void repeatsALateCreditThatThePayeesShardHasLost() {
        settleTransfer("key", PAYEE);
        cluster.advanceTime(STALL_MILLIS);
        Runnable recovery = prepareRecovery(PAYEE_SHARD);
        cluster.deliverAllMessages();

        recovery.run();

        assertPayeeBalance(30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void comparesNoHistoryBeforeALongPause(boolean losesCredit) {
        cluster.runSaga(createRequest("old", PAYEE, 1, false));
        cluster.advanceTime(Duration.ofDays(10).toMillis());
        long pauseEndMillis = cluster.getTimeMillis();
        if (losesCredit) {
            settleTransfer("key", PAYEE);
        }
        cluster.advanceTime(STALL_MILLIS);
        ChannelReconciler reconciler = cluster.getOwner(PAYER_SHARD).machine.getChannelReconciler();
        long startMillis = reconciler.selectStartMillis(PAYEE_SHARD, cluster.getTimeMillis());
        TestReplica peer = cluster.getOwner(PAYEE_SHARD);
        byte[] description = peer.machine
                .getChannelReconciler()
                .describeEffects(PAYER_SHARD, startMillis)
                .apply(peer.history)
                .get();

        assertThat(reconciler
                        .compareEffects(PAYEE_SHARD, startMillis, description)
                        .apply(cluster.getOwner(PAYER_SHARD).history)
                        .endMillis())
                .isEqualTo(losesCredit ? pauseEndMillis : ChannelReconciler.END_OF_TIME);
    }

    @Test
    void matchesACreditFromAShardThatIsAhead() {
        cluster.addLead(PAYER_SHARD, STALL_MILLIS);
        cluster.runSaga(createRequest("key", PAYEE, 30, false));
        // A search by time starts some records early.
        cluster.advanceTime(1);
        cluster.applyEntry(PAYEE_SHARD, replica -> {
            for (int count = 0; count < 2_000; count++) {
                replica.machine.applyWrite(Principal.OPERATOR, new Deposit(PAYEE, "deposit" + count, 1), false);
            }
        });

        cluster.reconcileShards(PAYER_SHARD, PAYEE_SHARD, cluster.getTimeMillis() + STALL_MILLIS - 1_000);
        cluster.deliverAllMessages();

        assertPayeeBalance(2_030);
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "replaced", "closed"})
    void listsACreditWhoseAccountARecoveryChanged(String change) {
        TransferId id = refuseCredit(change);
        cluster.deliverAllMessages();

        assertThat(listLosses())
                .singleElement()
                .returns(id, Losses.Transfer::id)
                .returns(30L, Losses.Transfer::getMissingAmount)
                .returns(cluster.getTransfer(id).payerParticipantId(), Losses.Transfer::payerParticipantId);
        prepareRecovery(PAYEE_SHARD).run();
        assertThat(listLosses()).hasSize(1);
    }

    @Test
    void listsARefusedCreditAgainAfterThePayersShardLostTheRefusal() {
        TransferId id = refuseCredit("missing");
        Runnable recovery = prepareRecovery(PAYER_SHARD);
        cluster.deliverAllMessages();

        recovery.run();

        assertThat(listLosses()).extracting(Losses.Transfer::id).containsExactly(id);
    }

    @Test
    void repeatsAListedCreditAfterThePayersShardLostTheListing() {
        settleTransfer("stalled", PAYEE);
        cluster.advanceTime(STALL_MILLIS);
        Runnable recovery = prepareRecovery(PAYER_SHARD);
        // The second reset discards the repetition, and the next credit moves the watermark past the stalled one.
        cluster.reconcileShards();
        cluster.reconcileShards();
        cluster.deliverAllMessages();
        cluster.advanceTime(STALL_MILLIS);
        TransferId lostId =
                cluster.runSaga(createRequest("lost", PAYEE, 1, false)).id();

        recovery.run();

        cluster.assertBalances(PAYEE, 31, 0);
        assertThat(listLosses()).extracting(Losses.Transfer::id).containsExactly(lostId);
    }

    @Test
    void removesAMissingDebitAgainAfterThePayersShardLostThatItsCreditVanished() {
        Runnable firstRecovery = prepareRecovery(PAYER_SHARD);
        settleTransfer("late", PAYEE);
        cluster.advanceTime(STALL_MILLIS);
        Runnable secondRecovery = prepareRecovery(PAYEE_SHARD);
        cluster.deliverAllMessages();
        firstRecovery.run();
        assertThat(listLosses()).hasSize(1);
        Runnable thirdRecovery = prepareRecovery(PAYER_SHARD);
        secondRecovery.run();
        assertThat(listLosses()).isEmpty();
        TransferId lostId = settleTransfer("lost", PAYEE);
        cluster.deliverAllMessages();

        thirdRecovery.run();

        assertThat(listLosses()).extracting(Losses.Transfer::id).containsExactly(lostId);
    }

    @Test
    void keepsOneCreditOfAKeyThatALostAndASurvivingEntrySettled() {
        Runnable payeeRecovery = prepareRecovery(PAYEE_SHARD);
        Runnable rollback = cluster.prepareRollback(PAYER_SHARD);
        cluster.runSaga(createRequest("key", PAYEE, 30, false));
        rollback.run();
        // An uncommitted entry that a recovery keeps is applied before the new generation suspends the channels.
        cluster.setKnownGeneration(PAYER_SHARD, PAYEE_SHARD, 0);
        TransferId id = settleTransfer("key", PAYEE);

        for (int count = 0; count < 2; count++) {
            cluster.reconcileShards();
            cluster.deliverAllMessages();
            assertPayeeBalance(30);
        }
        payeeRecovery.run();

        cluster.assertBalances(PAYEE, 0, 0);
        assertThat(listLosses()).extracting(Losses.Transfer::id).containsExactly(id);
    }

    /** Applies a credit after a recovery that lost no message, but the creation or reopening of its account. The refusal stays in transit. */
    private TransferId refuseCredit(String change) {
        if (change.equals("closed")) {
            cluster.createAccount(NEW_PAYEE, "receiver", 0);
            setStatus(NEW_PAYEE, AccountStatus.CLOSED);
        }
        Runnable rollback = cluster.prepareRollback(PAYEE_SHARD);
        cluster.createAccount(NEW_PAYEE, "receiver", 0);
        setStatus(NEW_PAYEE, AccountStatus.OPEN);
        TransferId id = settleTransfer("key", NEW_PAYEE);
        rollback.run();
        if (change.equals("replaced")) {
            cluster.createAccount(NEW_PAYEE, "sender", 0);
        }
        cluster.advanceTime(STALL_MILLIS);
        cluster.deliverMessage(PAYER_SHARD);
        return id;
    }

    @Test
    void asksThePayeesShardForAHoldThatPrecedesItsRecovery() {
        Runnable rollback = cluster.prepareRollback(PAYEE_SHARD);
        cluster.createAccount(NEW_PAYEE, "receiver", 0);
        TransferId id = cluster.runSaga(new CreateTransfer(PAYER, "key", NEW_PAYEE, 30, STALL_MILLIS, null, true, true))
                .id();
        rollback.run();
        cluster.applyEntry(
                PAYER_SHARD, replica -> replica.machine.getChannelReconciler().applyResumption(PAYEE_SHARD));

        assertThat(cluster.runSaga(new AcceptHold(id, 0)).reason()).isEqualTo(Reason.PAYEE_NOT_FOUND);
    }

    @Test
    void refusesAnOldAttestationAfterThePayersShardLostTheBarrier() {
        var attestation = (Response.Attestation) cluster.submitRequest(new FindPayee(PAYEE));
        Runnable rollback = cluster.prepareRollback(PAYER_SHARD);
        setStatus(PAYEE, AccountStatus.CLOSED);
        rollback.run();
        cluster.reconcileShards();

        for (String key : List.of("before the barrier", "after the barrier")) {
            assertThat(cluster.runSaga(createRequest(key, PAYEE, 30, false).withAttestation(attestation))
                            .reason())
                    .isEqualTo(Reason.PAYEE_CLOSED);
        }
    }

    @Test
    void acceptsNewAttestationsAfterTheBarrierNumberWentBack() {
        Runnable recovery = prepareRecovery(PAYEE_SHARD);
        setStatus(PAYEE, AccountStatus.CLOSED);
        recovery.run();

        settleTransfer("key", PAYEE);

        cluster.deliverAllMessages();
        var attestation = (Response.Attestation) cluster.submitRequest(new FindPayee(PAYEE));
        setStatus(PAYEE, AccountStatus.CLOSED);
        assertThat(cluster.runSaga(createRequest("late", PAYEE, 30, false).withAttestation(attestation))
                        .reason())
                .isEqualTo(Reason.PAYEE_CLOSED);
    }

    @Test
    void repeatsADiscardedCreditBeforeAnsweringTheBarrierOfAClosure() {
        settleTransfer("key", PAYEE);
        Runnable rollback = cluster.prepareRollback(PAYER_SHARD);
        var closure = new FencedWrite(new UpdateAccount(PAYEE, AccountStatus.CLOSED, null), Long.MAX_VALUE, null);
        rollback.run();
        assertThat(cluster.submitRequest(closure)).isNull();
        cluster.reconcileShards();
        cluster.deliverMessage(PAYEE_SHARD, THIRD_SHARD);
        cluster.deliverMessage(THIRD_SHARD, PAYEE_SHARD);
        cluster.deliverMessage(PAYEE_SHARD, PAYER_SHARD);

        Response response = null;
        while (response == null && cluster.deliverMessage(PAYER_SHARD, PAYEE_SHARD)) {
            response = cluster.submitRequest(closure);
        }

        assertThat((Response.Account) response)
                .returns(AccountStatus.CLOSED, Response.Account::status)
                .returns(30L, Response.Account::balance);
    }

    /** Returns an action that makes {@code shard} lose the entries from now on, and reconciles it from that time. */
    private Runnable prepareRecovery(int shard) {
        cluster.applyEntry(shard, _ -> {});
        long divergenceMillis = cluster.getTimeMillis();
        Runnable rollback = cluster.prepareRollback(shard);
        return () -> {
            rollback.run();
            cluster.reconcileShardsSince(PAYER_SHARD, PAYEE_SHARD, divergenceMillis);
            cluster.reconcileShardsSince(shard, THIRD_SHARD, divergenceMillis);
            cluster.deliverAllMessages();
        };
    }

    /** Leaves the credit in transit. */
    private TransferId settleTransfer(String key, long payee) {
        var transfer = (Response.Transfer) cluster.submitRequest(createRequest(key, payee, 30, false));
        assertThat(transfer.state()).isEqualTo(TransferState.COMPLETED);
        return transfer.id();
    }

    private void setStatus(long account, AccountStatus status) {
        assertThat(cluster.submitRequest(new UpdateAccount(account, status, null)))
                .isInstanceOf(Response.Account.class);
    }

    private List<Losses.Transfer> listLosses() {
        return ((Response.Audit) cluster.queryCut(new GetAudit(true))).losses().transfers();
    }

    private void assertPayeeBalance(long expectedBalance) {
        cluster.assertBalances(PAYEE, expectedBalance, 0);
        assertThat(listLosses()).isEmpty();
        cluster.auditTotals();
    }
}
