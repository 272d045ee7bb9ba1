package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.fee.GetAccruedFees;
import io.sagaledger.model.operation.fee.SweepFees;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Principal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FeeTest {
    private static final long FEE_ACCOUNT = TestCluster.findAccountId(2, 900);

    private final TestCluster cluster = new TestCluster();
    private final Principal payeeBank = cluster.createParticipant("payee", null);
    private Response.Transfer payment;

    @BeforeEach
    void payWithFee() {
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(25, 0)));
        cluster.createAccount(PAYER, null, 10_000);
        cluster.createAccount(PAYEE, "payee", 0);
        cluster.createAccount(FEE_ACCOUNT, null, 0);
        payment = cluster.runSaga(createRequest("payment", PAYEE, 4_000, false));
    }

    @Test
    void refundsAllOfAPaymentWithoutFeeOrLimit() {
        cluster.submitRequest(new UpdateAccount(PAYEE, null, new Limits(100, 100)));

        Response.Transfer refund = refundPayment(payeeBank, "refund");

        assertThat(refund.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(refund.fee()).isZero();
        cluster.assertBalances(PAYEE, 0, 0);
        cluster.submitRequest(new Deposit(PAYEE, "deposit", 125));
        assertThat(cluster.runSaga(new CreateTransfer(PAYEE, "limit", PAYER, 100, 1_000, null, false, true))
                        .state())
                .isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void letsOnlyTheOperatorRefundFromAFrozenAccount() {
        cluster.submitRequest(new UpdateAccount(PAYEE, AccountStatus.FROZEN, null));

        assertThat(refundPayment(payeeBank, "bank").reason()).isEqualTo(Reason.PAYER_FROZEN);
        assertThat(refundPayment(Principal.OPERATOR, "operator").state()).isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void conservesMoneyAtEveryCommitOfTwoConcurrentSweeps() {
        cluster.createAccount(SAME_SHARD_PAYEE, null, 0);
        cluster.runSaga(new CreateTransfer(PAYEE, "second", PAYER, 10, 1_000, null, false, true));
        assertThat(getAccruedFees()).isEqualTo(50);

        var first = cluster.startRequest(Principal.OPERATOR, new SweepFees(FEE_ACCOUNT, "key", "EUR"));
        var second = cluster.startRequest(Principal.OPERATOR, new SweepFees(SAME_SHARD_PAYEE, "key", "EUR"));
        for (int round = 0; round < 20; round++) {
            cluster.deliverMessage(round % 3);
            assertThat(cluster.auditTotals()).isEqualTo(10_000);
            assertThat(getAccruedFees()
                            + cluster.getAccount(FEE_ACCOUNT).balance()
                            + cluster.getAccount(SAME_SHARD_PAYEE).balance())
                    .isEqualTo(50);
        }

        assertThat(getAccruedFees()).isZero();
        cluster.assertBalances(FEE_ACCOUNT, ((Response.Transfer) first.getNow(null)).amount(), 0);
        cluster.assertBalances(SAME_SHARD_PAYEE, ((Response.Transfer) second.getNow(null)).amount(), 0);
    }

    @Test
    void sweepsOncePerKeyAndOnlyIntoAnOpenAccountOfTheCurrency() {
        assertProblem(cluster.submitRequest(new SweepFees(FEE_ACCOUNT, "key", "USD")), ErrorCode.INVALID_REQUEST);
        assertProblem(cluster.submitRequest(payeeBank, new SweepFees(PAYEE, "key", "EUR")), ErrorCode.FORBIDDEN);
        cluster.submitRequest(new UpdateAccount(PAYEE, AccountStatus.CLOSED, null));
        assertThat(cluster.runSaga(new SweepFees(PAYEE, "key", "EUR")).reason()).isEqualTo(Reason.PAYEE_CLOSED);

        Response.Transfer sweep = cluster.runSaga(new SweepFees(FEE_ACCOUNT, "key", "EUR"));
        cluster.runSaga(createRequest("later", FEE_ACCOUNT, 1, false));

        assertThat(cluster.runSaga(new SweepFees(FEE_ACCOUNT, "key", "EUR"))).isEqualTo(sweep);
        assertThat(cluster.listEntries(FEE_ACCOUNT))
                .extracting(AccountEntry::amount)
                .containsExactly(25L, 1L);
        assertThat(getAccruedFees()).isEqualTo(25);
    }

    private long getAccruedFees() {
        return ((Response.AccruedFees) cluster.queryCut(new GetAccruedFees("EUR"))).amount();
    }

    private Response.Transfer refundPayment(Principal principal, String key) {
        return (Response.Transfer) cluster.awaitResponse(
                principal,
                new CreateRefund(
                        PAYEE,
                        key,
                        PAYER,
                        4_000,
                        payment.id(),
                        4_000,
                        payment.steps().getLast().timeMillis()));
    }
}
