package io.sagaledger.model.operation.transaction;

import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.transfer.TransferReadCall;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the transfer that holds a participant's transaction id: it reads the claim, and then the claim's account. A confirmed
 * {@code transfer_not_found} is final for every request whose deadline precedes the lookup.
 *
 * @param submitter executes a read as the caller, who gets only a transfer that it may see
 * @param participant the participant's name, or null if {@code participantId} selects it
 */
public record TransactionLookup(
        BiConsumer<Request, Consumer<Response>> submitter,
        int participantId,
        @Nullable String participant,
        PackedKey transactionId,
        boolean confirmed) {
    /** Executes {@code GET /v1/transfers} with a {@code transaction_id}. */
    public static void executeRoute(RequestFields fields, RouteCall call) {
        if (fields.hasValue(Field.PAYER) || fields.hasValue(Field.KEY)) {
            throw fields.createInvalidField(Field.TRANSACTION_ID, "must not be combined with payer or key");
        }
        boolean confirmed = FieldParsers.parseConfirmed(fields);
        new TransactionLookup(
                        (read, callback) -> call.submitRequest(call.getPrincipal(), read, callback),
                        call.getPrincipal().participantId(),
                        FieldParsers.parseOptionalParticipant(fields),
                        PackedKey.of(TransactionIds.parseTransactionId(fields)),
                        confirmed)
                .readClaim(
                        0,
                        true,
                        response -> TransferReadCall.addRefundedAmount(response, confirmed, call, call::sendView));
    }

    /** Passes the transfer or a problem to {@code callback}. */
    public void findTransfer(Consumer<Response> callback) {
        readClaim(0, false, callback);
    }

    private void readClaim(int skipCount, boolean detectsRefunds, Consumer<Response> callback) {
        submitter.accept(new GetClaim(participant, participantId, transactionId, skipCount, confirmed), response -> {
            if (response instanceof Response.Claim claim) {
                readHolder(claim, skipCount, detectsRefunds, callback);
            } else {
                callback.accept(response);
            }
        });
    }

    /** A refused request leaves a claim without a holder, which must not hide the transfer of an expired claim. */
    private void readHolder(Response.Claim claim, int skipCount, boolean detectsRefunds, Consumer<Response> callback) {
        long minLogTimeMillis = confirmed ? FindClaimHolder.PRESENT_TIME : 0;
        submitter.accept(
                new FindClaimHolder(claim, transactionId, minLogTimeMillis, confirmed, detectsRefunds), response -> {
                    if (Problems.isTransferNotFound(response)) {
                        readClaim(skipCount + 1, detectsRefunds, callback);
                    } else {
                        callback.accept(response);
                    }
                });
    }
}
