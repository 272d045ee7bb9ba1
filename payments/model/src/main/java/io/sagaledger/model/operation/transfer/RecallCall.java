package io.sagaledger.model.operation.transfer;

import io.sagaledger.model.IsoData;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import org.jspecify.annotations.Nullable;

/** Executes a recall request. */
final class RecallCall extends ReturnCall {
    static final String ACTION = "recall";

    private final long timeoutMillis;

    RecallCall(RequestFields fields, RouteCall call) {
        super(fields, call);
        if (attributes.refundReasonCode() == null) {
            throw fields.createInvalidField(Field.REASON_CODE, "is required");
        }
        timeoutMillis = fields.getIntegerOrDefault(
                Field.TIMEOUT_MS, 1, CreateTransfer.MAX_HOLD_TIMEOUT_MILLIS, CreateRecall.DEFAULT_TIMEOUT_MILLIS);
    }

    @Override
    boolean tryRefuseOriginal(Response.Transfer original) {
        Response.Problem problem =
                original.payer() != 0 && !call.getPrincipal().canAccess(original.payerParticipantId())
                        ? Problems.NOT_PAYER
                        : checkOriginal(original, ACTION);
        if (problem == null && original.kind().returnsOriginal()) {
            problem = createKindProblem(original, ACTION);
        }
        if (problem != null) {
            call.sendView(problem);
        }
        return problem != null;
    }

    @Override
    Request wrapTotalRead(GetRefundTotal read) {
        return new GetRecallTotal(read, key);
    }

    @Override
    Request createWrite(Response.Transfer original, long finishedAtMillis, Response.RefundTotal total) {
        return new CreateRecall(
                original.payee(),
                key,
                original.payer(),
                original.payerParticipantId(),
                original.id(),
                original.capturedAmount(),
                finishedAtMillis,
                total,
                timeoutMillis,
                reference,
                attributes.withIso(IsoData.ofReturn(original, null)));
    }

    /** Any earlier recall of the payment names its parties, with which the shard compares the key. */
    @Override
    void findEarlierRequest(Response.@Nullable Transfer original) {
        searchShards(shard -> new FindRecall(shard, originalId, Long.MAX_VALUE), response -> {
            call.submitRequest(CreateRecall.createRetry(
                    (Response.Transfer) response, originalId, key, timeoutMillis, reference, attributes));
        });
    }
}
