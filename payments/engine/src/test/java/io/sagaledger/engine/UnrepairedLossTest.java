package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.SHARDING;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.ledger.Money;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** What a forced recovery loses and the reconciliation does not repair. */
class UnrepairedLossTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    @ExpectedToFail(value = "K5", withExceptions = MultipleFailuresError.class)
    void paysAllLegsOrNoneOfAGroupThatItsCoordinatorLost() {
        var fixture = new GroupFixture(null, cluster);
        long[] payers = GroupFixture.PAYERS;
        long[] payees = GroupFixture.PAYEES;
        Runnable rollback = cluster.prepareRollback(0);
        fixture.runGroup("key", payers[0], payees[0], 10, payers[1], payees[1], 10);

        recoverCluster(rollback);

        List<Long> balances = fixture.listBalances(payees[0], payees[1]);
        assertAll(() -> assertThat(balances.getFirst()).isEqualTo(balances.getLast()));
    }

    @Test
    @ExpectedToFail(value = "K5", withExceptions = MultipleFailuresError.class)
    void cancelsTheApprovalRequestOfALostTransfer() {
        cluster.createParticipant("bank", "https://bank.example/approvals");
        cluster.createAccount(PAYER, "bank", 1_000);
        cluster.createAccount(PAYEE, null, 0);
        Runnable rollback = cluster.prepareRollback(0);
        cluster.runSaga(createRequest("key", PAYEE, 30, false));
        assertThat(cluster.getOwner(0).machine.listEndpointCalls()).hasSize(1);

        recoverCluster(rollback);

        List<EndpointCall> calls = cluster.getOwner(0).machine.listEndpointCalls();
        assertAll(() -> assertThat(calls).isNotEmpty());
    }

    @Test
    @ExpectedToFail(value = "K5", withExceptions = MultipleFailuresError.class)
    void listsALostTransferWithinOneShard() {
        cluster.createAccount(PAYER, null, 1_000);
        cluster.createAccount(SAME_SHARD_PAYEE, null, 0);
        Runnable rollback = cluster.prepareRollback(0);
        cluster.runSaga(createRequest("key", SAME_SHARD_PAYEE, 30, false));

        recoverCluster(rollback);

        Losses losses = readAudit(cluster).losses();
        assertThat(losses.gaps()).isNotEmpty();
        assertAll(() -> assertThat(losses.transfers()).isNotEmpty());
    }

    @Test
    @ExpectedToFail(value = "K5", withExceptions = MultipleFailuresError.class)
    void keepsTheIssuanceCapAfterTheControlShardLostAGrant() {
        int controlShard = SHARDING.getControlShard();
        long amount = Money.MAX_AMOUNT / 5 * 3;
        Runnable rollback = cluster.prepareRollback(controlShard);
        issueAmount(PAYER, amount);
        rollback.run();
        for (int shard = 0; shard < controlShard; shard++) {
            cluster.reconcileShards(shard, controlShard);
        }

        issueAmount(PAYEE, Money.MAX_AMOUNT / 20 * 9);

        long issued = readAudit(cluster).currencies().get("EUR").issued();
        assertThat(issued).isGreaterThanOrEqualTo(amount);
        assertAll(() -> assertThat(issued).isLessThanOrEqualTo(Money.MAX_AMOUNT));
    }

    @Test
    @ExpectedToFail(value = "K5", withExceptions = MultipleFailuresError.class)
    void repeatsALostCreditAfterManyNewAccounts() {
        var largeCluster = new TestCluster(1_000);
        largeCluster.createAccount(PAYER, null, 1_000);
        largeCluster.createAccount(PAYEE, null, 0);
        Runnable rollback = largeCluster.prepareRollback(1);
        largeCluster.runSaga(createRequest("key", PAYEE, 30, false));
        rollback.run();
        largeCluster.applyEntry(1, replica -> {
            long account = PAYEE;
            for (int count = 0; count <= 65_536; count++) {
                account = TestCluster.findAccountId(1, account + 1);
                replica.machine.applyWrite(
                        Principal.OPERATOR, new CreateAccount(account, "EUR", null, 0, Limits.NONE), false);
            }
        });

        largeCluster.reconcileShards();
        largeCluster.deliverAllMessages();

        long balance = largeCluster.getAccount(PAYEE).balance();
        assertThat(balance + 30 * readAudit(largeCluster).losses().count()).isEqualTo(30);
        assertAll(() -> assertThat(balance).isEqualTo(30));
    }

    private void issueAmount(long account, long amount) {
        var creation = new CreateAccount(account, "EUR", null, amount, Limits.NONE);
        cluster.submitRequest(creation);
        cluster.deliverAllMessages();
        cluster.submitRequest(creation);
    }

    private void recoverCluster(Runnable rollback) {
        rollback.run();
        cluster.reconcileShards();
        cluster.deliverAllMessages();
    }

    private static Response.Audit readAudit(TestCluster auditedCluster) {
        return (Response.Audit) auditedCluster.queryCut(new GetAudit(true));
    }
}
