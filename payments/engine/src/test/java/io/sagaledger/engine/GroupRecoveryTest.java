package io.sagaledger.engine;

import static io.sagaledger.engine.GroupFixture.PAYEES;
import static io.sagaledger.engine.GroupFixture.PAYERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Losses;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.View;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.model.operation.group.GroupCall;
import io.sagaledger.model.operation.loss.BeginLossBooking;
import io.sagaledger.replica.machine.Principal;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rolls back shard 0, which coordinates, or shard 1, at each point of a group's life. */
class GroupRecoveryTest {
    private static final long[] CROSSING_LEGS = {PAYERS[0], PAYEES[1], 10, PAYERS[1], PAYEES[0], 20};
    private static final long[] REMOTE_LEGS = {PAYERS[0], PAYEES[0], 20, PAYERS[1], PAYEES[2], 10};
    private static final long[] LOCAL_LEGS = {PAYERS[0], PAYEES[0], 20, PAYERS[1], PAYEES[1], 10};

    private GroupFixture fixture = new GroupFixture();
    private TestCluster cluster = fixture.cluster;

    @AfterEach
    void checkEverythingEnded() {
        fixture.assertNothingOpen();
    }

    @Test
    void completesALegWhoseShardLostTheCommit() {
        TransferId id = fixture.startGroup("key", LOCAL_LEGS);
        cluster.deliverMessage(0);
        Runnable rollback = cluster.prepareRollback(1);
        Response.GroupStatus group = fixture.awaitOutcome(id);
        recoverCluster(rollback);

        assertThat(fixture.listLegs(group)).extracting(Response.Transfer::state).containsOnly(TransferState.COMPLETED);
        assertPaidOnce();
    }

    @Test
    void startsAgainTheLostLegOfAGroupThatIsCommittedAndOpen() {
        Runnable rollback = cluster.prepareRollback(1);
        TransferId id = fixture.startGroup("key", LOCAL_LEGS);
        fixture.deliverUntil(() -> cluster.getAccount(PAYEES[0]).balance() > 0);
        recoverCluster(rollback);

        assertThat(fixture.awaitOutcome(id).state()).isEqualTo(TransferState.COMPLETED);
        assertPaidOnce();
    }

