package io.sagaledger.engine;

import static io.sagaledger.engine.GroupFixture.OPENING_BALANCE;
import static io.sagaledger.engine.GroupFixture.PAYEES;
import static io.sagaledger.engine.GroupFixture.PAYERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.ParticipantControls;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.model.operation.loss.BeginLossBooking;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.Principal;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Decides groups that are open at a forced recovery of shard 0, their coordinator. The last leg of each needs an approval. */
class AwaitedGroupTest {
    private static final long TIMEOUT_MILLIS = 3_600_000;
    private static final long APPROVING_PAYER = TestCluster.findAccountId(0, 900);

    private final GroupFixture fixture = new GroupFixture();
    private final TestCluster cluster = fixture.cluster;

    @BeforeEach
    void createApprovingPayer() {
        cluster.createParticipant("approver", "http://approver.example/approve");
        cluster.createAccount(APPROVING_PAYER, "approver", OPENING_BALANCE);
    }

    @AfterEach
    void checkEverythingEnded() {
        fixture.assertNothingOpen();
        cluster.auditTotals();
    }

    /** The second leg either survives on shard 1, or has lost its debit on shard 0 and kept its credit. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void doesNotCommitARetryBecauseOfAnAdoptedLeg(int payerShard) {
        CreateTransferGroup request = createRequest(PAYERS[payerShard], PAYEES[1]);
        Runnable rollback = cluster.prepareRollback(0);
        decideGroup(startGroup(request), true);
        forceRecovery(rollback);
        resumeChannels(1, 2);
        TransferId retryId = startGroup(request);
        cluster.deliverAllMessages();

        forceRecovery(cluster.prepareRollback(0));
        resumeChannels(1, 2);
        decideGroup(retryId, false);

        assertThat(fixture.listBalances(PAYEES)).containsExactly(0L, 10L, 0L);
    }

    /** Shard 1 loses its leg, whose credit survives on shard 2. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotCommitARetryBecauseOfALegThatItsBranchAdopted(boolean losesTheReport) {
        CreateTransferGroup request = createRequest(PAYERS[1], PAYEES[2]);
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        Runnable payerRollback = cluster.prepareRollback(1);
        decideGroup(startGroup(request), true);
        payerRollback.run();
        forceRecovery(coordinatorRollback);
        cluster.reconcileShards(1, 2);
        resumeChannels(1, 2);
        TransferId retryId = startGroup(request);
        if (!losesTheReport) {
            cluster.deliverAllMessages();
        }
        Runnable rollback = cluster.prepareRollback(0);
        cluster.deliverAllMessages();

        forceRecovery(rollback);
        resumeChannels(1, 2);
        decideGroup(retryId, false);

        assertThat(fixture.listBalances(PAYEES)).containsExactly(0L, 0L, 10L);
    }

    /** The retry's branch is closed, so only the history of shard 1 has its leg, which repeated a missing debit or a booked one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotCommitAnEndedRetryBecauseOfALegThatItsBranchAdopted(boolean isBooked) {
        CreateTransferGroup request = createRequest(PAYERS[1], PAYEES[2]);
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        Runnable payerRollback = cluster.prepareRollback(1);
        TransferId legId = decideGroup(startGroup(request), true).legIds().get(1);
        payerRollback.run();
        forceRecovery(coordinatorRollback);
        cluster.reconcileShards(1, 2);
        resumeChannels(1, 2);
        if (isBooked) {
            new TestRouteCall(
                            cluster,
                            Principal.OPERATOR,
                            BeginLossBooking.SPEC,
                            Map.of(Field.ID, legId.toApiString(), Field.ACCOUNT, PAYERS[2]))
                    .awaitResult();
        }
        TransferId retryId = startGroup(request);
        Runnable rollback = cluster.prepareRollback(0);
        cluster.deliverAllMessages();
        decideGroup(retryId, false);

        forceRecovery(rollback);
        resumeChannels(1, 2);
        Response.GroupStatus retry = decideGroup(retryId, false);

        assertThat(fixture.listBalances(PAYEES)).containsExactly(0L, 0L, 10L);
        assertThat(cluster.getTransfer(retry.legIds().get(1)).state()).isEqualTo(TransferState.COMPLETED);
        cluster.assertBalances(PAYERS[1], OPENING_BALANCE - (isBooked ? 0 : 10), 0);
    }

    /** The second leg lost its debit, and starts again while its shard reconciles with the recovered shard 2. */
    @ParameterizedTest
    @CsvSource({"0,false", "1,false", "1,true"})
    void doesNotCommitARetryBecauseOfALegThatStartedDuringAReconciliation(int payerShard, boolean hasEnded) {
        TransferId retryId = startRetryDuringReconciliation(payerShard);
        Runnable earlyRollback = cluster.prepareRollback(0);
        fixture.deliverMessagesBetween(0, 1);
        fixture.resumeChannels(payerShard, 2);
        cluster.deliverAllMessages();
        Runnable rollback = hasEnded ? earlyRollback : cluster.prepareRollback(0);
        if (hasEnded) {
            decideGroup(retryId, false);
        }

        forceRecovery(rollback);
        resumeChannels(1, 2);
        decideGroup(retryId, false);

        assertThat(fixture.listBalances(PAYEES)).containsExactly(0L, 0L, 10L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void debitsACreditedLegOfARetryThatIsDeclinedDuringAReconciliation(int payerShard) {
        TransferId retryId = startRetryDuringReconciliation(payerShard);
        submitVerdict(false);
        fixture.deliverMessagesBetween(0, 1);

        fixture.resumeChannels(payerShard, 2);

        Response.GroupStatus retry = decideGroup(retryId, false);
        assertThat(cluster.getTransfer(retry.legIds().get(1)).state()).isEqualTo(TransferState.COMPLETED);
        cluster.assertBalances(PAYERS[payerShard], OPENING_BALANCE - 10, 0);
    }

    /** Repeats a request that the coordinator refuses, after the reconciliation. */
    private TransferId startRetryDuringReconciliation(int payerShard) {
        CreateTransferGroup request = createRequest(PAYERS[payerShard], PAYEES[2]);
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        Runnable payerRollback = cluster.prepareRollback(1);
        decideGroup(startGroup(request), true);
        fixture.forceRecovery(1, payerRollback);
        forceRecovery(coordinatorRollback);
        fixture.resumeChannels(0, 1);
        fixture.resumeChannels(0, 2);
        fixture.resumeChannels(1, 2);
        fixture.forceRecovery(2, cluster.prepareRollback(2));
        fixture.resumeChannels(1 - payerShard, 2);
        cluster.applyFindings(payerShard, 2, 0);
        if (cluster.submitRequest(request) instanceof Response.Problem problem) {
            assertThat(payerShard).isZero();
            assertThat(problem.code()).isEqualTo(ErrorCode.OVERLOADED);
            fixture.resumeChannels(payerShard, 2);
        }
        return startGroup(request);
    }

    @Test
    void commitsAFirstAttemptWhoseLostLegKeptItsCredit() {
        Runnable payerRollback = cluster.prepareRollback(1);
        TransferId id = startGroup(createRequest(PAYERS[1], PAYEES[2]));
        submitVerdict(true);
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        awaitOutcome(id);
        payerRollback.run();
        forceRecovery(coordinatorRollback);
        cluster.reconcileShards(1, 2);
        cluster.submitRequest(new UpdateAccount(PAYERS[0], AccountStatus.FROZEN, null, UpdateAccount.ANY_VERSION));

        resumeChannels(1);
        resumeChannels(2);

        assertThat(awaitOutcome(id).state()).isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void abortsAGroupWhoseFreezeRequestWasLost() {
        TransferId id = startGroup(createRequest(PAYERS[1], PAYEES[1]));
        cluster.deliverAllMessages();
        forceRecovery(cluster.prepareRollback(0));
        var freeze = cluster.startRequest(
                Principal.OPERATOR,
                new UpdateAccount(PAYERS[1], AccountStatus.FROZEN, null, UpdateAccount.ANY_VERSION));

        resumeChannels(1, 2);

        assertThat(freeze).isDone();
        assertThat(awaitOutcome(id).reason()).isEqualTo(Reason.PAYER_FROZEN);
    }

    @Test
    void abortsAGroupWhoseSuspensionRequestWasLost() {
        long payer = TestCluster.findAccountId(1, 900);
        cluster.createParticipant("other", null);
        cluster.createAccount(payer, "other", OPENING_BALANCE);
        TransferId id = startGroup(createRequest(payer, PAYEES[1]));
        cluster.deliverAllMessages();
        Runnable rollback = cluster.prepareRollback(0);
        var _ = cluster.startRequest(
                Principal.OPERATOR,
                new PutParticipant(
                        "other",
                        Patch.ofAbsent(),
                        Patch.ofAbsent(),
                        "secret",
                        Patch.ofAbsent(),
                        new ParticipantControls.Change(ParticipantStatus.SUSPENDED, null)));
        while (cluster.deliverMessage(TestCluster.SHARDING.getControlShard())) {}
        forceRecovery(rollback);

        resumeChannels(1, 2);

        assertThat(decideGroup(id, true).reason()).isEqualTo(Reason.PAYER_SUSPENDED);
    }

    /** The last vote arrives while shard 1 is awaited, or after its resumption and before its report. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotCommitAGroupWhoseAbortWasLost(boolean isResumed) {
        TransferId id = startGroup(createRequest(PAYERS[1], PAYEES[1]));
        cluster.deliverAllMessages();
        Runnable rollback = cluster.prepareRollback(0);
        submitVerdict(false);
        cluster.deliverMessage(0);
        cluster.assertBalances(PAYERS[1], OPENING_BALANCE, 0);
        forceRecovery(rollback);

        if (isResumed) {
            cluster.reconcileShards(0, 1);
            applyResumption(1);
        }
        submitVerdict(true);
        resumeChannels(1, 2);

        assertThat(awaitOutcome(id).reason()).isEqualTo(Reason.GROUP_FAILED);
        assertThat(fixture.listBalances(PAYEES)).containsOnly(0L);
    }

    @Test
    void paysEveryLegOfAGroupWhoseAbortAndEndWereLost() {
        TransferId id = startGroup(createRequest(PAYERS[1], PAYEES[1]));
        cluster.deliverAllMessages();
        Runnable rollback = cluster.prepareRollback(0);
        decideGroup(id, false);
        forceRecovery(rollback);

        submitVerdict(true);
        resumeChannels(1, 2);

        assertThat(awaitOutcome(id).state()).isEqualTo(TransferState.COMPLETED);
        assertThat(fixture.listBalances(PAYEES)).containsExactly(25L, 10L, 0L);
    }

    @Test
    void commitsAtTheResumptionOfAChannelWithoutALoss() {
        TransferId id = startGroup(createRequest(PAYERS[1], PAYEES[1]));
        cluster.deliverAllMessages();
        forceRecovery(cluster.prepareRollback(0));
        submitVerdict(true);

        applyResumption(1);

        assertThat(awaitOutcome(id).state()).isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void commitsWhileOnlyAPayeeShardIsAwaited() {
        TransferId id = startGroup(createRequest(PAYERS[0], PAYEES[1]));
        cluster.deliverAllMessages();
        forceRecovery(cluster.prepareRollback(0));

        assertThat(decideGroup(id, true).state()).isEqualTo(TransferState.COMPLETED);
    }

    /** {@code payer} and {@code payee} are those of the second leg. The other two legs are on shard 0. */
    private CreateTransferGroup createRequest(long payer, long payee) {
        long[] terms = {PAYERS[0], PAYEES[0], 20, payer, payee, 10, APPROVING_PAYER, PAYEES[0], 5};
        return new CreateTransferGroup(
                "key", fixture.createRequest("key", terms).legs(), TIMEOUT_MILLIS, null, Metadata.EMPTY);
    }

    private TransferId startGroup(CreateTransferGroup request) {
        return ((Response.Transfer) cluster.submitRequest(request))
                .attributes()
                .group()
                .groupId();
    }

    private void submitVerdict(boolean approved) {
        for (var call : cluster.getOwner(0).machine.listEndpointCalls()) {
            var task = (ApprovalTask) call;
            var _ = cluster.startRequest(
                    Principal.OPERATOR, new SubmitVerdict(task.id(), approved, cluster.getEpoch()));
        }
    }

    private Response.GroupStatus decideGroup(TransferId id, boolean approved) {
        submitVerdict(approved);
        return awaitOutcome(id);
    }

    private Response.GroupStatus awaitOutcome(TransferId id) {
        cluster.deliverAllMessages();
        return (Response.GroupStatus) cluster.awaitResponse(Principal.OPERATOR, new GetTransferGroup(id, true, true));
    }

    private void forceRecovery(Runnable rollback) {
        rollback.run();
        IntStream.of(1, 2)
                .forEach(peer -> cluster.applyEntry(
                        0, replica -> replica.machine.getChannelReconciler().awaitPeer(peer, cluster.getEpoch())));
    }

    private void resumeChannels(int... peers) {
        for (int peer : peers) {
            cluster.reconcileShards(0, peer);
            applyResumption(peer);
        }
        cluster.deliverAllMessages();
    }

    private void applyResumption(int peer) {
        cluster.applyEntry(0, replica -> replica.machine.getChannelReconciler().applyResumption(peer));
    }
}
