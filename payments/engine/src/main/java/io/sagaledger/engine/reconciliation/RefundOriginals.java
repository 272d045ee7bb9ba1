package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.engine.table.RefundFilter;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferResponseRow;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.TransferView;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.ReconciledGenerations;
import io.sagaledger.replica.machine.Sharding;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides what a refund refers to if its original lost one side. A retried transfer has two ids, which share one refund total. */
public final class RefundOriginals {
    public static final Response.Problem RECONCILIATION_IN_PROGRESS = new Response.Problem(
            ErrorCode.OVERLOADED,
            "The original's credit is being reconciled after a recovery. The request had no effect.");

    private RefundOriginals() {}

    /** Answers a {@code GetRefundOriginal} of {@code id}. {@code transferReader} reads a transfer as the caller. */
    public static ApplyResult readOriginal(
            TransferId id,
            MachineState state,
            ReconciledGenerations generations,
            Function<TransferId, ApplyResult> transferReader) {
        TransferId recordId = id;
        TransferId creditId = id;
        for (Loss loss : state.losses.listByKeyHash(id.keyHash())) {
            if (loss.state() == Loss.State.RETRIED) {
                var retryId = new TransferId(id.shard(), loss.stateValue(), id.keyHash());
                if (id.equals(retryId) || id.equals(loss.transfer().id())) {
                    recordId = retryId;
                    creditId = loss.transfer().id();
                }
            }
        }
        var credit = new CreditStatus(
                creditId, state.losses.findLoss(recordId, false), state.context.getSharding(), generations);
        return mapTransfer(transferReader.apply(recordId), credit::describeOriginal);
    }

    /** Replaces the transfer in {@code result} with a {@link Response.RefundCandidate} if it may have refunds. */
    public static ApplyResult detectRefunds(ApplyResult result, MachineState state, LongSupplier keyHash) {
        List<Loss> losses = state.losses.isEmpty() ? List.of() : state.losses.listByKeyHash(keyHash.getAsLong());
        RefundFilter filter = state.sagas.getRefundFilter();
        if (result instanceof ApplyResult.ReadyRow ready
                && findCreditId(new TransferResponseRow(ready.response()), losses, filter) == null) {
            return result;
        }
        return mapTransfer(result, transfer -> {
            TransferId creditId = findCreditId(transfer, losses, filter);
            return creditId == null ? transfer : new Response.RefundCandidate(transfer, creditId);
        });
    }

    /** Returns the id under which the payee's shard counts the refunds of {@code transfer}, or null if it has none. */
    private static @Nullable TransferId findCreditId(TransferView transfer, List<Loss> losses, RefundFilter filter) {
        if (transfer.state() != TransferState.COMPLETED || transfer.payer() == 0 || transfer.payee() == 0) {
            return null;
        }
        TransferId id = transfer.id();
        for (Loss loss : losses) {
            if (loss.state() == Loss.State.RETRIED && loss.stateValue() == id.sequence()) {
                return loss.transfer().id();
            }
        }
        return filter.mayHaveRefund(transfer.payer(), id.sequence()) ? id : null;
    }

    /** What the apply thread knew of the credit {@code id}. */
    private record CreditStatus(
            TransferId id, @Nullable Loss loss, Sharding sharding, ReconciledGenerations generations) {
        Response describeOriginal(Response.Transfer transfer) {
            return switch (loss == null ? Loss.State.REPEATED : loss.state()) {
                case REPEATED ->
                    new Response.RefundOriginal(
                            transfer.withId(id), generations.getGeneration(sharding.getShard(transfer.payee())));
                case REPEAT_PENDING, REPEAT_SENT -> RECONCILIATION_IN_PROGRESS;
                default -> createMissingCreditProblem(transfer.id());
            };
        }
    }

    private static ApplyResult mapTransfer(ApplyResult result, Function<Response.Transfer, Response> mapper) {
        return switch (result) {
            case ApplyResult.Deferred deferred ->
                new ApplyResult.Deferred(history -> mapTransfer(deferred.task().apply(history), mapper));
            case ApplyResult.Pending pending ->
                new ApplyResult.Pending(
                        pending.waitKey(),
                        pending.resolver()
                                .andThen(response -> response instanceof Response.Transfer transfer
                                        ? mapper.apply(transfer)
                                        : response));
            case ApplyResult.Ready(Response.Transfer transfer) -> new ApplyResult.Ready(mapper.apply(transfer));
            case ApplyResult.ReadyRow ready ->
                new ApplyResult.Ready(mapper.apply(new TransferResponseRow(ready.response()).toResponse()));
            default -> result;
        };
    }

    static Response.Problem createMissingCreditProblem(TransferId id) {
        return new Response.Problem(
                ErrorCode.INVALID_STATE,
                "the credit of transfer id=%s was lost in a forced recovery".formatted(id.toApiString()));
    }
}
