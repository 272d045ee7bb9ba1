package io.sagaledger.model.operation.transfer;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Executes a refund request: reads the original on its shard, and starts the refund on the shard of the original's payee. */
final class RefundCall {
    private static final Response.Problem REFUND_OF_REFUND =
            new Response.Problem(ErrorCode.INVALID_STATE, "a transfer with kind=refund cannot be refunded");

    private final RouteCall call;
    private final String key;
    private final long amount;
    private final @Nullable String reasonCode;
    private final long timeoutMillis;
    private final TransferId originalId;
    private final int shardCount;

    RefundCall(RequestFields fields, RouteCall call) {
        this.call = call;
        key = fields.getKeySpelling();
        amount = fields.getPositiveInteger(Field.AMOUNT);
        reasonCode = FieldParsers.parseOptionalReasonCode(fields);
        timeoutMillis = CreateTransfer.parseTimeoutMillis(fields);
        originalId = FieldParsers.parseTransferId(fields);
        shardCount = fields.getShardCount();
    }

    void startRefund() {
        call.setRestartAction(() -> readOriginal(true));
        readOriginal(false);
    }

    /** A terminal transfer never changes, so a local read of one is sufficient. Any other local result is confirmed. */
    private void readOriginal(boolean confirmed) {
        call.submitRequest(call.getPrincipal(), new GetRefundOriginal(originalId, confirmed), response -> {
            if (response instanceof Response.RefundOriginal(Response.Transfer original, long payeeGeneration)
                    && (confirmed || original.state().isTerminal())) {
                refundOriginal(original, payeeGeneration, confirmed);
            } else if (!confirmed) {
                readOriginal(true);
            } else if (Problems.isTransferNotFound(response)) {
                call.runFanOut(shardCount, () -> new PayerSearch().startSearch());
            } else {
                call.sendView(response);
            }
        });
    }

    private void refundOriginal(Response.Transfer original, long payeeGeneration, boolean confirmed) {
        Response.Problem problem = findProblem(original);
        if (problem != null) {
            call.sendView(problem);
            return;
        }
        if (original.kind() == TransferKind.REFUND) {
            // Feature levels 1 and 2 allowed it, and a retry of such a refund gets its original result.
            findEarlierRefund(original.payee(), REFUND_OF_REFUND);
            return;
        }
        call.submitRequest(call.getPrincipal(), GetRefundTotal.of(original, payeeGeneration, confirmed), response -> {
            if (response instanceof Response.RefundTotal total) {
                long finishedAtMillis = original.steps().getLast().timeMillis();
                call.submitRequest(new CreateRefund(
                        original.payee(),
                        key,
                        original.payer(),
                        amount,
                        original.id(),
                        original.capturedAmount(),
                        finishedAtMillis,
                        total,
                        reasonCode,
                        timeoutMillis));
            } else if (!confirmed) {
                readOriginal(true);
            } else if (Problems.isTransferNotFound(response)) {
                findEarlierRefund(original.payee(), Problems.TRANSFER_NOT_FOUND);
            } else {
                call.sendView(response);
            }
        });
    }

    private Response.@Nullable Problem findProblem(Response.Transfer original) {
        // A transfer that has not reached its payee has no payee's participant yet, and is refused for its state.
        boolean payeeKnown = original.payeeParticipantId() != Response.Transfer.UNKNOWN_PARTICIPANT;
        if (payeeKnown && !call.getPrincipal().canAccess(original.payeeParticipantId())) {
            return Problems.NOT_PAYEE;
        }
        if (original.payer() == 0 || original.payee() == 0) {
            return new Response.Problem(
                    ErrorCode.INVALID_STATE, "a deposit, withdrawal or fee sweep cannot be refunded");
        }
        if (original.state() != TransferState.COMPLETED) {
            return new Response.Problem(
                    ErrorCode.INVALID_STATE,
                    "a refund needs state=completed, but the transfer has state="
                            + original.state().name().toLowerCase(Locale.ROOT));
        }
        return null;
    }

    /**
     * The request may be the retry of a refund that has outlived the record of its original. Only that record named the account that
     * scopes the key, so every shard is asked for the account.
     */
    private final class PayerSearch {
        private int remainingShardCount = shardCount;
        private Response failure = Problems.TRANSFER_NOT_FOUND;

        void startSearch() {
            for (int shard = 0; shard < shardCount; shard++) {
                call.submitRequest(
                        call.getPrincipal(), new FindRefundPayer(shard, originalId, true), this::onShardResponse);
            }
        }

        private void onShardResponse(Response response) {
            if (remainingShardCount == 0) {
                return;
            }
            if (response instanceof Response.RefundTotal total) {
                remainingShardCount = 0;
                findEarlierRefund(total.payer(), Problems.TRANSFER_NOT_FOUND);
                return;
            }
            // A shard that did not answer may have the refund, so its error takes precedence over "not found".
            if (!Problems.isTransferNotFound(response)) {
                failure = response;
            }
            if (--remainingShardCount == 0) {
                call.sendView(failure);
            }
        }
    }

    /** Answers a retry with its refund. A new key, and another participant's account, get {@code refusal}. */
    private void findEarlierRefund(long payer, Response.Problem refusal) {
        call.submitRequest(call.getPrincipal(), new FindTransfer(payer, key, true), response -> {
            if (response instanceof Response.Transfer stored) {
                // The shard compares the retry and waits for the outcome. If the key expires first, no second
                // refund can start, because originalFinishedAtMillis=0 is outside the refund window.
                call.submitRequest(new CreateRefund(
                        payer,
                        key,
                        stored.payee(),
                        amount,
                        originalId,
                        0,
                        0,
                        Response.RefundTotal.UNREAD,
                        reasonCode,
                        timeoutMillis));
            } else {
                boolean hidden = Problems.isTransferNotFound(response)
                        || ((Response.Problem) response).code() == ErrorCode.FORBIDDEN;
                call.sendView(hidden ? refusal : response);
            }
        });
    }
}
