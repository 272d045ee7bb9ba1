package io.sagaledger.engine.runtime;

import io.sagaledger.model.Problems;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.TransferView;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transaction.TransferOutcomes;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.WriteCall;

/** Ends the call of a transfer that a worker has resolved, and first makes its result hold for every retry. */
final class TransferCompletion {
    /** The claim that accompanies a request can take this long to reach its log. */
    private static final long CLAIM_DELAY_MILLIS = 1_000;

    private final CreateTransfer request;
    private final WriteCall call;
    private final TransferOutcomes outcomes;

    /** Whether no claim that accompanies the request restores one that a forced recovery has lost. */
    private final boolean restoresClaim;

    TransferCompletion(CreateTransfer request, WriteCall call) {
        this.request = request;
        this.call = call;
        outcomes = new TransferOutcomes(
                (other, callback) -> call.submitRequest(other, response -> callback.accept((Response) response)),
                call.getPrincipal().participantId(),
                request);
        restoresClaim = request.attributes().hasTransactionId()
                && (call.getPrincipal().isOperator()
                        || call.getClusterTimeMillis() + CLAIM_DELAY_MILLIS >= request.deadlineMillis());
    }

    TransferOutcomes getOutcomes() {
        return outcomes;
    }

    /** Returns whether {@link #completeCall} would only send {@code result}. */
    boolean isFinal(TransferView result) {
        return !restoresClaim && !needsOutcome(result) && !outcomes.lacksNotice(result);
    }

    /** A transfer in {@code result} that has ended unclaimed does not hold its id. */
    void completeCall(MachineResponse result) {
        switch (result) {
            case Response.MessageOutcome stored -> outcomes.answerWithOutcome(stored, call::sendResponse);
            case Response.Problem refusal
            when request.attributes().iso() != null && !Problems.mayHaveMovedMoney(refusal) ->
                outcomes.rejectRequest(refusal, call::sendResponse);
            case Response.Transfer duplicate
            when needsOutcome(duplicate) -> outcomes.storeDuplicate(duplicate, call::sendResponse);
            case Response.Transfer transfer -> {
                if (restoresClaim
                        && transfer.reason() != Reason.DUPLICATE_TRANSACTION
                        && !transfer.attributes().isUnclaimed()) {
                    restoreClaim(transfer);
                }
                if (outcomes.lacksNotice(transfer)) {
                    outcomes.answerWithOriginal(transfer, call::sendResponse);
                } else {
                    call.sendResponse(transfer);
                }
            }
            default -> call.sendResponse(result);
        }
    }

    /** A retry finds a duplicate by its key, unless its payer's alias has changed. A pacs.008 can also have been rejected before. */
    private boolean needsOutcome(TransferView result) {
        return hasEndedUnclaimed(result)
                && (request.attributes().aliases().payer() != null
                        || request.attributes().iso() != null);
    }

    static boolean hasEndedUnclaimed(TransferView transfer) {
        return transfer.state() == TransferState.COMPENSATED
                && (transfer.reason() == Reason.DUPLICATE_TRANSACTION
                        || transfer.attributes().isUnclaimed());
    }

    /** {@code holder} needs no grant, so its claim can follow the deadline. */
    private void restoreClaim(Response.Transfer holder) {
        call.submitRequest(
                new ClaimTransaction(
                        holder.payerParticipantId(),
                        request.packedKey().normalize(),
                        holder.payer(),
                        holder.getStartMillis(),
                        ClaimTransaction.NO_VERSION,
                        CreateTransfer.NO_DEADLINE),
                _ -> {});
    }
}
