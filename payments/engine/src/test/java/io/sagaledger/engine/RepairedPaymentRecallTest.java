package io.sagaledger.engine;

import static io.sagaledger.engine.RecoveryFixture.AMOUNT;
import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.View;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.transfer.CreateRecall;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.FeatureLevel;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The refunds of a payment whose missing debit was retried are counted under its lost id. */
class RepairedPaymentRecallTest {
    @ParameterizedTest
    @CsvSource({"5, 92", "6, 92", "6, 397"})
    void refusesTheRecallOfARefundedPayment(int levelOfRepair, int ageDays) {
        var fixture = new RecoveryFixture(TestCluster.createAtLevel(levelOfRepair));
        TestCluster cluster = fixture.cluster;
        CreateTransfer request = createRequest("key", PAYEE, AMOUNT, false);
        fixture.loseWrites(0, () -> cluster.runSaga(request));
        String id = cluster.runSaga(request).id().toApiString();
        Map<Field, Object> refund = Map.of(Field.ID, id, Field.KEY, "refund", Field.AMOUNT, AMOUNT);
        new TestRouteCall(cluster, fixture.receiver, CreateRefund.SPEC, refund).awaitResult();
        cluster.assertBalances(PAYEE, 0, 0);
        cluster.activateLevel(FeatureLevel.LATEST);
        fixture.advanceLogs(Duration.ofDays(ageDays));

        Map<Field, Object> recall = Map.of(Field.ID, id, Field.KEY, "recall", Field.REASON_CODE, "FRAD");
        View result = new TestRouteCall(cluster, fixture.sender, CreateRecall.SPEC, recall).awaitResult();

        assertProblem((Response) result, ErrorCode.INVALID_STATE);
    }
}
