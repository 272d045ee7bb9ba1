package io.sagaledger.engine;

import static io.sagaledger.engine.RecallFixture.AMOUNT;
import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.GetRefundedAmount;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Level 1 dropped the refund total of a payment after 92 days, and a recall may be much later. */
class RecallAfterLevel1Test {
    private static final long REFUNDED_AMOUNT = 200;

    private final TestCluster cluster = TestCluster.createAtLevel1();
    private final RecallFixture fixture = new RecallFixture(cluster, PAYEE);

    @BeforeEach
    void refundPartOfOriginal() {
        cluster.runSaga(cluster.createRefund("part", fixture.original, REFUNDED_AMOUNT));
    }

    @Test
    void refusesTheRecallOfAPaymentWhoseTotalWasDropped() {
        upgradeAfterDays(93);

        assertProblem(fixture.requestRecall("recall"), ErrorCode.INVALID_STATE);
    }

    @Test
    void reportsADroppedTotalAsUnknown() {
        upgradeAfterDays(93);
        long creditedAtMillis = fixture.original.steps().getLast().timeMillis();

        assertProblem(
                cluster.submitRequest(new GetRefundedAmount(PAYEE, fixture.original.id(), creditedAtMillis, true)),
                ErrorCode.TRANSFER_NOT_FOUND);
    }

    @Test
    void recallsTheRemainderOfAPaymentWhoseTotalWasMigrated() {
        upgradeAfterDays(91);
        cluster.advanceTime(TimeUnit.DAYS.toMillis(100));

        assertThat(fixture.openRecall("recall").amount()).isEqualTo(AMOUNT - REFUNDED_AMOUNT);
    }

    /** Only another refund on the shard dropped the expired totals. */
    private void upgradeAfterDays(int dayCount) {
        cluster.advanceTime(TimeUnit.DAYS.toMillis(dayCount));
        Response.Transfer other = cluster.runSaga(TestCluster.createRequest("other", PAYEE, 1, false));
        cluster.runSaga(cluster.createRefund("other-refund", other, 1));
        cluster.activateLevel(FeatureLevel.LATEST);
    }
}
