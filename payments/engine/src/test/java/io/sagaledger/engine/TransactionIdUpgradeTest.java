package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Reason;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transaction ids at feature level 5, and across the finalization of level 6. */
class TransactionIdUpgradeTest {
    private static final long OTHER_PAYER = TestCluster.findAccountId(2, 100);
    private static final long AMOUNT = 100;

    private final TestCluster cluster = TestCluster.createAtLevel(FeatureLevel.LEVEL_5);
    private final Principal sender = cluster.createParticipant("sender", null);
    private final Principal receiver = cluster.createParticipant("receiver", null);

    @BeforeEach
    void createAccounts() {
        cluster.createAccount(PAYER, "sender", 1_000);
        cluster.createAccount(OTHER_PAYER, "sender", 1_000);
        cluster.createAccount(PAYEE, "receiver", 0);
    }

    @Test
    void sendsNoClaimForAnotherBanksAccountAtLevel5() {
        startPayment(sender, PAYER).awaitTransfer();

        assertProblem(startPayment(receiver, OTHER_PAYER).runUntilIdle(), ErrorCode.FORBIDDEN);

        assertThat(startPayment(sender, OTHER_PAYER).awaitTransfer().reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION);
        cluster.assertBalances(PAYEE, AMOUNT, 0);
    }

    @Test
    void paysOnceIfTheFinalizationSeparatesAGrantFromItsTransfer() {
        TestWorker worker = startPayment(sender, PAYER).executeRequest(ClaimTransaction.class);
        cluster.deliverAllMessages();
        cluster.activateLevel(FeatureLevel.LEVEL_6);

        assertThat(worker.awaitTransfer().state()).isEqualTo(TransferState.COMPLETED);
        assertThat(startPayment(sender, OTHER_PAYER).awaitTransfer().reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION);
        cluster.assertBalances(PAYEE, AMOUNT, 0);
    }

    private TestWorker startPayment(Principal caller, long payer) {
        return new TestWorker(
                cluster,
                caller,
                new CreateTransfer(payer, "TX-1", PAYEE, AMOUNT, TIMEOUT_MILLIS, null, false, true)
                        .withOptions(null, TransferAttributes.NONE.withTransactionIdState(TransactionIdState.PRESENT)));
    }
}
