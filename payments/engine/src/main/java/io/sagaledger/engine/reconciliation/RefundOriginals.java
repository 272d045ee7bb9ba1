package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.state.Loss;
import io.sagaledger.engine.state.LossTable;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.ApplyResult;
import java.util.function.Function;

/** Decides what a refund refers to if its original lost one side. A retried transfer has two ids, which share one refund total. */
public final class RefundOriginals {
    private RefundOriginals() {}

    /** Answers a {@code GetRefundOriginal} of {@code id}. {@code transferReader} reads a transfer as the caller. */
    public static ApplyResult readOriginal(
            TransferId id, LossTable losses, Function<TransferId, ApplyResult> transferReader) {
        for (Loss loss : losses.listByKeyHash(id.keyHash())) {
            if (loss.state() == Loss.State.RETRIED) {
                var retryId = new TransferId(id.shard(), loss.stateValue(), id.keyHash());
                if (id.equals(retryId) || id.equals(loss.transfer().id())) {
                    return checkCredit(
                            transferReader.apply(retryId), loss.transfer().id(), isCreditMissing(retryId, losses));
                }
            }
        }
        return checkCredit(transferReader.apply(id), id, isCreditMissing(id, losses));
    }

    private static boolean isCreditMissing(TransferId id, LossTable losses) {
        Loss loss = losses.findLoss(id, false);
        return loss != null && loss.state() != Loss.State.REPEATED;
    }

    private static ApplyResult checkCredit(ApplyResult result, TransferId creditId, boolean creditMissing) {
        if (result instanceof ApplyResult.Deferred deferred) {
            return new ApplyResult.Deferred(
                    history -> checkCredit(deferred.task().apply(history), creditId, creditMissing));
        }
        if (!(result instanceof ApplyResult.Ready(Response.Transfer transfer))) {
            return result;
        }
        if (creditMissing) {
            return new ApplyResult.Ready(createMissingCreditProblem(transfer.id()));
        }
        return transfer.id().equals(creditId) ? result : new ApplyResult.Ready(transfer.withId(creditId));
    }

    static Response.Problem createMissingCreditProblem(TransferId id) {
        return new Response.Problem(
                ErrorCode.INVALID_STATE,
                "the credit of transfer id=%s was lost in a forced recovery".formatted(id.toApiString()));
    }
}
