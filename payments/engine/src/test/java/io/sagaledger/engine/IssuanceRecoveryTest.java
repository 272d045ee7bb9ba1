package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SHARDING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.ledger.Money;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.cluster.GetAudit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Rolls back the control shard, shard 1 or both, after shard 0 has borrowed most of the cap. */
class IssuanceRecoveryTest {
    private static final int CONTROL_SHARD = SHARDING.getControlShard();
    private static final long BORROWED_AMOUNT = Money.MAX_AMOUNT - 100;

    private final TestCluster cluster = new TestCluster();

    @ParameterizedTest
    @CsvSource({"true,false", "false,true", "true,true"})
    void issuesExactlyTheRestOfTheCap(boolean losesGrant, boolean losesReturn) {
        Runnable controlRollback = cluster.prepareRollback(CONTROL_SHARD);
        Runnable shardRollback = cluster.prepareRollback(1);
        issueAmount(PAYER, BORROWED_AMOUNT);
        if (losesGrant) {
            controlRollback.run();
        }
        if (losesReturn) {
            shardRollback.run();
        }
        IntStream.range(0, CONTROL_SHARD).forEach(shard -> cluster.reconcileShards(shard, CONTROL_SHARD));
        cluster.getOwner(CONTROL_SHARD).restartFromSnapshot();
        cluster.deliverAllMessages();

        issueAmount(PAYEE, 101);
        assertThat(readIssuedAmount()).isEqualTo(BORROWED_AMOUNT);
        issueAmount(PAYEE, 100);
        assertThat(readIssuedAmount()).isEqualTo(Money.MAX_AMOUNT);
    }

    @Test
    void grantsNothingTwiceBeforeTheBorrowerHasReconciled() {
        Runnable rollback = cluster.prepareRollback(CONTROL_SHARD);
        issueAmount(PAYER, BORROWED_AMOUNT);
        rollback.run();
        cluster.reconcileShards(1, CONTROL_SHARD);

        issueAmount(PAYEE, Money.MAX_AMOUNT / 20 * 9);

        assertThat(readIssuedAmount()).isEqualTo(BORROWED_AMOUNT);
    }

    @Test
    void grantsAgainWhatTheBorrowerHasLost() {
        Runnable rollback = cluster.prepareRollback(0);
        issueAmount(PAYER, BORROWED_AMOUNT);
        rollback.run();
        cluster.reconcileShards(0, CONTROL_SHARD);
        cluster.deliverAllMessages();

        issueAmount(PAYER, Money.MAX_AMOUNT);

        assertThat(readIssuedAmount()).isEqualTo(Money.MAX_AMOUNT);
    }

    /** Shard 1 gets a deposit before its resumption, and after each message of the control shard. */
    @Test
    void usesNoReturnedAllowanceBeforeTheRecount() {
        Runnable rollback = cluster.prepareRollback(1);
        issueAmount(PAYER, BORROWED_AMOUNT);
        forceRecovery(rollback);

        issueAmount(PAYEE, 101);
        resumeChannels();
        do {
            cluster.submitRequest(new CreateAccount(PAYEE, "EUR", null, 101, Limits.NONE));
        } while (cluster.deliverMessage(CONTROL_SHARD));
        cluster.deliverAllMessages();
        assertThat(readIssuedAmount()).isEqualTo(BORROWED_AMOUNT);

        issueAmount(PAYEE, 100);
        assertThat(readIssuedAmount()).isEqualTo(Money.MAX_AMOUNT);
    }

    @Test
    void issuesAfterAResumptionWithoutALoss() {
        forceRecovery(cluster.prepareRollback(1));

        applyResumption();
        issueAmount(PAYEE, 100);

        assertThat(readIssuedAmount()).isEqualTo(100);
    }

    @Test
    @ExpectedToFail(value = "K5", withExceptions = MultipleFailuresError.class)
    void usesNoReturnedAllowanceBeforeTheBorrowerHasReconciled() {
        Runnable controlRollback = cluster.prepareRollback(CONTROL_SHARD);
        Runnable shardRollback = cluster.prepareRollback(1);
        issueAmount(PAYER, BORROWED_AMOUNT);
        controlRollback.run();
        forceRecovery(shardRollback);
        resumeChannels();

        issueAmount(PAYEE, 101);

        long issuedAmount = readIssuedAmount();
        assertAll(() -> assertThat(issuedAmount).isEqualTo(BORROWED_AMOUNT));
    }

    private void forceRecovery(Runnable rollback) {
        rollback.run();
        cluster.applyEntry(
                1, replica -> replica.machine.getChannelReconciler().awaitPeer(CONTROL_SHARD, cluster.getEpoch()));
    }

    private void resumeChannels() {
        cluster.reconcileShards(1, CONTROL_SHARD);
        applyResumption();
    }

    private void applyResumption() {
        cluster.applyEntry(1, replica -> replica.machine.getChannelReconciler().applyResumption(CONTROL_SHARD));
    }

    private void issueAmount(long account, long amount) {
        var creation = new CreateAccount(account, "EUR", null, amount, Limits.NONE);
        cluster.submitRequest(creation);
        cluster.deliverAllMessages();
        cluster.submitRequest(creation);
    }

    private long readIssuedAmount() {
        var totalsByCurrency = ((Response.Audit) cluster.queryCut(new GetAudit(true))).currencies();
        assertThat(totalsByCurrency).containsOnlyKeys("EUR");
        return totalsByCurrency.values().iterator().next().issued();
    }
}
