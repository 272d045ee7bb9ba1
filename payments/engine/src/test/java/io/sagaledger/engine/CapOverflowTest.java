package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.cap.GetExposures;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.math.BigInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class CapOverflowTest {
    private static final long AMOUNT = (1L << 53) - 1;

    /** The position passes 2^63. The creditor's cap precedes the payments, and the debtor's follows them. */
    private static final int PAYMENT_COUNT = 1_025;

    private TestCluster cluster;
    private int keyCount;

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.LEVEL_5, FeatureLevel.LEVEL_6})
    void countsAnExposureBeyond64Bits(int initialLevel) {
        exceed64Bits(initialLevel);
        BigInteger position = BigInteger.valueOf(AMOUNT).multiply(BigInteger.valueOf(PAYMENT_COUNT));

        assertThat(((Response.Exposures) cluster.queryCut(new GetExposures(null))).listExposures())
                .map(exposure -> String.valueOf(exposure.getAmount()))
                .containsExactly(position.negate().toString(), position.toString());
        if (initialLevel < FeatureLevel.LEVEL_6) {
            cluster.activateLevel(FeatureLevel.LEVEL_6);
            cluster.changeSettings(new PutCap("debtor", "EUR", 1L));
            cluster.changeSettings(new PutCap("creditor", "EUR", 1L));
        }
        assertThat(runTransfer(PAYER, SAME_SHARD_PAYEE, 1).reason()).isEqualTo(Reason.NET_DEBIT_CAP_EXCEEDED);
        assertThat(runTransfer(SAME_SHARD_PAYEE, PAYER, 1).state()).isEqualTo(TransferState.COMPLETED);
    }

    @Test
    @ExpectedToFail(value = "F997", withExceptions = MultipleFailuresError.class)
    void correctsAWrappedPoolAtTheActivationOfLevel6() {
        exceed64Bits(FeatureLevel.LEVEL_5);
        cluster.activateLevel(FeatureLevel.LEVEL_6);

        Reason reason = runTransfer(PAYER, SAME_SHARD_PAYEE, 1).reason();

        assertAll(() -> assertThat(reason).isEqualTo(Reason.NET_DEBIT_CAP_EXCEEDED));
    }

    private void exceed64Bits(int initialLevel) {
        cluster = TestCluster.createAtLevel(initialLevel);
        cluster.createParticipant("debtor", null);
        cluster.createParticipant("creditor", null);
        cluster.createAccount(PAYER, "debtor", 0);
        cluster.createAccount(SAME_SHARD_PAYEE, "creditor", 0);
        cluster.changeSettings(new PutCap("creditor", "EUR", 0L));
        for (int count = 0; count < PAYMENT_COUNT; count++) {
            depositAmount(PAYER, AMOUNT);
            assertThat(runTransfer(PAYER, SAME_SHARD_PAYEE, AMOUNT).state()).isEqualTo(TransferState.COMPLETED);
            cluster.awaitResponse(Principal.OPERATOR, new Withdraw(SAME_SHARD_PAYEE, "key-" + keyCount++, AMOUNT));
        }
        depositAmount(PAYER, 1);
        depositAmount(SAME_SHARD_PAYEE, 1);
        cluster.changeSettings(new PutCap("debtor", "EUR", 0L));
    }

    private void depositAmount(long account, long amount) {
        var deposit = new Deposit(account, "key-" + keyCount++, amount);
        // The shard may first have to borrow allowance.
        Response response = cluster.awaitResponse(Principal.OPERATOR, deposit);
        assertThat(response != null ? response : cluster.awaitResponse(Principal.OPERATOR, deposit))
                .isInstanceOf(Response.Transfer.class);
    }

    private Response.Transfer runTransfer(long payer, long payee, long amount) {
        return cluster.runSaga(new CreateTransfer(
                payer, "key-" + keyCount++, payee, amount, TestCluster.TIMEOUT_MILLIS, null, false, true));
    }
}
