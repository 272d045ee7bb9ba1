package io.sagaledger.model.operation.transfer;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.replica.machine.Sharding;

/**
 * Executes a transaction of a pacs.004: it accepts the open recall of its original, and is otherwise {@code refund}. Whichever it did first, a
 * repetition does no more. The recall stores the refund's key for that, and the shard refuses a refund if a recall or a return came after these reads.
 *
 * @param creditMillis the {@link FindRecall#minTimeMillis} of the original
 */
record PaymentReturnCall(RouteCall call, CreateRefund refund, long creditMillis) {
    private static final Response.Problem RECALL_DECIDED = new Response.Problem(
            ErrorCode.OVERLOADED, "Another request has decided the recall. This one had no effect.");

    void startCall(int shardCount) {
        var read = new FindRecall(
                new Sharding(shardCount).getShard(refund.account()),
                refund.original(),
                creditMillis,
                refund.key(),
                refund.amount());
        call.submitRequest(call.getPrincipal(), read, response -> {
            if (!(response instanceof Response.Transfer recall)) {
                continueIfNotFound(response, () -> call.submitRequest(refund));
            } else if (isAcceptedByMessage(read, recall)) {
                answerRepetition(recall);
            } else if (recall.state() == TransferState.HELD) {
                acceptUnlessRefunded(read, recall);
            } else {
                call.submitRequest(refund);
            }
        });
    }

    private static boolean isAcceptedByMessage(FindRecall read, Response.Transfer recall) {
        return recall.state() != TransferState.HELD
                && read.matchesDecision(recall.attributes(), recall.capturedAmount());
    }

    private void answerRepetition(Response.Transfer recall) {
        boolean differs = recall.state() != TransferState.COMPENSATED && recall.capturedAmount() != refund.amount();
        call.sendView(
                differs
                        ? new Response.Problem(
                                ErrorCode.IDEMPOTENCY_KEY_REUSED,
                                "the same return has accepted the recall with amount=" + recall.capturedAmount())
                        : recall);
    }

    private void acceptUnlessRefunded(FindRecall read, Response.Transfer recall) {
        call.submitRequest(call.getPrincipal(), new FindTransfer(refund.account(), refund.key(), true), stored -> {
            if (stored instanceof Response.Transfer) {
                call.submitRequest(refund);
            } else {
                continueIfNotFound(stored, () -> acceptRecall(read, recall));
            }
        });
    }

    private void acceptRecall(FindRecall read, Response.Transfer recall) {
        call.submitRequest(
                call.getPrincipal(), new AcceptHold(recall.id(), refund.amount(), refund.key()), response -> {
                    if (!(response instanceof Response.Transfer decided)) {
                        call.sendView(isAcceptedWithOtherAmount(response) ? RECALL_DECIDED : response);
                    } else if (isAcceptedByMessage(read, decided)) {
                        answerRepetition(decided);
                    } else {
                        // This restarts the call.
                        call.sendView(RECALL_DECIDED);
                    }
                });
    }

    /** That is the only permanent conflict of a recall that was open. A copy of the pacs.004 would now refund, so this one must not be rejected. */
    private static boolean isAcceptedWithOtherAmount(Response response) {
        return response instanceof Response.Problem problem
                && problem.code() == ErrorCode.INVALID_STATE
                && problem.definitive();
    }

    private void continueIfNotFound(Response response, Runnable continuation) {
        if (Problems.isTransferNotFound(response)) {
            continuation.run();
        } else {
            call.sendView(response);
        }
    }
}
