package io.sagaledger.model.operation.transfer;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Executes the request of a refund or a recall: reads the original on its shard, then its refund total on its payee's shard, and writes there. */
abstract sealed class ReturnCall permits RefundCall, RecallCall {
    final RouteCall call;
    final String key;
    final TransferId originalId;
    final @Nullable String reference;
    final TransferAttributes attributes;
    final int shardCount;

    ReturnCall(RequestFields fields, RouteCall call) {
        this.call = call;
        key = fields.getKeySpelling();
        reference = CreateTransfer.parseReference(fields);
        attributes = TransferAttributes.ofRefund(fields.getMetadata(), FieldParsers.parseOptionalReasonCode(fields));
        originalId = FieldParsers.parseTransferId(fields);
        shardCount = fields.getShardCount();
    }

    /** Ends the call and returns true if the caller may not return {@code original}. */
    abstract boolean tryRefuseOriginal(Response.Transfer original);

    abstract Request wrapTotalRead(GetRefundTotal read);

    abstract Request createWrite(Response.Transfer original, long finishedAtMillis, Response.RefundTotal total);

    /** Ends the call after retention has deleted {@code original}'s refund total, or if it is null the original itself. The request may be a retry. */
    abstract void findEarlierRequest(Response.@Nullable Transfer original);

    void submitWrite(Response.Transfer original, Request write) {
        call.submitRequest(write);
    }

    final void startCall() {
        call.setRestartAction(() -> readOriginal(true));
        readOriginal(false);
    }

    /** A terminal transfer never changes, so a local read of one is sufficient. Any other local result is confirmed. */
    private void readOriginal(boolean confirmed) {
        call.submitRequest(call.getPrincipal(), new GetRefundOriginal(originalId, confirmed), response -> {
            if (response instanceof Response.RefundOriginal(Response.Transfer original, long payeeGeneration)
                    && (confirmed || original.state().isTerminal())) {
                if (!tryRefuseOriginal(original)) {
                    readTotal(original, payeeGeneration, confirmed);
                }
            } else if (!confirmed) {
                readOriginal(true);
            } else if (Problems.isTransferNotFound(response)) {
                findEarlierRequest(null);
            } else {
                call.sendView(response);
            }
        });
    }

    private void readTotal(Response.Transfer original, long payeeGeneration, boolean confirmed) {
        Request read = wrapTotalRead(GetRefundTotal.of(original, payeeGeneration, confirmed));
        call.submitRequest(call.getPrincipal(), read, response -> {
            if (response instanceof Response.RefundTotal total) {
                submitWrite(
                        original,
                        createWrite(original, original.steps().getLast().timeMillis(), total));
            } else if (!confirmed) {
                readOriginal(true);
            } else if (Problems.isTransferNotFound(response)) {
                findEarlierRequest(original);
            } else {
                call.sendView(response);
            }
        });
    }

    /** Returns why {@code original} has no money to return, or null. {@code action} is {@code refund} or {@code recall}. */
    static Response.@Nullable Problem checkOriginal(Response.Transfer original, String action) {
        if (original.payer() == 0 || original.kind().changesIssuance()) {
            return new Response.Problem(
                    ErrorCode.INVALID_STATE, "a deposit, withdrawal or fee sweep cannot be %sed".formatted(action));
        }
        if (original.state() != TransferState.COMPLETED) {
            return new Response.Problem(
                    ErrorCode.INVALID_STATE,
                    "a %s needs state=completed, but the transfer has state=%s"
                            .formatted(action, original.state().name().toLowerCase(Locale.ROOT)));
        }
        return null;
    }

    static Response.Problem createKindProblem(Response.Transfer original, String action) {
        return new Response.Problem(
                ErrorCode.INVALID_STATE,
                "a transfer with kind=%s cannot be %sed"
                        .formatted(original.kind().name().toLowerCase(Locale.ROOT), action));
    }

    /** Reads every shard, and passes the first response that is no problem to {@code callback}. Without one, it ends the call. */
    final void searchShards(IntFunction<Request> readFactory, Consumer<Response> callback) {
        ShardSearch.searchShards(call, shardCount, readFactory, response -> {
            if (response.isProblem()) {
                call.sendView(response);
            } else {
                callback.accept(response);
            }
        });
    }
}
