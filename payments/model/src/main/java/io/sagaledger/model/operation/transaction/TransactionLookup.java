package io.sagaledger.model.operation.transaction;

import io.sagaledger.model.ErrorCode;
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
import java.util.function.Predicate;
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
                        _ -> true,
                        response -> TransferReadCall.addRefundedAmount(response, confirmed, call, call::sendView));
    }

    /** Passes the transfer or a problem to {@code callback}. */
    public void findTransfer(Consumer<Response> callback) {
        findTransfer(_ -> true, callback);
    }

    /** Like the other method, for the newest holder of a reused id that {@code filter} accepts. */
    public void findTransfer(Predicate<Response.Transfer> filter, Consumer<Response> callback) {
        readClaim(0, false, filter, callback);
    }

    /**
     * Passes the id's unexpired claim or null to {@code callback}, with its holder or a problem. It does not search the archive for claims.
     *
     * @param awaitsWindowEnd whether a confirmed {@code transfer_not_found} must be final for that claim
     */
    public void findCurrentHolder(boolean awaitsWindowEnd, BiConsumer<Response.@Nullable Claim, Response> callback) {
        BiConsumer<Response.@Nullable Claim, Response> finish = (claim, holder) -> {
            if (Problems.isTransferNotFound(holder)) {
                findMissingDebit(FindMissingDebit.FIRST_CURSOR, false, callback);
            } else {
                callback.accept(claim, holder);
            }
        };
        submitter.accept(new GetClaim(participant, participantId, transactionId, 0, confirmed, true), response -> {
            if (!(response instanceof Response.Claim claim)) {
                finish.accept(null, response);
                return;
            }
            submitter.accept(new FindClaimHolder(claim, transactionId, 0, confirmed, false), holder -> {
                if (awaitsWindowEnd && Problems.isTransferNotFound(holder)) {
                    submitter.accept(
                            new FindClaimHolder(claim, transactionId, claim.getWindowEndMillis(), confirmed, false),
                            finalHolder -> finish.accept(claim, finalHolder));
                } else {
                    finish.accept(claim, holder);
                }
            });
        });
    }

    /** Reads one page at a time, which bounds the memory of a lookup. */
    private void findMissingDebit(
            long cursor, boolean detectsRefunds, BiConsumer<Response.@Nullable Claim, Response> callback) {
        submitter.accept(new FindMissingDebit(cursor, participant, participantId, transactionId), response -> {
            switch (response) {
                case Response.Claim claim ->
                    submitter.accept(
                            new FindClaimHolder(claim, transactionId, 0, confirmed, detectsRefunds),
                            holder -> callback.accept(claim, holder));
                case Response.KeyMatchPage page
                when page.nextCursor() != 0 -> findMissingDebit(page.nextCursor(), detectsRefunds, callback);
                // Level 5 answers with a conflict.
                case Response.Problem problem
                when confirmed && problem.code() != ErrorCode.CONFLICT -> callback.accept(null, problem);
                default -> callback.accept(null, Problems.TRANSFER_NOT_FOUND);
            }
        });
    }

    private void readClaim(
            int skipCount, boolean detectsRefunds, Predicate<Response.Transfer> filter, Consumer<Response> callback) {
        submitter.accept(
                new GetClaim(participant, participantId, transactionId, skipCount, confirmed, false), response -> {
                    if (Problems.isTransferNotFound(response)) {
                        findMissingDebit(
                                FindMissingDebit.FIRST_CURSOR,
                                detectsRefunds,
                                (_, holder) -> callback.accept(
                                        holder instanceof Response.Transfer transfer && !filter.test(transfer)
                                                ? Problems.TRANSFER_NOT_FOUND
                                                : holder));
                        return;
                    }
                    if (!(response instanceof Response.Claim claim)) {
                        callback.accept(response);
                        return;
                    }
                    long minLogTimeMillis = confirmed ? FindClaimHolder.PRESENT_TIME : 0;
                    submitter.accept(
                            new FindClaimHolder(claim, transactionId, minLogTimeMillis, confirmed, detectsRefunds),
                            holder -> {
                                // A refused request leaves a claim without a holder, which must not hide the transfer
                                // of an expired claim.
                                if (Problems.isTransferNotFound(holder)
                                        || (holder instanceof Response.Transfer transfer && !filter.test(transfer))) {
                                    readClaim(skipCount + 1, detectsRefunds, filter, callback);
                                } else {
                                    callback.accept(holder);
                                }
                            });
                });
    }
}
