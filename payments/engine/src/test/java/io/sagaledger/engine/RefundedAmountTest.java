package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.message.StepRequest;
import io.sagaledger.engine.step.SagaDefinitions;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.View;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.api.RowOperation;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RefundedAmountTest {
    private final TestCluster cluster = TestCluster.createAtLevel(FeatureLevel.LEVEL_2);
    private final List<Request> reads = new ArrayList<>();
    private int keyCount;

    @BeforeEach
    void createAccounts() {
        List.of(PAYER, PAYEE, SAME_SHARD_PAYEE).forEach(account -> cluster.createAccount(account, null, 1_000));
    }

    @Test
    void countsOnlyCompletedRefunds() {
        cluster.activateLevel(FeatureLevel.LATEST);
        Response.Transfer payment = createPayment(PAYEE);
        createRefund(payment, 30);
        createRefund(payment, 71);
        cluster.submitRequest(cluster.createRefund("compensated", payment, 20));
        assertThat(readRefundedAmount(payment)).isEqualTo(30);

        cluster.submitRequest(new UpdateAccount(PAYER, AccountStatus.CLOSED, null));
        cluster.deliverAllMessages();
        cluster.submitRequest(new UpdateAccount(PAYER, AccountStatus.OPEN, null));
        createRefund(payment, 5);
        assertThat(readRefundedAmount(payment)).isEqualTo(35);
    }

    @Test
    void readsOneShardForATransferThatIsNewerThanTheLastRefundToItsPayer() {
        cluster.activateLevel(FeatureLevel.LATEST);
        Response.Transfer refunded = createPayment(SAME_SHARD_PAYEE);
        createRefund(refunded, 30);

        assertThat(readRefundedAmount(createPayment(PAYEE))).isZero();
        assertThat(reads).hasExactlyElementsOfTypes(GetTransfer.class, FindTransfer.class);
        assertThat(readRefundedAmount(refunded)).isEqualTo(30);
    }

    @Test
    void findsRefundsOfLevel2InTheHistoryAfterARestart() {
        Response.Transfer payment = createPayment(PAYEE);
        Response.Transfer unrefunded = createPayment(PAYEE);
        createRefund(payment, 30);
        cluster.activateLevel(FeatureLevel.LATEST);
        cluster.advanceTime(61_000);
        createRefund(createPayment(PAYEE), 1);
        cluster.getOwner(0).restartFromSnapshot();

        assertThat(readRefundedAmount(payment)).isEqualTo(30);
        assertThat(readRefundedAmount(unrefunded)).isZero();
    }

    @Test
    void findsARefundWhoseCreditMessageOfLevel2NamesNoDefinition() {
        Response.Transfer payment = createPayment(PAYEE);
        cluster.submitRequest(cluster.createRefund("refund", payment, 30));
        var outbox = cluster.getOwner(1).outbox;
        var credit = (StepRequest)
                MessageCodec.readMessage(new ByteReader(outbox.remove().bytes()));
        // Level2StepMessages gives every credit the definition of a hold.
        StepRequest decoded = StepRequest.create(SagaDefinitions.HOLD.getCode(), Step.Name.CREDIT, 1, credit.getId(1))
                .setTerms(PAYEE, PAYER, credit.getCurrencyNumber(), 30);
        cluster.applyEntry(0, replica -> replica.machine.applyMessage(1, decoded));
        cluster.deliverAllMessages();
        cluster.activateLevel(FeatureLevel.LATEST);

        assertThat(readRefundedAmount(payment)).isEqualTo(30);
    }

    @Test
    void findsTheRefundsOfATransferThatARetryCompletedUnderAnotherId() {
        cluster.activateLevel(FeatureLevel.LATEST);
        Runnable rollback = cluster.prepareRollback(0);
        CreateTransfer request = createRequest("key", PAYEE, 100, false);
        Response.Transfer lost = cluster.runSaga(request);
        rollback.run();
        cluster.reconcileShards();
        Response.Transfer retried = cluster.runSaga(request);
        createRefund(retried.withId(lost.id()), 30);

        assertThat(retried.id()).isNotEqualTo(lost.id());
        assertThat(readRefundedAmount(retried)).isEqualTo(30);
    }

    private Response.Transfer createPayment(long payee) {
        return cluster.runSaga(createRequest("key-" + ++keyCount, payee, 100, false));
    }

    private void createRefund(Response.Transfer original, long amount) {
        cluster.runSaga(cluster.createRefund("key-" + ++keyCount, original, amount));
    }

    /** Checks that the reads by id and by key agree. */
    private long readRefundedAmount(Response.Transfer transfer) {
        long amount = executeRead(new GetTransfer(transfer.id(), true, true));
        assertThat(executeRead(new FindTransfer(PAYER, transfer.packedKey(), true, true)))
                .isEqualTo(amount);
        return amount;
    }

    private long executeRead(Request read) {
        List<View> views = new ArrayList<>();
        var call = new RouteCall() {
            @Override
            public Principal getPrincipal() {
                return Principal.OPERATOR;
            }

            @Override
            public void submitRequest(Principal principal, Request request, Consumer<Response> callback) {
                reads.add(request);
                callback.accept(cluster.submitRequest(principal, request));
            }

            @Override
            public void submitRequest(Request request) {
                submitRequest(getPrincipal(), request, this::sendView);
            }

            @Override
            public void sendView(View view) {
                views.add(view);
            }
        };
        call.submitRequest(call.getPrincipal(), read, response -> ((RowOperation) read).continueCall(response, call));
        assertThat(views).singleElement().isInstanceOfAny(Response.Transfer.class, View.RefundedTransfer.class);
        return views.getFirst() instanceof View.RefundedTransfer refunded ? refunded.refundedAmount() : 0;
    }
}
