package io.sagaledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway pauses after some of the requests of a pacs.004, while a repetition of that message runs at another one. */
@ParameterizedClass(name = "level={0}")
@ValueSource(ints = {FeatureLevel.LEVEL_5, FeatureLevel.LEVEL_6})
class PaymentReturnTest {
    private static final long RETURNED_AMOUNT = 100;

    private final RecallFixture fixture;

    PaymentReturnTest(int featureLevel) {
        fixture = new RecallFixture(TestCluster.createAtLevel(featureLevel), TestCluster.PAYEE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void returnsOnceIfARecallOpensDuringThePause(int requestCount) {
        TestRouteCall paused = startReturn(requestCount);

        fixture.openRecall("recall");
        startReturn(0).awaitResult();
        paused.awaitResult();

        fixture.assertReturnedAmount(RETURNED_AMOUNT);
    }

    /** The refund total is the same before and after the pause. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void returnsOnceIfAnEqualRefundIsCompensatedDuringThePause(int requestCount) {
        TestCluster cluster = fixture.cluster;
        cluster.submitRequest(cluster.createRefund("compensated", fixture.original, RETURNED_AMOUNT));
        cluster.submitRequest(new UpdateAccount(TestCluster.PAYER, AccountStatus.CLOSED, null));
        TestRouteCall paused = startReturn(requestCount);
        cluster.submitRequest(new UpdateAccount(TestCluster.PAYER, AccountStatus.OPEN, null));
        fixture.assertReturnedAmount(0);

        fixture.openRecall("recall");
        startReturn(0).awaitResult();
        paused.awaitResult();

        fixture.assertReturnedAmount(RETURNED_AMOUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void returnsOnceIfASecondRecallOpensDuringThePause(int requestCount) {
        fixture.openRecall("first");
        TestRouteCall paused = startReturn(requestCount);

        startReturn(0).awaitResult();
        fixture.cluster.deliverAllMessages();
        fixture.openRecall("second");
        paused.awaitResult();

        fixture.assertReturnedAmount(RETURNED_AMOUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void returnsOnceIfTheRepetitionAcceptsARecallAfterThePause(int requestCount) {
        TestRouteCall first = startReturn(requestCount);
        fixture.openRecall("recall");
        TestRouteCall second = startReturn(4);

        first.awaitResult();
        second.awaitResult();

        fixture.assertReturnedAmount(RETURNED_AMOUNT);
    }

    /** A gateway restarts a call that ends with {@code overloaded}. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void rejectsNoReturnBecauseAnotherAmountAcceptsTheRecallDuringThePause(int requestCount) {
        Response.Transfer recall = fixture.openRecall("recall");
        TestRouteCall paused = startReturn(requestCount);

        fixture.cluster.runSaga(new AcceptHold(recall.id(), 1));

        assertThat(paused.awaitResult())
                .isInstanceOfSatisfying(
                        Response.Problem.class,
                        problem -> assertThat(problem.code()).isEqualTo(ErrorCode.OVERLOADED));
        startReturn(0).awaitResult();
        fixture.assertReturnedAmount(RETURNED_AMOUNT + 1);
    }

    private TestRouteCall startReturn(int requestCount) {
        var call = new TestRouteCall(
                fixture.cluster,
                fixture.shop,
                CreateRefund.SPEC,
                Map.of(
                        Field.ID,
                        fixture.original.id().toApiString(),
                        Field.KEY,
                        "pacs.004 R1",
                        Field.AMOUNT,
                        RETURNED_AMOUNT));
        for (int index = 0; index < requestCount && !call.hasEnded(); index++) {
            call.executeNextRequest();
        }
        return call;
    }
}
