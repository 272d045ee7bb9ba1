package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static io.sagaledger.ledger.Money.MAX_AMOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.fee.SweepFees;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Passes the largest amount around three shards, so that sums exceed the total issued. */
class OverflowTest {
    private static final long THIRD_ACCOUNT = TestCluster.findAccountId(2, 1);

    /** An account's row stores amounts below 2^56. */
    private static final int MAX_CYCLE_COUNT = 8;

    private final List<TestReplica.SentMessage> delayedReplies = new ArrayList<>();
    private TestCluster cluster;
    private int keyCount;

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.LEVEL_3, FeatureLevel.LATEST})
    void declinesExactlyTheTransferThatWouldOverflowHeld(int level) {
        createAccounts(TestCluster.createAtLevel(level));
        for (int cycle = 0; cycle < MAX_CYCLE_COUNT; cycle++) {
            passAroundWithoutSettling(PAYER, PAYER);
        }

        assertThat(startTransfer(PAYER, PAYEE, MAX_AMOUNT).reason()).isEqualTo(Reason.CAPACITY_EXCEEDED);
        assertThat(startTransfer(PAYER, PAYEE, MAX_CYCLE_COUNT).reason()).isEqualTo(Reason.CAPACITY_EXCEEDED);
        assertThat(startTransfer(PAYER, PAYEE, MAX_CYCLE_COUNT - 1).state()).isEqualTo(TransferState.CREDITING);

        deliverDelayedReplies();
        cluster.assertBalances(PAYER, MAX_AMOUNT - (MAX_CYCLE_COUNT - 1), 0);
        assertThat(cluster.auditTotals()).isEqualTo(MAX_AMOUNT);
    }

    /** The shard's running total of held amounts passes 2^63, and its followers restore it from snapshots. */
    @Test
    void keepsTheAuditExactWhileTheShardsHeldTotalWraps() {
        createAccounts(new TestCluster(1_000));
        long payer = PAYER;
        for (int accountCount = 0; accountCount < 140; accountCount++) {
            long nextPayer = TestCluster.findAccountId(0, payer + 1);
            cluster.createAccount(nextPayer, null, 0);
            for (int cycle = 1; cycle <= MAX_CYCLE_COUNT; cycle++) {
                passAroundWithoutSettling(payer, cycle == MAX_CYCLE_COUNT ? nextPayer : payer);
            }
            payer = nextPayer;
        }
        cluster.getOwner(0).restartFromSnapshot();
        cluster.getOwner(1).outbox.addAll(delayedReplies);

        assertThat(cluster.auditTotals()).isEqualTo(MAX_AMOUNT);
        cluster.deliverAllMessages();
        assertThat(cluster.auditTotals()).isEqualTo(MAX_AMOUNT);
    }

    @Test
    void refusesRepeatedAndNewCreditsThatWouldOverflowTheBalance() {
        duplicateMoney();
        Response.Transfer transfer = startTransfer(PAYER, PAYEE, MAX_AMOUNT);
        cluster.deliverAllMessages();

        cluster.assertBalances(PAYEE, MAX_CYCLE_COUNT * MAX_AMOUNT, 0);
        assertThat(cluster.getTransfer(transfer.id()).reason()).isEqualTo(Reason.CAPACITY_EXCEEDED);
        cluster.assertBalances(PAYER, MAX_AMOUNT, 0);
    }

    @Test
    void declinesADepositThatWouldOverflowTheBalance() {
        duplicateMoney();
        cluster.submitRequest(new Withdraw(PAYEE, "withdrawal", 100));
        cluster.runSaga(createTransfer(PAYER, PAYEE, 100));

        var deposit = (Response.Transfer) cluster.submitRequest(new Deposit(PAYEE, "deposit", 100));

        assertThat(deposit.reason()).isEqualTo(Reason.CAPACITY_EXCEEDED);
        cluster.assertBalances(PAYEE, MAX_CYCLE_COUNT * MAX_AMOUNT, 0);
    }

    @Test
    void releasesALegThatWouldOverflowTheBalance() {
        duplicateMoney();
        int participantId = cluster.getAccount(PAYER).participantId();
        List<GroupLeg> legs = List.of(
                new GroupLeg(0, PAYER, PAYEE, 100, "EUR", participantId),
                new GroupLeg(1, PAYER, THIRD_ACCOUNT, 1, "EUR", participantId));

        var leg = (Response.Transfer) cluster.submitRequest(
                new CreateTransferGroup("group", legs, TIMEOUT_MILLIS, null, Metadata.of(Map.of())));
        cluster.deliverAllMessages();

        assertThat(cluster.getTransfer(leg.id()).reason()).isEqualTo(Reason.LOST_IN_RECOVERY);
        cluster.assertBalances(PAYEE, MAX_CYCLE_COUNT * MAX_AMOUNT, 0);
        cluster.assertBalances(PAYER, MAX_AMOUNT - 1, 0);
    }

    @Test
    void keepsTheFeesOfASweepThatWouldOverflowTheBalance() {
        duplicateMoney();
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(100, 0)));
        cluster.runSaga(createTransfer(PAYER, THIRD_ACCOUNT, 1));

        assertThat(cluster.runSaga(new SweepFees(PAYEE, "first", "EUR")).amount())
                .isZero();

        cluster.assertBalances(PAYEE, MAX_CYCLE_COUNT * MAX_AMOUNT, 0);
        cluster.runSaga(new SweepFees(THIRD_ACCOUNT, "second", "EUR"));
        cluster.assertBalances(THIRD_ACCOUNT, 101, 0);
    }

    @Test
    void appliesAReleaseThatWouldOverflowTheBalance() {
        duplicateMoney();
        cluster.submitRequest(new CreateTransfer(PAYEE, "hold", THIRD_ACCOUNT, 100, TIMEOUT_MILLIS, null, true, true));
        cluster.runSaga(createTransfer(PAYER, PAYEE, 100));
        cluster.assertBalances(PAYEE, MAX_CYCLE_COUNT * MAX_AMOUNT, 100);

        cluster.advanceTime(TIMEOUT_MILLIS);
        cluster.expireSagas();
        cluster.getOwner(1).restartFromSnapshot();

        cluster.assertBalances(PAYEE, MAX_CYCLE_COUNT * MAX_AMOUNT + 100, 0);
        cluster.runSaga(createTransfer(PAYEE, THIRD_ACCOUNT, 101));
        cluster.assertBalances(PAYEE, MAX_CYCLE_COUNT * MAX_AMOUNT - 1, 0);
    }

    /** The releases of levels 1 and 2 accepted the last transfer, so their logs can have it. */
    @Test
    void appliesAnOldEntryThatOverflowsHeld() {
        createAccounts(TestCluster.createAtLevel(FeatureLevel.LEVEL_2));
        for (int cycle = 0; cycle < MAX_CYCLE_COUNT; cycle++) {
            passAroundWithoutSettling(PAYER, PAYER);
        }
        cluster.assertBalances(PAYER, MAX_AMOUNT, MAX_CYCLE_COUNT * MAX_AMOUNT);

        passAroundWithoutSettling(PAYER, PAYER);
        cluster.activateLevel(FeatureLevel.LATEST);
        cluster.getOwner(0).restartFromSnapshot();

        cluster.assertBalances(PAYER, MAX_AMOUNT, (MAX_CYCLE_COUNT + 1) * MAX_AMOUNT);
        assertThat(startTransfer(PAYER, PAYEE, 1).reason()).isEqualTo(Reason.CAPACITY_EXCEEDED);
        deliverDelayedReplies();
        cluster.assertBalances(PAYER, MAX_AMOUNT, 0);
        assertThat(cluster.auditTotals()).isEqualTo(MAX_AMOUNT);
    }

    /** Repeats lost credits until the balance of {@code PAYEE} is 7 below the largest that its row can store. */
    private void duplicateMoney() {
        createAccounts(new TestCluster());
        Runnable rollback = cluster.prepareRollback(1);
        for (int cycle = 0; cycle <= MAX_CYCLE_COUNT; cycle++) {
            passAroundWithoutSettling(PAYER, PAYER);
            deliverDelayedReplies();
        }
        rollback.run();
        cluster.reconcileShards();
        cluster.deliverAllMessages();
    }

    private void createAccounts(TestCluster emptyCluster) {
        cluster = emptyCluster;
        List.of(PAYER, PAYEE, THIRD_ACCOUNT).forEach(id -> cluster.createAccount(id, null, 0));
        var deposit = new Deposit(PAYER, "deposit", MAX_AMOUNT);
        // The first attempt asks the control shard for the allowance.
        cluster.submitRequest(deposit);
        cluster.deliverAllMessages();
        cluster.submitRequest(deposit);
        cluster.assertBalances(PAYER, MAX_AMOUNT, 0);
    }

    /** Moves all money from {@code payer} to {@code lastPayee}, and delays the reply that would settle the first transfer. */
    private void passAroundWithoutSettling(long payer, long lastPayee) {
        startTransfer(payer, PAYEE, MAX_AMOUNT);
        cluster.deliverMessage(0);
        delayedReplies.add(cluster.getOwner(1).outbox.remove());
        startTransfer(PAYEE, THIRD_ACCOUNT, MAX_AMOUNT);
        cluster.deliverAllMessages();
        startTransfer(THIRD_ACCOUNT, lastPayee, MAX_AMOUNT);
        cluster.deliverAllMessages();
    }

    private void deliverDelayedReplies() {
        cluster.getOwner(1).outbox.addAll(delayedReplies);
        delayedReplies.clear();
        cluster.deliverAllMessages();
    }

    private Response.Transfer startTransfer(long payer, long payee, long amount) {
        return (Response.Transfer) cluster.submitRequest(createTransfer(payer, payee, amount));
    }

    private CreateTransfer createTransfer(long payer, long payee, long amount) {
        return new CreateTransfer(payer, "key" + keyCount++, payee, amount, TIMEOUT_MILLIS, null, false, true);
    }
}
