package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SHARDING;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.issuance.IssuanceAllowance;
import io.sagaledger.ledger.Money;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.Withdraw;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class IssuanceTest {
    private static final int MAX_STEP_COUNT = 20_000;

    @Test
    void issuesExactlyTheCapAndReissuesWhatAnotherShardWithdrew() {
        TestCluster cluster = new TestCluster();
        assertThat(submitAfterBorrowing(cluster, new CreateAccount(PAYER, "EUR", null, Money.MAX_AMOUNT, Limits.NONE)))
                .isInstanceOf(Response.Account.class);
        CreateAccount creation = new CreateAccount(PAYEE, "EUR", null, 1, Limits.NONE);
        assertProblem(submitAfterBorrowing(cluster, creation), ErrorCode.INVALID_REQUEST);

        cluster.submitRequest(new Withdraw(PAYER, "key", 1));
        assertThat(submitAfterBorrowing(cluster, creation)).isInstanceOf(Response.Account.class);
        assertThat(cluster.auditTotals()).isEqualTo(Money.MAX_AMOUNT);
    }

    @Test
    void grantsOneSurplusPerBurstOfClaims() {
        TestCluster cluster = new TestCluster();
        long initialAllowance = IssuanceAllowance.getInitialAllowance(SHARDING);
        cluster.createAccount(PAYER, null, initialAllowance);
        for (int index = 0; index < 20; index++) {
            assertThat(cluster.submitRequest(new Deposit(PAYER, "key" + index, 1)))
                    .isNull();
        }
        cluster.deliverAllMessages();

        // One surplus is half of initialAllowance, so it covers only the first of these deposits.
        assertThat(cluster.submitRequest(new Deposit(PAYER, "first", initialAllowance / 3)))
                .isNotNull();
        assertThat(cluster.submitRequest(new Deposit(PAYER, "second", initialAllowance / 3)))
                .isNull();
    }

    @Property(tries = 60)
    void competingDepositsFinishAndAreDeniedOnlyAboveTheCap(@ForAll Random random) {
        TestCluster cluster = new TestCluster(5);
        List<Deposit> pending = new ArrayList<>();
        for (long account = 1; account <= 8; account++) {
            cluster.createAccount(account, null, 0);
            pending.add(new Deposit(account, "key", 1 + random.nextLong(Money.MAX_AMOUNT >> random.nextInt(4))));
        }
        // This client does not resubmit, so a reservation for it must expire.
        cluster.submitRequest(pending.removeLast());

        for (int step = 0; step < MAX_STEP_COUNT && !pending.isEmpty(); step++) {
            cluster.advanceTime(10);
            cluster.deliverMessage(random.nextInt(SHARDING.getGroupCount()));
            Deposit deposit = pending.get(random.nextInt(pending.size()));
            if (cluster.submitRequest(deposit) instanceof Response.Transfer result) {
                pending.remove(deposit);
                long issued = cluster.auditTotals();
                assertThat(issued).isLessThanOrEqualTo(Money.MAX_AMOUNT);
                if (result.reason() != null) {
                    assertThat(issued + deposit.amount()).isGreaterThan(Money.MAX_AMOUNT);
                }
            }
        }
        assertThat(pending).isEmpty();
    }

    private static Response submitAfterBorrowing(TestCluster cluster, Request request) {
        assertThat(cluster.submitRequest(request)).isNull();
        cluster.deliverAllMessages();
        return cluster.submitRequest(request);
    }
}
