package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.model.Losses;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.replica.machine.EndpointCall;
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

    private void recoverCluster(Runnable rollback) {
        rollback.run();
        cluster.reconcileShards();
        cluster.deliverAllMessages();
    }

    private static Response.Audit readAudit(TestCluster auditedCluster) {
        return (Response.Audit) auditedCluster.queryCut(new GetAudit(true));
    }
}
