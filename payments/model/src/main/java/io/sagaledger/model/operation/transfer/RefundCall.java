package io.sagaledger.model.operation.transfer;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import org.jspecify.annotations.Nullable;

/** Executes a refund request. */
final class RefundCall extends ReturnCall {
    private static final String ACTION = "refund";

    private final long amount;
    private final long timeoutMillis;

    /** Whether the request is a transaction of a pacs.004. */
    private final boolean isPaymentReturn;

    RefundCall(RequestFields fields, RouteCall call) {
        super(fields, call);
        amount = fields.getPositiveInteger(Field.AMOUNT);
        timeoutMillis = CreateTransfer.parseTimeoutMillis(fields);
        isPaymentReturn = fields.getIsoData() != null;
    }

    @Override
    boolean tryRefuseOriginal(Response.Transfer original) {
        // A transfer that has not reached its payee has no payee's participant yet, and is refused for its state.
        boolean payeeKnown = original.payeeParticipantId() != Response.Transfer.UNKNOWN_PARTICIPANT;
        Response.Problem problem = payeeKnown && !call.getPrincipal().canAccess(original.payeeParticipantId())
                ? Problems.NOT_PAYEE
                : checkOriginal(original, ACTION);
        if (problem != null) {
            call.sendView(problem);
        } else if (original.kind().returnsOriginal()) {
            // Feature levels 1 and 2 allowed the refund of a refund, and its retry gets the original result.
            findEarlierRefund(original.payee(), createKindProblem(original, ACTION));
        }
        return problem != null || original.kind().returnsOriginal();
    }

    @Override
    Request wrapTotalRead(GetRefundTotal read) {
        return read;
    }

    @Override
    Request createWrite(Response.Transfer original, long finishedAtMillis, Response.RefundTotal total) {
        return new CreateRefund(
                original.payee(),
                key,
                original.payer(),
                amount,
                original.id(),
                original.capturedAmount(),
                finishedAtMillis,
                total,
                timeoutMillis,
                reference,
                attributes.withIso(IsoData.ofReturn(original, isPaymentReturn ? key : null)));
    }

    @Override
    void submitWrite(Response.Transfer original, Request write) {
        if (isPaymentReturn) {
            new PaymentReturnCall(call, (CreateRefund) write, GetRefundTotal.getCreditMillis(original))
                    .startCall(shardCount);
        } else {
            call.submitRequest(write);
        }
    }

    /** Only the original's record named the account that scopes the key, so without it every shard is asked for the account. */
    @Override
    void findEarlierRequest(Response.@Nullable Transfer original) {
        if (!isPaymentReturn) {
            findEarlierRefund(original);
            return;
        }
        // A recall can be accepted without its original.
        ShardSearch.searchShards(
                call, shardCount, shard -> new FindRecall(shard, originalId, Long.MAX_VALUE), response -> {
                    if (response instanceof Response.Transfer recall) {
                        new PaymentReturnCall(call, createRetry(recall.payer(), recall.payee()), Long.MAX_VALUE)
                                .startCall(shardCount);
                    } else if (Problems.isTransferNotFound(response)) {
                        findEarlierRefund(original);
                    } else {
                        call.sendView(response);
                    }
                });
    }

    private void findEarlierRefund(Response.@Nullable Transfer original) {
        if (original != null) {
            findEarlierRefund(original.payee(), Problems.TRANSFER_NOT_FOUND);
        } else {
            searchShards(
                    shard -> new FindRefundPayer(shard, originalId, true),
                    total -> findEarlierRefund(((Response.RefundTotal) total).payer(), Problems.TRANSFER_NOT_FOUND));
        }
    }

    /** Answers a retry with its refund. A new key, and another participant's account, get {@code refusal}. */
    private void findEarlierRefund(long payer, Response.Problem refusal) {
        call.submitRequest(call.getPrincipal(), new FindTransfer(payer, key, true), response -> {
            if (response instanceof Response.Transfer stored) {
                call.submitRequest(createRetry(payer, stored.payee()));
            } else {
                boolean hidden = Problems.isTransferNotFound(response)
                        || ((Response.Problem) response).code() == ErrorCode.FORBIDDEN;
                call.sendView(hidden ? refusal : response);
            }
        });
    }

    /** The shard compares a retry and waits for its outcome. No new refund can start, because originalFinishedAtMillis=0 is outside the refund window. */
    private CreateRefund createRetry(long payer, long payee) {
        return new CreateRefund(
                payer,
                key,
                payee,
                amount,
                originalId,
                0,
                0,
                Response.RefundTotal.UNREAD,
                timeoutMillis,
                reference,
                attributes);
    }
}