    @Test
    void releasesALegWhoseCoordinatorLostTheUndecidedGroup() {
        Runnable rollback = cluster.prepareRollback(0);
        fixture.startGroup("key", LOCAL_LEGS);
        cluster.deliverMessage(0);
        cluster.assertBalances(PAYERS[1], 990, 10);
        recoverCluster(rollback);

        cluster.assertBalances(PAYERS[1], 1_000, 0);
        assertThat(cluster.getOwner(1).changes.getLast().reason()).isEqualTo(Reason.LOST_IN_RECOVERY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void paysOnlyTheLostLegsWhenALostGroupIsRetried(boolean crossing) {
        long[] terms = crossing ? CROSSING_LEGS : LOCAL_LEGS;
        Runnable rollback = cluster.prepareRollback(0);
        Response.GroupStatus original = fixture.runGroup("key", terms);
        recoverCluster(rollback);
        Response.GroupStatus retry = fixture.runGroup("key", terms);

        assertThat(retry.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(retry.legIds().get(1)).isEqualTo(original.legIds().get(1));
        assertPaidOnce();
    }

    /** The first leg has lost its debit and kept its credit. */
    @Test
    void debitsACreditedLegOnceItsPayerCanPay() {
        Runnable rollback = cluster.prepareRollback(0);
        fixture.runGroup("key", CROSSING_LEGS);
        recoverCluster(rollback);
        cluster.submitRequest(new Withdraw(PAYERS[0], "withdrawal", 995));
        cluster.submitRequest(fixture.bank, fixture.createRequest("key", CROSSING_LEGS));
        cluster.deliverAllMessages();
        cluster.submitRequest(new Deposit(PAYERS[0], "deposit", 995));
        cluster.assertBalances(PAYERS[0], 1_000, 0);

        cluster.submitRequest(fixture.bank, fixture.createRequest("key", CROSSING_LEGS));
        cluster.deliverAllMessages();

        assertThat(fixture.listBalances(PAYEES)).containsExactly(20L, 10L, 0L);
        assertPaidOnce();
        assertThat(postGroup(CROSSING_LEGS).status().state()).isEqualTo(TransferState.COMPLETED);
        assertPaidOnce();
    }

    /** Shard 1 loses its leg and shard 2 keeps the credit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void debitsACreditedLegOnAnotherShardOnceItsPayerCanPay(boolean coordinatorLosesTheGroup) {
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        Runnable payerRollback = cluster.prepareRollback(1);
        TransferId legId = fixture.runGroup("key", REMOTE_LEGS).legIds().getLast();
        if (coordinatorLosesTheGroup) {
            coordinatorRollback.run();
        }
        recoverCluster(payerRollback);
        cluster.reconcileShards(1, 2);

        cluster.submitRequest(new Withdraw(PAYERS[1], "withdrawal", 995));
        assertThat(postGroup(REMOTE_LEGS).missingLegIndexes()).containsExactly(1);
        cluster.submitRequest(new Deposit(PAYERS[1], "deposit", 995));

        for (int retryCount = 0; retryCount < 2; retryCount++) {
            View.TransferGroup group = postGroup(REMOTE_LEGS);
            assertThat(fixture.listBalances(PAYERS)).containsExactly(980L, 990L, 1_000L);
            assertThat(fixture.listBalances(PAYEES)).containsExactly(20L, 0L, 10L);
            assertThat(group.status().state()).isEqualTo(TransferState.COMPLETED);
            assertThat(group.legs().getLast().id()).isEqualTo(legId);
            // The next reconciliation must match the leg with its credit.
            cluster.reconcileShards(1, 2);
        }
        assertThat(((Response.Audit) cluster.queryCut(new GetAudit(true)))
                        .losses()
                        .count())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void paysNoOtherLegAgainWhenAMissingLegIsRetriedAfterItsKeyHours(boolean coordinatorLosesTheGroup) {
        loseDebitOfSecondLeg(coordinatorLosesTheGroup);
        if (coordinatorLosesTheGroup) {
            cluster.submitRequest(new Withdraw(PAYERS[1], "withdrawal", 995));
            assertThat(postGroup(REMOTE_LEGS).missingLegIndexes()).containsExactly(1);
            cluster.submitRequest(new Deposit(PAYERS[1], "deposit", 995));
        }
        cluster.advanceTime(Duration.ofDays(365).toMillis());
        cluster.changeOwners();

        for (int retryCount = 0; retryCount < 2; retryCount++) {
            assertThat(postGroup(REMOTE_LEGS).missingLegIndexes()).isEmpty();
            cluster.deliverAllMessages();
            assertThat(fixture.listBalances(PAYERS)).containsExactly(980L, 990L, 1_000L);
            assertThat(fixture.listBalances(PAYEES)).containsExactly(20L, 0L, 10L);
        }
        assertReusedKeyPaysAgain(REMOTE_LEGS);
    }

    @Test
    void startsAnotherGroupWithTheExpiredKeyOfAMissingLeg() {
        loseDebitOfSecondLeg(false);
        cluster.advanceTime(Duration.ofDays(30).toMillis());
        cluster.changeOwners();

        fixture.runGroup("key", LOCAL_LEGS);

        assertThat(fixture.listBalances(PAYEES)).containsExactly(40L, 10L, 10L);
    }

    @Test
    void completesABookedLegWhenAnotherLegOfTheRetryIsDeclined() {
        TransferId legId = loseDebitOfSecondLeg(true).legIds().getLast();
        resolveLoss(legId);
        cluster.submitRequest(new Withdraw(PAYERS[0], "withdrawal", 995));

        View.TransferGroup group = postGroup(REMOTE_LEGS);

        assertThat(group.legs())
                .extracting(Response.Transfer::state)
                .containsExactly(TransferState.COMPENSATED, TransferState.COMPLETED);
        assertThat(group.status().reason()).isEqualTo(Reason.LOST_IN_RECOVERY);
        assertThat(fixture.listBalances(PAYERS)).containsExactly(5L, 1_000L, 990L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void completesALegThatWasRetriedDuringItsBooking(int legIndex) {
        long[] terms = legIndex == 0 ? CROSSING_LEGS : REMOTE_LEGS;
        TransferId legId;
        if (legIndex == 0) {
            Runnable rollback = cluster.prepareRollback(0);
            legId = fixture.runGroup("key", terms).legIds().getFirst();
            recoverCluster(rollback);
        } else {
            legId = loseDebitOfSecondLeg(true).legIds().getLast();
        }
        cluster.submitRequest(new BeginLossBooking(
                legId, PAYERS[2], cluster.getAccount(PAYERS[2]).currency()));
        cluster.submitRequest(fixture.bank, fixture.createRequest("key", terms));
        cluster.deliverAllMessages();
        resolveLoss(legId);

        assertThat(postGroup(terms).legs())
                .extracting(Response.Transfer::state)
                .containsExactly(TransferState.COMPLETED, TransferState.COMPLETED);
        assertThat(fixture.listBalances(PAYERS)).containsExactly(1_000L - 20L * legIndex, 980L + 20L * legIndex, 990L);
        assertThat(fixture.listBalances(PAYEES)).containsExactlyInAnyOrder(20L, 10L, 0L);
    }

    /** Runs {@link #REMOTE_LEGS}, and returns its status before the recovery. */
    private Response.GroupStatus loseDebitOfSecondLeg(boolean coordinatorLosesTheGroup) {
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        Runnable payerRollback = cluster.prepareRollback(1);
        Response.GroupStatus group = fixture.runGroup("key", REMOTE_LEGS);
        if (coordinatorLosesTheGroup) {
            coordinatorRollback.run();
        }
        recoverCluster(payerRollback);
        cluster.reconcileShards(1, 2);
        return group;
    }

    private void resolveLoss(TransferId id) {
        new TestRouteCall(
                        cluster,
                        Principal.OPERATOR,
                        BeginLossBooking.SPEC,
                        Map.of(Field.ID, id.toApiString(), Field.ACCOUNT, PAYERS[2]))
                .awaitResult();
    }

    @Test
    void debitsACreditedLegWhenAnotherLegOfTheRetryIsDeclined() {
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        Runnable payerRollback = cluster.prepareRollback(1);
        fixture.runGroup("key", REMOTE_LEGS);
        coordinatorRollback.run();
        recoverCluster(payerRollback);
        cluster.reconcileShards(1, 2);
        cluster.submitRequest(new Withdraw(PAYERS[0], "withdrawal", 995));

        View.TransferGroup group = postGroup(REMOTE_LEGS);

        assertThat(fixture.listBalances(PAYERS)).containsExactly(5L, 990L, 1_000L);
        assertThat(group.status().reason()).isEqualTo(Reason.LOST_IN_RECOVERY);
        cluster.auditTotals();
    }

    /** The coordinator cannot tell that shard 1 has yet to find the credit on shard 2. */
    @Test
    void debitsACreditedLegThatWasRetriedBeforeItsShardFoundTheCredit() {
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        Runnable payerRollback = cluster.prepareRollback(1);
        fixture.runGroup("key", REMOTE_LEGS);
        fixture.forceRecovery(0, coordinatorRollback);
        fixture.forceRecovery(1, payerRollback);
        fixture.resumeChannels(0, 1);
        fixture.resumeChannels(0, 2);
        cluster.submitRequest(new Withdraw(PAYERS[1], "withdrawal", 995));

        fixture.startGroup("key", REMOTE_LEGS);
        fixture.deliverMessagesBetween(0, 1);
        fixture.resumeChannels(1, 2);
        assertThat(postGroup(REMOTE_LEGS).missingLegIndexes()).containsExactly(1);
        cluster.submitRequest(new Deposit(PAYERS[1], "deposit", 995));

        assertThat(postGroup(REMOTE_LEGS).status().state()).isEqualTo(TransferState.COMPLETED);
        assertThat(fixture.listBalances(PAYERS)).containsExactly(980L, 990L, 1_000L);
        assertThat(fixture.listBalances(PAYEES)).containsExactly(20L, 0L, 10L);
    }

    /** The first retry is lost too, while shard 1 defers its branch. */
    @Test
    void doesNotAdoptACreditForALostRetry() {
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        Runnable payerRollback = cluster.prepareRollback(1);
        fixture.runGroup("key", REMOTE_LEGS);
        fixture.forceRecovery(0, coordinatorRollback);
        fixture.forceRecovery(1, payerRollback);
        fixture.resumeChannels(0, 1);
        Runnable retryRollback = cluster.prepareRollback(0);
        fixture.startGroup("key", REMOTE_LEGS);
        fixture.deliverMessagesBetween(0, 1);
        fixture.forceRecovery(0, retryRollback);
        fixture.resumeChannels(0, 1);
        fixture.resumeChannels(0, 2);
        fixture.resumeChannels(1, 2);

        fixture.runGroup("key", REMOTE_LEGS);

        assertThat(fixture.listBalances(PAYERS)).containsExactly(980L, 990L, 1_000L);
        assertThat(fixture.listBalances(PAYEES)).containsExactly(20L, 0L, 10L);
    }

    @Test
    void paysNoMissingLegWhoseCreditWasLostToo() {
        Runnable rollback = cluster.prepareRollback(1);
        fixture.runGroup("key", LOCAL_LEGS);
        recoverCluster(rollback);

        assertThat(postGroup(LOCAL_LEGS).missingLegIndexes()).containsExactly(1);
        assertThat(fixture.listBalances(PAYERS)).containsExactly(980L, 1_000L, 1_000L);
    }

    @Test
    void paysOnlyTheLostLegsWhenALostGroupIsRetriedAYearLater() {
        Runnable rollback = cluster.prepareRollback(0);
        fixture.runGroup("key", CROSSING_LEGS);
        recoverCluster(rollback);
        cluster.advanceTime(Duration.ofDays(365).toMillis());

        fixture.runGroup("key", CROSSING_LEGS);

        assertPaidOnce();
    }

    private View.TransferGroup postGroup(long[] terms) {
        CreateTransferGroup request = fixture.createRequest("key", terms);
        var call = new TestRouteCall(cluster, fixture.bank);
        new GroupCall(call)
                .createGroup(
                        request.legs().stream()
                                .map(leg -> new GroupCall.RequestedLeg(leg.payer(), leg.payee(), leg.amount(), null))
                                .toList(),
                        _ -> request,
                        true);
        return (View.TransferGroup) call.awaitResult();
    }

    @Test
    void paysOnlyTheLostLegsWhenTheRetryPrecedesTheReconciliation() {
        Runnable rollback = cluster.prepareRollback(0);
        fixture.runGroup("key", CROSSING_LEGS);
        rollback.run();
        TransferId id = fixture.startGroup("key", CROSSING_LEGS);
        cluster.reconcileShards();

        assertThat(fixture.awaitOutcome(id).state()).isEqualTo(TransferState.COMPLETED);
        assertPaidOnce();
    }

    /** Shard 0 loses the group, shard 1 only its commit, and shard 2 keeps the credit. The digits are the shards that reconcile. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "01 12 02 retry",
                "12 01 02 retry",
                "01 deliver 12 02 retry",
                "retry 01 12 02",
                "retry 12 01 02",
                "01 retry 12 02",
                "01 12 retry 02",
                "01 02 retry deliver 12",
                "01 12 02 deliver retry"
            })
    void paysALegOnceWhoseCommitAndGroupWereLost(String steps) {
        long[] terms = {PAYERS[0], PAYEES[0], 20, PAYERS[1], PAYEES[2], 10};
        Runnable coordinatorRollback = cluster.prepareRollback(0);
        TransferId id = fixture.startGroup("key", terms);
        fixture.deliverUntil(() -> cluster.getAccount(PAYERS[1]).held() > 0);
        Runnable payerRollback = cluster.prepareRollback(1);
        fixture.awaitOutcome(id);
        coordinatorRollback.run();
        payerRollback.run();

        for (String step : steps.split(" ", -1)) {
            switch (step) {
                case "retry" -> id = fixture.startGroup("key", terms);
                case "deliver" -> fixture.deliverMessagesBetween(0, 1);
                default -> cluster.reconcileShards(step.charAt(0) - '0', step.charAt(1) - '0');
            }
        }

        assertThat(fixture.awaitOutcome(id).state()).isEqualTo(TransferState.COMPLETED);
        assertThat(fixture.listBalances(PAYERS)).containsExactly(980L, 990L, 1_000L);
        assertThat(fixture.listBalances(PAYEES)).containsExactly(20L, 0L, 10L);
        assertReusedKeyPaysAgain(terms);
    }

    /** Shard 1 learns of the commit only from the credit that shard 2 sends to it. */
    @Test
    void paysALegOnceThatACreditHasCommitted() {
        long[] terms = {PAYERS[0], PAYEES[0], 20, PAYERS[1], PAYEES[1], 10, PAYERS[2], PAYEES[1], 5};
        Runnable rollback = cluster.prepareRollback(0);
        fixture.startGroup("key", terms);
        fixture.deliverUntil(() -> cluster.getAccount(PAYEES[0]).balance() > 0);
        cluster.getOwner(0).outbox.removeIf(message -> message.destination() == 1);
        fixture.deliverUntil(() -> cluster.getAccount(PAYEES[1]).balance() > 0);
        rollback.run();
        cluster.reconcileShards(0, 1);
        cluster.reconcileShards(0, 2);
        cluster.deliverAllMessages();

        fixture.runGroup("key", terms);

        assertThat(fixture.listBalances(PAYEES)).containsExactly(20L, 15L, 0L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void paysEveryLegOfAReusedKeyWhoseGroupSurvived(boolean coordinatorLosesTheCommit) {
        TransferId id = fixture.startGroup("key", LOCAL_LEGS);
        cluster.deliverMessage(0);
        Runnable rollback = cluster.prepareRollback(coordinatorLosesTheCommit ? 0 : 1);
        fixture.deliverUntil(() -> cluster.getAccount(PAYEES[1]).balance() > 0);
        if (!coordinatorLosesTheCommit) {
            fixture.awaitOutcome(id);
        }
        rollback.run();
        cluster.reconcileShards();
        fixture.awaitOutcome(id);

        assertReusedKeyPaysAgain(LOCAL_LEGS);
    }

    private void assertReusedKeyPaysAgain(long[] terms) {
        cluster.advanceTime(Duration.ofDays(30).toMillis());
        cluster.changeOwners();

        fixture.runGroup("key", terms);

        assertThat(fixture.listBalances(PAYERS)).containsExactly(960L, 980L, 1_000L);
    }

    @Test
    void findsTheLegsOfALostGroupWithoutTheArchive() {
        Runnable rollback = cluster.prepareRollback(0);
        long startMillis = cluster.getTimeMillis() - Duration.ofHours(1).toMillis();
        fixture.runGroup("key", LOCAL_LEGS);
        rollback.run();
        MemoryHistory history = cluster.getOwner(0).history;
        history.failLookupsBefore(startMillis - Duration.ofDays(1).toMillis());

        cluster.reconcileShards(0, 1, startMillis);

        history.failLookupsBefore(Long.MIN_VALUE);
        fixture.runGroup("key", LOCAL_LEGS);
        assertPaidOnce();
    }

    @Test
    void reportsAGroupWhoseFirstLegExpiredAfterItsCommitWasLost() {
        TransferId id = fixture.startGroup("key", LOCAL_LEGS);
        Runnable rollback = cluster.prepareRollback(0);
        fixture.awaitOutcome(id);
        recoverCluster(rollback);
        Response.GroupStatus group = fixture.awaitOutcome(id);

        assertThat(group.reason()).isEqualTo(Reason.LOST_IN_RECOVERY);
        assertThat(fixture.listLegs(group))
                .extracting(Response.Transfer::state)
                .containsExactly(TransferState.COMPENSATED, TransferState.COMPLETED);

        Response.Transfer paidLeg = fixture.listLegs(group).getLast();
        cluster.runSaga(cluster.createRefund("refund", paidLeg, 4));
        assertThat(readGroup(id).refundedAmounts()).containsEntry(paidLeg.id(), 4L);
    }

    @Test
    void reportsALegThatExpiredAfterItsGroupHadCompleted() {
        TransferId id = fixture.startGroup("key", CROSSING_LEGS);
        fixture.deliverUntil(() -> cluster.getAccount(PAYERS[1]).held() > 0);
        Runnable rollback = cluster.prepareRollback(1);
        fixture.awaitOutcome(id);
        recoverCluster(rollback);

        assertThat(readGroup(id).status())
                .extracting(Response.GroupStatus::reason, Response.GroupStatus::failedLegIndex)
                .containsExactly(Reason.LOST_IN_RECOVERY, 1);
    }

    @Test
    void listsALegThatWasLostAfterItsGroupHadEnded() {
        Runnable rollback = cluster.prepareRollback(1);
        Response.GroupStatus group = fixture.runGroup("key", CROSSING_LEGS);
        recoverCluster(rollback);

        assertThat(readGroup(group.id()).missingLegIndexes()).containsExactly(1);
        assertThat(((Response.Audit) cluster.queryCut(new GetAudit(true)))
                        .losses()
                        .transfers())
                .extracting(Losses.Transfer::id)
                .containsExactly(group.legIds().get(1));
    }

    private View.TransferGroup readGroup(TransferId id) {
        return (View.TransferGroup) new TestRouteCall(
                        cluster,
                        fixture.bank,
                        GetTransferGroup.SPEC,
                        Map.of(Field.ID, id.toApiString(), Field.CONSISTENCY, false))
                .awaitResult();
    }

    static Stream<Arguments> listRollbacks() {
        return IntStream.range(0, 2 * 8 * 4)
                .mapToObj(index -> Arguments.of(index % 2, index / 2 % 8, 1 << (index / 16)));
    }

    @ParameterizedTest
    @MethodSource("listRollbacks")
    void endsEveryGroupAndListsEveryOneSidedLeg(int shard, int keptRoundCount, int lostRoundCount) {
        TransferId id = fixture.startGroup("key", CROSSING_LEGS);
        deliverRounds(keptRoundCount);
        Runnable rollback = cluster.prepareRollback(shard);
        deliverRounds(lostRoundCount);
        recoverCluster(rollback);
        Response.GroupStatus group = fixture.awaitOutcome(id);

        var audit = (Response.Audit) cluster.queryCut(new GetAudit(true));
        Response.Audit.Totals totals = audit.currencies().get("EUR");
        assertThat(totals.issued() - totals.balances())
                .isEqualTo(audit.losses().missingAmounts().getOrDefault("EUR", 0L));
        assertThat(cluster.getAccount(PAYEES[0]).balance()).isIn(0L, 20L);
        assertThat(cluster.getAccount(PAYEES[1]).balance()).isIn(0L, 10L);
        if (group.state() == TransferState.COMPLETED) {
            assertThat(fixture.listBalances(PAYEES)).containsExactly(20L, 10L, 0L);
        } else if (group.reason() != Reason.LOST_IN_RECOVERY) {
            assertThat(fixture.listBalances(PAYERS)).containsOnly(GroupFixture.OPENING_BALANCE);
        }
    }

    private void deliverRounds(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            cluster.deliverMessage(0);
            cluster.deliverMessage(1);
        }
    }

    private void recoverCluster(Runnable rollback) {
        rollback.run();
        cluster.expireSagas();
        cluster.reconcileShards();
        cluster.deliverAllMessages();
    }

    private void assertPaidOnce() {
        assertThat(fixture.listBalances(PAYEES)).containsExactly(20L, 10L, 0L);
        assertThat(fixture.listBalances(PAYERS)).containsExactlyInAnyOrder(980L, 990L, 1_000L);
        cluster.auditTotals();
    }
}
