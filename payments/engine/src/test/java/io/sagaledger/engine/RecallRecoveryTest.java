package io.sagaledger.engine;

import static io.sagaledger.engine.RecallFixture.AMOUNT;
import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.loss.BeginLossBooking;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.replica.machine.Principal;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The shard of a recall loses entries after the credit of its return. */
class RecallRecoveryTest {
    private static final int RECALL_SHARD = TestCluster.SHARDING.getShard(PAYEE);

    private final TestCluster cluster = new TestCluster(1, KeyHasher.createSeeded(1));
    private final RecallFixture fixture = new RecallFixture(cluster, PAYEE);

    @Test
    void completesARecallWhoseAcceptWasLost() {
        Response.Transfer recall = fixture.openRecall("recall");
        Runnable rollback = cluster.prepareRollback(RECALL_SHARD);
        fixture.acceptRecall(recall, 200);
        recoverCluster(rollback);

        assertThat(cluster.runSaga(new RejectHold(recall.id())).capturedAmount())
                .isEqualTo(200);
        fixture.assertReturnedAmount(200);
        assertThat(fixture.openRecall("rest").amount()).isEqualTo(300);
    }

    @Test
    void staysOpenUntilItsPayerCanRepeatTheLostDebit() {
        Response.Transfer recall = fixture.openRecall("recall");
        cluster.submitRequest(new Withdraw(PAYEE, "cash", AMOUNT));
        Runnable rollback = cluster.prepareRollback(RECALL_SHARD);
        cluster.submitRequest(new Deposit(PAYEE, "funds", AMOUNT));
        fixture.acceptRecall(recall, 200);
        recoverCluster(rollback);

        assertProblem(fixture.acceptRecall(recall, 200), ErrorCode.INVALID_STATE);
        cluster.submitRequest(new Deposit(PAYEE, "funds", AMOUNT));
        assertThat(((Response.Transfer) fixture.acceptRecall(recall, 0)).capturedAmount())
                .isEqualTo(200);
        fixture.assertReturnedAmount(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"recall", "another key"})
    void repeatsOnlyTheDebitIfTheWholeRecallWasLost(String key) {
        Runnable rollback = cluster.prepareRollback(RECALL_SHARD);
        fixture.acceptRecall(fixture.openRecall("recall"), 0);
        recoverCluster(rollback);

        Response.Transfer retry = fixture.openRecall(key);

        assertThat(retry.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(fixture.requestRecall(key)).isEqualTo(retry);
        fixture.assertReturnedAmount(AMOUNT);
    }

    @Test
    void refusesAnAcceptUntilARefundThatLostItsDebitIsRetried() {
        Response.Transfer recall = fixture.openRecall("recall");
        Runnable rollback = cluster.prepareRollback(RECALL_SHARD);
        fixture.requestRefund(fixture.original.id(), "a", 200);
        recoverCluster(rollback);

        assertProblem(fixture.acceptRecall(recall, 0), ErrorCode.INVALID_STATE);
        fixture.requestRefund(fixture.original.id(), "a", 200);
        assertProblem(fixture.acceptRecall(recall, 0), ErrorCode.INVALID_STATE);
        fixture.acceptRecall(recall, 300);
        fixture.assertReturnedAmount(AMOUNT);
    }

    @Test
    void movesNoMoneyAfterTheOperatorHasBookedTheLostDebit() {
        Runnable rollback = cluster.prepareRollback(RECALL_SHARD);
        Response.Transfer lost = fixture.openRecall("recall");
        fixture.acceptRecall(lost, 200);
        recoverCluster(rollback);
        new TestRouteCall(
                        cluster,
                        Principal.OPERATOR,
                        BeginLossBooking.SPEC,
                        Map.of(Field.ID, lost.id().toApiString(), Field.ACCOUNT, PAYEE))
                .awaitResult();

        assertThat(fixture.openRecall("recall").capturedAmount()).isEqualTo(200);
        fixture.assertReturnedAmount(200);
        assertThat(fixture.openRecall("rest").amount()).isEqualTo(300);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsOnceIfAPaymentReturnThatLostItsDebitIsRepeated(boolean isRecallLost) {
        Runnable rollbackOfRecall = cluster.prepareRollback(RECALL_SHARD);
        fixture.openRecall("recall");
        Runnable rollbackOfAccept = cluster.prepareRollback(RECALL_SHARD);
        sendPaymentReturn("R1", 200);
        recoverCluster(isRecallLost ? rollbackOfRecall : rollbackOfAccept);

        fixture.openRecall("recall");
        sendPaymentReturn("R1", 200);

        fixture.assertReturnedAmount(200);
        fixture.openRecall("second");
        sendPaymentReturn("R1", 200);
        fixture.assertReturnedAmount(200);
        sendPaymentReturn("R2", 100);
        fixture.assertReturnedAmount(300);
    }

    @Test
    @ExpectedToFail(value = "F780", withExceptions = MultipleFailuresError.class)
    void paysAnotherReturnWithTheAmountOfALostAccept() {
        fixture.openRecall("recall");
        Runnable rollback = cluster.prepareRollback(RECALL_SHARD);
        sendPaymentReturn("R1", 200);
        recoverCluster(rollback);
        sendPaymentReturn("R1", 200);
        fixture.assertReturnedAmount(200);

        sendPaymentReturn("R2", 200);

        long balance = cluster.getAccount(PAYEE).balance();
        assertAll(() -> assertThat(balance).isEqualTo(AMOUNT - 400));
    }

    @Test
    void returnsOnceIfAPaymentReturnRepairsItsRecall() {
        fixture.openRecall("recall");
        cluster.submitRequest(new Withdraw(PAYEE, "cash", AMOUNT));
        Runnable rollback = cluster.prepareRollback(RECALL_SHARD);
        cluster.submitRequest(new Deposit(PAYEE, "funds", AMOUNT));
        sendPaymentReturn("R1", 200);
        recoverCluster(rollback);

        cluster.submitRequest(new Deposit(PAYEE, "funds", AMOUNT));
        sendPaymentReturn("R1", 200);

        fixture.assertReturnedAmount(200);
    }

    private void sendPaymentReturn(String returnId, long amount) {
        Map<Field, Object> fields = Map.of(
                Field.ID, fixture.original.id().toApiString(), Field.KEY, "pacs.004 " + returnId, Field.AMOUNT, amount);
        assertThat(new TestRouteCall(cluster, fixture.shop, CreateRefund.SPEC, fields).awaitResult())
                .isInstanceOf(Response.Transfer.class);
    }

    private void recoverCluster(Runnable rollback) {
        rollback.run();
        cluster.reconcileShards();
        cluster.deliverAllMessages();
    }
}
