package io.sagaledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.View;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRecall;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.replica.machine.Principal;
import java.util.HashMap;
import java.util.Map;

/** A payment of {@code AMOUNT} from the participant {@code bank} to {@code shop}, and the requests that recall it. */
final class RecallFixture {
    static final long AMOUNT = 500;
    static final long OPENING_BALANCE = 1_000;

    final TestCluster cluster;
    final Principal bank;
    final Principal shop;
    final Response.Transfer original;

    RecallFixture(TestCluster cluster, long payee) {
        this.cluster = cluster;
        bank = cluster.createParticipant("bank", null);
        shop = cluster.createParticipant("shop", null);
        cluster.createAccount(TestCluster.PAYER, "bank", OPENING_BALANCE);
        cluster.createAccount(payee, "shop", 0);
        original = cluster.runSaga(TestCluster.createRequest("payment", payee, AMOUNT, false));
    }

    View requestRecall(Principal caller, TransferId id, String key, Map<Field, Object> options) {
        Map<Field, Object> fields =
                new HashMap<>(Map.of(Field.ID, id.toApiString(), Field.KEY, key, Field.REASON_CODE, "FRAD"));
        fields.putAll(options);
        return new TestRouteCall(cluster, caller, CreateRecall.SPEC, fields).awaitResult();
    }

    Response requestRecall(String key) {
        return (Response) requestRecall(bank, original.id(), key, Map.of());
    }

    Response.Transfer openRecall(String key) {
        return (Response.Transfer) requestRecall(key);
    }

    /** An {@code amount} of 0 accepts all. */
    Response acceptRecall(Response.Transfer recall, long amount) {
        return cluster.awaitResponse(shop, new AcceptHold(recall.id(), amount));
    }

    Response requestRefund(TransferId id, String key, long amount) {
        Map<Field, Object> fields = Map.of(Field.ID, id.toApiString(), Field.KEY, key, Field.AMOUNT, amount);
        return (Response) new TestRouteCall(cluster, Principal.OPERATOR, CreateRefund.SPEC, fields).awaitResult();
    }

    void assertReturnedAmount(long expectedAmount) {
        cluster.deliverAllMessages();
        cluster.assertBalances(original.payer(), OPENING_BALANCE - AMOUNT + expectedAmount, 0);
        cluster.assertBalances(original.payee(), AMOUNT - expectedAmount, 0);
        assertThat(cluster.auditTotals()).isEqualTo(OPENING_BALANCE);
    }
}
