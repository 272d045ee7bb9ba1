package io.sagaledger.engine;

import static io.sagaledger.engine.GroupFixture.PAYEES;
import static io.sagaledger.engine.GroupFixture.PAYERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.ParticipantControls;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.cluster.SetCapacity;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ShardCapacity;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A committed group passes its deadline during a forced recovery. Shard 0 coordinates it, and its second leg is from shard 1 to shard 2. */
class CommittedGroupRecoveryTest {
    private static final long[] LEGS = {PAYERS[0], PAYEES[0], 20, PAYERS[1], PAYEES[2], 10};
    private static final long DOWNTIME_MILLIS = 3_600_000;

    private final GroupFixture fixture = new GroupFixture();
    private final TestCluster cluster = fixture.cluster;

    @Test
    void paysAnOverdueLegWhoseVoteWasLost() {
        TransferId id = fixture.startGroup("key", LEGS);
        fixture.deliverUntil(() -> cluster.getAccount(PAYERS[1]).held() > 0);
        Runnable payerRollback = cluster.prepareRollback(1);
        fixture.deliverUntil(() -> cluster.getAccount(PAYEES[0]).balance() > 0);
        fixture.forceRecovery(1, payerRollback);

        fixture.resumeChannels(0, 1);
        fixture.resumeChannels(1, 2);

        assertAllLegsPaid(id);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void paysEveryLegOfAGroupWhoseCommitOnlyACreditShows(boolean deliversBetweenResumptions) {
        TransferId id = fixture.startGroup("key", LEGS);
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        fixture.deliverUntil(() -> cluster.getOwner(1).machine.getStatistics().held() == 1);
        Runnable payerRollback = cluster.prepareRollback(1);
        assertThat(fixture.awaitOutcome(id).reason()).isNull();
        fixture.forceRecovery(0, coordinatorRollback);
        fixture.forceRecovery(1, payerRollback);

        fixture.resumeChannels(0, 1);
        fixture.resumeChannels(0, 2);
        if (deliversBetweenResumptions) {
            fixture.deliverMessagesBetween(0, 1);
        }
        fixture.resumeChannels(1, 2);

        assertAllLegsPaid(id);
    }

    /** Shard 1 loses its branch, and shard 2 stays unavailable beyond the new deadline of the leg. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void paysARestartedLegWhosePayeeShardReturnsLate(boolean isCredited) {
        Runnable payerRollback = cluster.prepareRollback(1);
        TransferId id = fixture.startGroup("key", LEGS);
        fixture.deliverUntil(
                () -> cluster.getAccount(PAYEES[isCredited ? 2 : 0]).balance() > 0);

        fixture.forceRecovery(1, payerRollback);
        cluster.advanceTime(DOWNTIME_MILLIS);
        fixture.resumeChannels(0, 1);
        fixture.deliverMessagesBetween(0, 1);
        cluster.advanceTime(2 * DOWNTIME_MILLIS);
        cluster.expireSagas();
        fixture.resumeChannels(1, 2);

        assertAllLegsPaid(id);
    }

    @Test
    void notifiesThePayeeOfALegThatLostItsApprovalRequest() {
        cluster.changeSettings(new PutParticipant(
                "shop",
                Patch.ofAbsent(),
                Patch.ofAbsent(),
                "secret",
                Patch.of("https://shop.example/credits"),
                ParticipantControls.Change.NONE));
        TransferId id = fixture.startGroup("key", LEGS);
        fixture.deliverUntil(() -> cluster.getAccount(PAYERS[1]).held() > 0);
        Runnable payerRollback = cluster.prepareRollback(1);
        cluster.deliverAllMessages();
        approveCalls(0);
        approveCalls(1);
        fixture.deliverUntil(() -> cluster.getAccount(PAYEES[0]).balance() > 0);

        fixture.forceRecovery(1, payerRollback);
        fixture.resumeChannels(0, 1);
        fixture.resumeChannels(1, 2);

        assertAllLegsPaid(id);
        assertThat(cluster.getOwner(1).machine.listEndpointCalls())
                .singleElement()
                .matches(call -> ((ApprovalTask) call).isNotice());
    }

    /** Shard 1 has no loss with shard 2, whose answer to the resolution of the payee follows the commit. */
    @Test
    void ignoresTheReplyToASkippedStep() {
        TransferId id = fixture.startGroup("key", LEGS);
        fixture.deliverUntil(() -> cluster.getAccount(PAYERS[1]).held() > 0);
        Runnable payerRollback = cluster.prepareRollback(1);
        fixture.deliverUntil(() -> cluster.getAccount(PAYEES[0]).balance() > 0);

        fixture.forceRecovery(1, payerRollback);
        fixture.resumeChannels(1, 2);
        fixture.resumeChannels(0, 1);

        assertAllLegsPaid(id);
    }

    /** Only the group number in the credit tells it from one of an attempt that the coordinator's earlier generation has lost. */
    @Test
    void paysEveryLegOfAPossibleRetryWhoseCommitOnlyAWhollyLostLegShows() {
        TransferId id = loseAllButTheCreditOfAPossibleRetry();

        resumeAllChannels();

        assertAllLegsPaid(id);
    }

    @Test
    void commitsAPossibleRetryWhoseCreditedLegCannotBeDebited() {
        TransferId id = loseAllButTheCreditOfAPossibleRetry();
        cluster.submitRequest(new Withdraw(PAYERS[1], "withdrawal", 995));

        resumeAllChannels();

        assertThat(fixture.awaitOutcome(id).state()).isEqualTo(TransferState.COMPLETED);
        fixture.assertNothingOpen();
        assertThat(fixture.listBalances(PAYEES)).containsExactly(20L, 0L, 10L);
        assertThat(fixture.listBalances(PAYERS)).containsExactly(980L, 5L, 1_000L);
    }

    /** The branch of shard 1 is closed, so only the record of its restarted leg shows the commit. */
    @Test
    void commitsAPossibleRetryAgainAfterAnotherRecoveryOfItsCoordinator() {
        TransferId id = loseAllButTheCreditOfAPossibleRetry();
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        resumeAllChannels();
        fixture.assertNothingOpen();

        fixture.forceRecovery(0, coordinatorRollback);
        fixture.resumeChannels(0, 1);
        fixture.resumeChannels(0, 2);

        assertAllLegsPaid(id);
    }

    /** Completes a group after a generation of shard 0. Then shard 0 loses the commit, and shard 1 the whole second leg. */
    private TransferId loseAllButTheCreditOfAPossibleRetry() {
        cluster.prepareRollback(0).run();
        Runnable payerRollback = cluster.prepareRollback(1);
        TransferId id = fixture.startGroup("key", LEGS);
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        fixture.awaitOutcome(id);
        fixture.forceRecovery(0, coordinatorRollback);
        fixture.forceRecovery(1, payerRollback);
        return id;
    }

    private void resumeAllChannels() {
        fixture.resumeChannels(0, 1);
        fixture.resumeChannels(0, 2);
        fixture.resumeChannels(1, 2);
    }

    /** The payer can still pay, but the operator freezes it before its shard has learned the commit. */
    @Test
    @ExpectedToFail(value = "F86", withExceptions = MultipleFailuresError.class)
    void paysARestartedLegWhosePayerWasFrozenAfterTheCommit() {
        assertPayeesPaidAfterOperatorSets(AccountStatus.FROZEN);
    }

    @Test
    @ExpectedToFail(value = "F86", withExceptions = MultipleFailuresError.class)
    void paysARestartedLegWhosePayerWasClosedAfterTheCommit() {
        assertPayeesPaidAfterOperatorSets(AccountStatus.CLOSED);
    }

    private void assertPayeesPaidAfterOperatorSets(AccountStatus payerStatus) {
        restartCommittedLeg(
                Principal.OPERATOR, new UpdateAccount(PAYERS[1], payerStatus, null, UpdateAccount.ANY_VERSION));

        fixture.assertNothingOpen();
        List<Long> balances = fixture.listBalances(PAYEES);
        assertAll(() -> assertThat(balances).containsExactly(20L, 0L, 10L));
    }

    @ParameterizedTest
    @EnumSource(names = {"FROZEN", "CLOSED"})
    void paysARestartedLegWhosePayerItsParticipantHasRestricted(AccountStatus status) {
        assertAllLegsPaid(restartCommittedLeg(
                fixture.bank, new UpdateAccount(PAYERS[1], status, null, UpdateAccount.ANY_VERSION)));
    }

    /** Shard 1 has lost the leg, so it confirms the restriction at once. The coordinator then commits on the lost vote. */
    @ParameterizedTest
    @ValueSource(strings = {"PAYER_FROZEN", "PAYER_CLOSED", "PAYER_SUSPENDED"})
    void doesNotDebitAPayerThatTheOperatorRestrictedBeforeTheCommit(Reason reason) {
        long approvingPayer = TestCluster.findAccountId(0, 900);
        cluster.createParticipant("approver", "https://approver.example/approvals");
        cluster.createAccount(approvingPayer, "approver", 1_000);
        Runnable payerRollback = cluster.prepareRollback(1);
        var request = new CreateTransferGroup(
                "key",
                fixture.createRequest("key", approvingPayer, PAYEES[0], 20, PAYERS[1], PAYEES[2], 10)
                        .legs(),
                DOWNTIME_MILLIS,
                null,
                Metadata.EMPTY);
        TransferId id = ((Response.Transfer) cluster.submitRequest(request))
                .attributes()
                .group()
                .groupId();
        cluster.deliverAllMessages();
        fixture.forceRecovery(1, payerRollback);

        if (reason == Reason.PAYER_SUSPENDED) {
            cluster.changeSettings(new PutParticipant(
                    "bank",
                    Patch.ofAbsent(),
                    Patch.ofAbsent(),
                    "secret",
                    Patch.ofAbsent(),
                    new ParticipantControls.Change(ParticipantStatus.SUSPENDED, null)));
        } else {
            AccountStatus status = reason == Reason.PAYER_FROZEN ? AccountStatus.FROZEN : AccountStatus.CLOSED;
            assertThat(cluster.submitRequest(new UpdateAccount(PAYERS[1], status, null, UpdateAccount.ANY_VERSION)))
                    .isInstanceOf(Response.Account.class);
        }
        approveCalls(0);
        fixture.resumeChannels(0, 1);
        fixture.resumeChannels(1, 2);

        fixture.assertNothingOpen();
        cluster.assertBalances(PAYERS[1], 1_000, 0);
        var group =
                (Response.GroupStatus) cluster.awaitResponse(Principal.OPERATOR, new GetTransferGroup(id, true, true));
        assertThat(fixture.listLegs(group).getLast().reason()).isEqualTo(reason);
    }

    /** The group starts just after the recovery of shard 1, which cannot tell its leg from one that has lost its vote. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void endsANewLegWithTheReasonOfItsClosedPayee(int payeeShard) {
        fixture.forceRecovery(1, cluster.prepareRollback(1));
        resumeAllChannels();
        cluster.submitRequest(
                new UpdateAccount(PAYEES[payeeShard], AccountStatus.CLOSED, null, UpdateAccount.ANY_VERSION));

        Response.GroupStatus group =
                fixture.runGroup("key", PAYERS[0], PAYEES[0], 20, PAYERS[1], PAYEES[payeeShard], 10);

        fixture.assertNothingOpen();
        assertThat(group.reason()).isEqualTo(Reason.PAYEE_CLOSED);
        assertThat(group.failedLegIndex()).isOne();
        assertThat(fixture.listLegs(group))
                .map(Response.Transfer::reason)
                .containsExactly(Reason.GROUP_FAILED, Reason.PAYEE_CLOSED);
    }

    @Test
    void keepsTheRefusalOfALegInACheckpoint() {
        fixture.forceRecovery(1, cluster.prepareRollback(1));
        resumeAllChannels();
        cluster.submitRequest(new UpdateAccount(PAYEES[1], AccountStatus.CLOSED, null, UpdateAccount.ANY_VERSION));
        TransferId id = fixture.startGroup("key", PAYERS[0], PAYEES[0], 20, PAYERS[1], PAYEES[1], 10);
        fixture.deliverUntil(() -> cluster.getAccount(PAYERS[1]).held() > 0);

        fixture.forceRecovery(1, cluster.prepareRollback(1));
        resumeAllChannels();

        assertThat(fixture.listLegs(fixture.awaitOutcome(id)).getLast().reason())
                .isEqualTo(Reason.PAYEE_CLOSED);
    }

    @ParameterizedTest
    @CsvSource({"9,0", "0,9"})
    void paysARestartedLegThatExceedsALaterLimit(long perTransferLimit, long dailyLimit) {
        assertAllLegsPaid(restartCommittedLeg(
                Principal.OPERATOR, new UpdateAccount(PAYERS[1], null, new Limits(perTransferLimit, dailyLimit))));

        assertThat(cluster.getAccount(PAYERS[1]).dailyUsed()).isEqualTo(10);
    }

    @Test
    void paysARestartedLegOnAShardWithoutCapacity() {
        assertAllLegsPaid(restartCommittedLeg(
                Principal.OPERATOR,
                new SetCapacity(1, new ShardCapacity(ShardCapacity.UNLIMITED_BYTES, 0, 0, Long.MAX_VALUE))));
    }

    /** The coordinator repeats the opening before shard 2 has reported the credit of the first leg. */
    @Test
    @ExpectedToFail(value = "F86", withExceptions = MultipleFailuresError.class)
    void paysARestartedLegOfAFrozenPayerAfterTheCoordinatorHasLostTheCommit() {
        Runnable payerRollback = cluster.prepareRollback(1);
        TransferId id = fixture.startGroup("key", PAYERS[0], PAYEES[2], 20, PAYERS[1], PAYEES[1], 10);
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        fixture.awaitOutcome(id);
        fixture.forceRecovery(0, coordinatorRollback);
        fixture.forceRecovery(1, payerRollback);
        cluster.submitRequest(new UpdateAccount(PAYERS[1], AccountStatus.FROZEN, null, UpdateAccount.ANY_VERSION));

        fixture.resumeChannels(0, 1);
        fixture.deliverMessagesBetween(0, 1);
        fixture.resumeChannels(0, 2);
        fixture.resumeChannels(1, 2);

        fixture.awaitOutcome(id);
        fixture.assertNothingOpen();
        List<Long> balances = fixture.listBalances(PAYEES);
        assertAll(() -> assertThat(balances).containsExactly(0L, 10L, 20L));
    }

    /** Applies {@code restriction} to shard 1 after it has lost the second leg, and before it learns the commit. */
    private TransferId restartCommittedLeg(Principal principal, Request restriction) {
        Runnable payerRollback = cluster.prepareRollback(1);
        TransferId id = fixture.startGroup("key", LEGS);
        fixture.deliverUntil(() -> cluster.getAccount(PAYEES[0]).balance() > 0);

        fixture.forceRecovery(1, payerRollback);
        assertThat(cluster.submitRequest(principal, restriction) instanceof Response.Problem)
                .isFalse();
        fixture.resumeChannels(0, 1);
        fixture.resumeChannels(1, 2);
        return id;
    }

    /** A committed leg is credited to a closed payee, but its restart precedes the repeated decision. */
    @Test
    void paysARestartedLegWhosePayeeWasClosedAfterTheCommit() {
        Runnable payerRollback = cluster.prepareRollback(1);
        TransferId id = fixture.startGroup("key", PAYERS[0], PAYEES[0], 20, PAYERS[1], PAYEES[1], 10);
        fixture.deliverUntil(() -> cluster.getAccount(PAYEES[0]).balance() > 0);

        fixture.forceRecovery(1, payerRollback);
        cluster.submitRequest(new UpdateAccount(PAYEES[1], AccountStatus.CLOSED, null, UpdateAccount.ANY_VERSION));
        fixture.resumeChannels(0, 1);
        fixture.resumeChannels(1, 2);

        fixture.awaitOutcome(id);
        fixture.assertNothingOpen();
        List<Long> balances = fixture.listBalances(PAYEES);
        assertAll(() -> assertThat(balances).containsExactly(20L, 10L, 0L));
    }

    /** The payee's shard answers the repeated resolution before shard 1 has learned the decision. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void paysAClosedPayeeOfALegThatLostItsVoteOnlyIfItsGroupIsCommitted(boolean committed) {
        // The leg is not overdue after the recovery.
        var request = new CreateTransferGroup(
                "key", fixture.createRequest("key", LEGS).legs(), 100_000, null, Metadata.EMPTY);
        TransferId id = ((Response.Transfer) cluster.submitRequest(request))
                .attributes()
                .group()
                .groupId();
        fixture.deliverUntil(() -> cluster.getAccount(PAYERS[1]).held() > 0);
        Runnable payerRollback = cluster.prepareRollback(1);
        if (committed) {
            fixture.deliverUntil(() -> cluster.getAccount(PAYEES[0]).balance() > 0);
        }
        cluster.submitRequest(new UpdateAccount(PAYEES[2], AccountStatus.CLOSED, null, UpdateAccount.ANY_VERSION));

        fixture.forceRecovery(1, payerRollback);
        // The second reset repeats the refused request.
        for (int resetCount = 0; resetCount < 2; resetCount++) {
            fixture.resumeChannels(1, 2);
            fixture.deliverMessagesBetween(1, 2);
        }
        fixture.resumeChannels(0, 1);

        if (committed) {
            assertAllLegsPaid(id);
        } else {
            // The reset has discarded the abort request, so shard 1 repeats it.
            assertThat(fixture.awaitOutcome(id).reason()).isEqualTo(Reason.PAYEE_CLOSED);
            fixture.assertNothingOpen();
            assertThat(fixture.listBalances(PAYEES)).containsOnly(0L);
            assertThat(fixture.listBalances(PAYERS)).containsOnly(1_000L);
        }
    }

    @Test
    void paysARestartedLegToAClosedPayeeAfterTheCoordinatorHasLostTheCommit() {
        Runnable payerRollback = cluster.prepareRollback(1);
        TransferId id = fixture.startGroup("key", PAYERS[0], PAYEES[2], 20, PAYERS[1], PAYEES[1], 10);
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        fixture.awaitOutcome(id);
        fixture.forceRecovery(0, coordinatorRollback);
        fixture.forceRecovery(1, payerRollback);
        cluster.submitRequest(new UpdateAccount(PAYEES[1], AccountStatus.CLOSED, null, UpdateAccount.ANY_VERSION));

        fixture.resumeChannels(0, 1);
        fixture.deliverMessagesBetween(0, 1);
        fixture.resumeChannels(0, 2);
        fixture.resumeChannels(1, 2);

        assertThat(fixture.awaitOutcome(id).state()).isEqualTo(TransferState.COMPLETED);
        fixture.assertNothingOpen();
        assertThat(fixture.listBalances(PAYEES)).containsExactly(0L, 10L, 20L);
    }

    @Test
    void refusesARestartedLegOfAnUndecidedGroupWhosePayerIsFrozen() {
        Runnable payerRollback = cluster.prepareRollback(1);
        TransferId id = fixture.startGroup("key", LEGS);
        fixture.deliverUntil(() -> cluster.getAccount(PAYERS[1]).held() > 0);

        fixture.forceRecovery(1, payerRollback);
        cluster.submitRequest(new UpdateAccount(PAYERS[1], AccountStatus.FROZEN, null, UpdateAccount.ANY_VERSION));
        fixture.resumeChannels(0, 1);
        fixture.resumeChannels(1, 2);

        assertThat(fixture.awaitOutcome(id).state()).isEqualTo(TransferState.COMPENSATED);
        fixture.assertNothingOpen();
        assertThat(fixture.listBalances(PAYEES)).containsOnly(0L);
    }

    @Test
    void doesNotOverdrawThePayerOfARestartedLeg() {
        Runnable payerRollback = cluster.prepareRollback(1);
        TransferId id = fixture.startGroup("key", LEGS);
        fixture.deliverUntil(() -> cluster.getAccount(PAYEES[0]).balance() > 0);

        fixture.forceRecovery(1, payerRollback);
        cluster.submitRequest(new Withdraw(PAYERS[1], "withdrawal", 995));
        fixture.resumeChannels(0, 1);
        fixture.resumeChannels(1, 2);

        assertThat(fixture.awaitOutcome(id).reason()).isEqualTo(Reason.LOST_IN_RECOVERY);
        fixture.assertNothingOpen();
        assertThat(fixture.listBalances(PAYERS)).containsExactly(980L, 5L, 1_000L);
        assertThat(fixture.listBalances(PAYEES)).containsExactly(20L, 0L, 0L);
    }

    @Test
    void paysNoLegOfARetryThatStartsAfterTheDeadline() {
        TransferId id = startPartlyPaidRetry();
        cluster.advanceTime(DOWNTIME_MILLIS);
        cluster.expireSagas();

        Response.GroupStatus group = fixture.awaitOutcome(id);
        fixture.assertNothingOpen();
        assertThat(fixture.listBalances(PAYEES)).containsExactly(0L, 0L, 20L);
        assertThat(fixture.listBalances(PAYERS)).containsExactly(980L, 1_000L, 1_000L);
        assertThat(group.reason()).isEqualTo(Reason.LOST_IN_RECOVERY);
        assertThat(fixture.listLegs(group).getLast().reason()).isEqualTo(Reason.EXPIRED);
    }

    @Test
    void commitsARetryWhoseLegWasReadyBeforeTheDeadline() {
        TransferId id = startPartlyPaidRetry();
        fixture.deliverUntil(() -> cluster.getAccount(PAYERS[1]).held() > 0);
        cluster.advanceTime(DOWNTIME_MILLIS);
        cluster.expireSagas();

        assertThat(fixture.awaitOutcome(id).state()).isEqualTo(TransferState.COMPLETED);
        assertThat(fixture.listBalances(PAYEES)).containsExactly(0L, 10L, 20L);
    }

    /** The retry's first leg completes from its surviving credit. The second one has not started on the recovered shard 1. */
    private TransferId startPartlyPaidRetry() {
        long[] terms = {PAYERS[0], PAYEES[2], 20, PAYERS[1], PAYEES[1], 10};
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        Runnable payerRollback = cluster.prepareRollback(1);
        fixture.runGroup("key", terms);
        fixture.forceRecovery(0, coordinatorRollback);
        fixture.forceRecovery(1, payerRollback);
        fixture.resumeChannels(0, 1);
        fixture.resumeChannels(0, 2);
        fixture.resumeChannels(1, 2);
        return fixture.startGroup("key", terms);
    }

    private void approveCalls(int shard) {
        for (var call : cluster.getOwner(shard).machine.listEndpointCalls()) {
            var task = (ApprovalTask) call;
            var _ = cluster.startRequest(
                    Principal.OPERATOR, new SubmitVerdict(task.id(), task.role(), true, cluster.getEpoch(), null));
        }
    }

    private void assertAllLegsPaid(TransferId id) {
        assertThat(fixture.awaitOutcome(id).state()).isEqualTo(TransferState.COMPLETED);
        fixture.assertNothingOpen();
        assertThat(fixture.listBalances(PAYEES)).containsExactly(20L, 0L, 10L);
        assertThat(fixture.listBalances(PAYERS)).containsExactly(980L, 990L, 1_000L);
    }
}
