package io.sagaledger.engine;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.Principal;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies what ends the wait of an approving or held saga: a verdict, an accept, a reject or the deadline. The first one wins. */
final class SagaDecisions {
    private final MachineContext context;
    private final SagaTable sagas;
    private final SagaSteps steps;

    SagaDecisions(MachineState state, SagaSteps steps) {
        context = state.context;
        sagas = state.sagas;
        this.steps = steps;
    }

    Answer acceptHold(Request.AcceptHold request) {
        return applyDecision(
                request.id(),
                TransferState.HELD,
                saga -> validateHoldDecision(saga, request.amount()),
                saga -> steps.executeAccept(saga, request.amount() == 0 ? saga.amount : request.amount()));
    }

    Answer rejectHold(Request.RejectHold request) {
        return applyDecision(
                request.id(),
                TransferState.HELD,
                saga -> validateHoldDecision(saga, 0),
                saga -> steps.compensateSaga(saga, Reason.REJECTED));
    }

    Answer applyVerdict(Principal principal, Request.SubmitVerdict request) {
        Response.Problem staleEpoch = context.fenceDecision(request.epoch())
                ? new Response.Problem(
                        ErrorCode.STALE_EPOCH,
                        "epoch=" + request.epoch() + " is not the current epoch "
                                + context.getStamp().epoch())
                : null;
        return applyDecision(
                request.id(),
                TransferState.APPROVING,
                saga -> principal.canAccess(saga.payerParticipantId)
                        ? staleEpoch
                        : createProblem(ErrorCode.FORBIDDEN, saga, "has a payer of another participant"),
                saga -> steps.executeApprove(saga, request.approved()));
    }

    void expireOverdueSagas(int maxCount) {
        for (int count = 0; count < maxCount; count++) {
            Saga saga = sagas.findOverdue();
            if (saga == null) {
                return;
            }
            steps.compensateSaga(saga, Reason.EXPIRED);
        }
    }

    /** Runs {@code step} if the saga is still in {@code waitingState}, and answers with the saga in any case. */
    private Answer applyDecision(TransferId id, TransferState waitingState, Validator validator, Consumer<Saga> step) {
        Saga saga = sagas.findById(id);
        if (saga == null) {
            int shard = context.getShard();
            return new Answer.Deferred(
                    history -> respondFromHistory(TransferRecords.findById(history, shard, id), id, validator));
        }
        Response.Problem problem = validator.findProblem(saga);
        if (problem != null) {
            return new Answer.Ready(problem);
        }
        if (saga.state == waitingState) {
            // The expiry entry can trail the deadline, so the log time decides and not the timer.
            if (context.getTimeMillis() >= saga.deadlineMillis) {
                steps.compensateSaga(saga, Reason.EXPIRED);
            } else {
                step.accept(saga);
            }
        }
        return new Answer.Ready(saga.toResponse());
    }

    private static Response respondFromHistory(@Nullable Saga saga, TransferId id, Validator validator) {
        if (saga == null) {
            return Problems.createTransferNotFound(id);
        }
        Response.Problem problem = validator.findProblem(saga);
        return problem == null ? saga.toResponse() : problem;
    }

    private static Response.@Nullable Problem validateHoldDecision(Saga saga, long capturedAmount) {
        if (saga.kind != TransferKind.HOLD) {
            return createProblem(ErrorCode.INVALID_STATE, saga, "is not a hold");
        }
        if (saga.state == TransferState.APPROVING) {
            return createProblem(ErrorCode.INVALID_STATE, saga, "has state=approving, expected held");
        }
        if (capturedAmount > saga.amount) {
            return Response.Problem.ofInvalidField(
                    "amount", "amount=%d exceeds the held amount %d".formatted(capturedAmount, saga.amount));
        }
        return null;
    }

    private static Response.Problem createProblem(ErrorCode code, Saga saga, String condition) {
        return new Response.Problem(code, "transfer id=" + saga.id.toApiString() + " " + condition);
    }

    /** Uses only immutable values, because it runs off the apply thread for a finished saga. */
    @FunctionalInterface
    private interface Validator {
        Response.@Nullable Problem findProblem(Saga saga);
    }
}
