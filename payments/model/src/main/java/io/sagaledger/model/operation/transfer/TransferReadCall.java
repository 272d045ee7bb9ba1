package io.sagaledger.model.operation.transfer;

import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.View;
import io.sagaledger.model.api.RouteCall;
import java.util.function.Consumer;

/** Executes the read of a transfer. If it may have refunds, a second read gets their total from the payee's shard. */
public final class TransferReadCall {
    private TransferReadCall() {}

    /** {@code read} is a {@link GetTransfer} or a {@link FindTransfer} that detects refunds. */
    public static void readTransfer(Request read, RouteCall call, Consumer<View> callback) {
        call.submitRequest(
                call.getPrincipal(), read, response -> addRefundedAmount(response, read.confirmed(), call, callback));
    }

    /** Continues after the first read has got {@code response}. */
    public static void addRefundedAmount(
            Response response, boolean confirmed, RouteCall call, Consumer<View> callback) {
        if (response instanceof Response.RefundCandidate(Response.Transfer transfer, TransferId creditId)) {
            call.submitRequest(
                    call.getPrincipal(),
                    new GetRefundedAmount(
                            transfer.payee(), creditId, GetRefundTotal.getCreditMillis(transfer), confirmed),
                    total -> callback.accept(createView(transfer, total, confirmed)));
        } else {
            callback.accept(response);
        }
    }

    /** A local read shows the outcome even if the payee's shard fails. A total that retention has deleted is unknown in any read. */
    private static View createView(Response.Transfer transfer, Response response, boolean confirmed) {
        if (confirmed && response instanceof Response.Problem && !Problems.isTransferNotFound(response)) {
            return response;
        }
        return new View.RefundedTransfer(
                transfer,
                response instanceof Response.RefundTotal total ? total.amount() : View.RefundedTransfer.UNKNOWN_AMOUNT);
    }
}
