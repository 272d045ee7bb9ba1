package io.sagaledger.engine.handler;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.history.TransferRecords;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.engine.saga.PartyFilter;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.step.ApproveStep;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.DeclineOfflinePayee;
import io.sagaledger.model.operation.transfer.RecordNoticeDelivered;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.ReleaseHolds;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.model.operation.transfer.VoidHold;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.settings.ReplicatedSettings;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies what ends the wait of a saga for a participant: a verdict, an accept, a reject or a void. The first one, or the deadline, wins. */
final class SagaDecisions {
    /** Takes a worker about 10 ms. */
    private static final int MAX_RELEASES_PER_COMMAND = 8_192;

    private final MachineState state;
    private final MachineContext context;
    private final SagaEngine engine;
    private final RecallOperations recalls;

    /** Uses only immutable values, because it runs off the apply thread for a finished saga. */
    @FunctionalInterface
    private interface Validator {
        Response.@Nullable Problem findProblem(TransferRecord transfer);
    }

    @FunctionalInterface
    private interface Decision {
        /** Ends the wait of {@code saga}, or returns why it continues. */
        Response.@Nullable Problem applyTo(Saga saga);
    }

    SagaDecisions(MachineState state, SagaEngine engine, RecallOperations recalls) {
        this.recalls = recalls;
        this.state = state;
        this.context = state.context;
        this.engine = engine;
    }

    ApplyResult acceptHold(Caller caller, AcceptHold request) {
        return decideHold(
                caller,
                request.id(),
                hold -> validateAmount(hold, request),
                hold -> findOtherCapture(hold, request),
                saga -> {
                    if (saga.getKind() == TransferKind.RECALL) {
                        return recalls.acceptRecall(
                                caller.principal(), saga, getAcceptedAmount(saga, request), request.returnKey());
                    }
                    saga.setCapturedAmount(getAcceptedAmount(saga, request));
                    engine.continueSaga(saga, StepResult.Progress.DONE);
                    return null;
                });
    }

    ApplyResult rejectHold(Caller caller, RejectHold request) {
        return decideHold(caller, request.id(), _ -> null, _ -> null, saga -> {
            saga.setDecisionReasonCode(request.reasonCode());
            saga.storeReturnKey(request.returnKey());
            engine.compensateSaga(saga, Reason.REJECTED);
            return null;
        });
    }

    /** Ends a voidable hold wherever its deadline could, so also while it is still approving. */
    ApplyResult voidHold(Caller caller, VoidHold request) {
        Principal principal = caller.principal();
        Saga saga = state.sagas.findById(request.id());
        if (saga == null) {
            return answerFromHistory(request.id(), transfer -> validateVoid(principal, transfer));
        }
        if (saga.isResolvingPayee() && !saga.isVisibleTo(principal)) {
            return new ApplyResult.Resubmit(true);
        }
        Response.Problem problem = validateVoid(principal, saga);
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        if (saga.isBeforePivot() && !engine.expireIfOverdue(saga)) {
            engine.compensateSaga(saga, Reason.VOIDED);
        }
        return TransferResults.awaitState(context, caller, saga, TransferState.TERMINAL_MASK);
    }

    ApplyResult releaseHolds(Caller caller, ReleaseHolds request) {
        Settings.Participant participant =
                state.settings.getSettings().participants().get(request.participant());
        if (participant == null) {
            return new ApplyResult.Ready(Problems.createParticipantNotFound(request.participant()));
        }
        var filter = new PartyFilter(PartyFilter.ANY, participant.id(), false);
        int[] releasedCount = {0};
        int nextSlot = state.sagas.scanHolds(request.firstSlot(), filter, Long.MAX_VALUE, slot -> {
            if (releasedCount[0] == MAX_RELEASES_PER_COMMAND) {
                return false;
            }
            Saga hold = state.sagas.loadSaga(slot);
            if (hold.isBeforePivot()) {
                if (!engine.expireIfOverdue(hold)) {
                    engine.compensateSaga(hold, Reason.REJECTED);
                }
                releasedCount[0]++;
            }
            return true;
        });
        return new ApplyResult.Ready(new Response.ReleasedHolds(releasedCount[0], nextSlot));
    }

    /** A problem of {@code conflictFinder} concerns an earlier accept, and counts only if the hold completes. */
    private ApplyResult decideHold(
            Caller caller, TransferId id, Validator decisionValidator, Validator conflictFinder, Decision decision) {
        Principal principal = context.getRules().authorizesHoldDecisions() ? caller.principal() : Principal.OPERATOR;
        Validator validator = transfer -> {
            Response.Problem problem = validateHoldDecision(principal, transfer);
            return problem == null ? decisionValidator.findProblem(transfer) : problem;
        };
        Saga saga = state.sagas.findById(id);
        if (saga == null) {
            return answerFromHistory(id, transfer -> {
                Response.Problem problem = validator.findProblem(transfer);
                return problem == null ? conflictFinder.findProblem(transfer) : problem;
            });
        }
        if (saga.isResolvingPayee()) {
            return new ApplyResult.Resubmit(true);
        }
        Response.Problem problem = validator.findProblem(saga);
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        Response.Problem conflict = conflictFinder.findProblem(saga);
        if (conflict != null) {
            // The audit log records a write whose result is itself pending, but this one has no effect.
            ApplyResult outcome = TransferResults.awaitOutcome(saga.getSequence(), conflict);
            return new ApplyResult.GenerationRead(_ -> outcome);
        }
        if (saga.isWaitingFor(StepKind.AWAIT_DECISION) && !engine.expireIfOverdue(saga)) {
            Response.Problem refusal = decision.applyTo(saga);
            if (refusal != null) {
                return new ApplyResult.Ready(refusal);
            }
        }
        return TransferResults.awaitState(context, caller, saga, TransferState.TERMINAL_MASK);
    }

    /** Returns why an approved saga may not continue, or null. Either participant can have been suspended while it waited. */
    static @Nullable Reason checkSuspension(Saga saga, ReplicatedSettings settings) {
        if (settings.isSuspended(saga.getPayerParticipantId()) && !saga.isExemptFromSuspension()) {
            return Reason.PAYER_SUSPENDED;
        }
        return settings.isSuspended(saga.getPayeeParticipantId()) ? Reason.PAYEE_SUSPENDED : null;
    }

    ApplyResult applyVerdict(Caller caller, SubmitVerdict request) {
        Principal principal = caller.principal();
        long currentEpoch = context.getStamp().epoch();
        long epoch = request.epoch() == SubmitVerdict.CURRENT_EPOCH ? currentEpoch : request.epoch();
        boolean stale = context.isStale(epoch);
        Validator validator = transfer -> {
            if (maySubmitVerdict(principal, request.role(), transfer)) {
                return stale
                        ? new Response.Problem(
                                ErrorCode.STALE_EPOCH,
                                "epoch=" + request.epoch() + " is not the current epoch " + currentEpoch,
                                null,
                                hasEpochEndedWithoutEffect(request, transfer, currentEpoch))
                        : findMismatch(request, transfer);
            }
            return transfer.isVisibleTo(principal)
                    ? createProblem(
                            ErrorCode.FORBIDDEN,
                            transfer,
                            "has a %s of another participant"
                                    .formatted(request.role() == ApprovalRole.PAYER ? "payer" : "payee"))
                    : Problems.TRANSFER_NOT_FOUND;
        };
        Saga saga = state.sagas.findById(request.id());
        // The count is replicated, so it omits a participant's verdict on a finished saga, which only the history can
        // authorize.
        boolean authorized = saga == null ? principal.isOperator() : maySubmitVerdict(principal, request.role(), saga);
        boolean effective = authorized && !context.fenceDecision(epoch);
        if (saga == null) {
            return answerFromHistory(request.id(), validator);
        }
        if (saga.isResolvingPayee() && !saga.isVisibleTo(principal)) {
            // The caller may be the payee's participant, and may have seen the credit already.
            return new ApplyResult.Resubmit(true);
        }
        if (!effective || findMismatch(request, saga) != null) {
            return new ApplyResult.Ready(Objects.requireNonNull(validator.findProblem(saga)));
        }
        if (saga.isWaitingFor(StepKind.CALL_ENDPOINT)
                && saga.getCurrentStep().name() == request.role().getStep()
                && !engine.expireIfOverdue(saga)) {
            saga.setDecisionReasonCode(request.approved() ? null : request.reasonCode());
            engine.continueSaga(
                    saga,
                    StepResult.ofCheck(
                            request.approved()
                                    ? checkSuspension(saga, state.settings)
                                    : request.role().getDeclineReason()));
        }
        if (saga.isWaitingFor(StepKind.CALL_ENDPOINT) || saga.getDefinition().isLeg()) {
            // One participant's request does not wait for the other's verdict.
            return TransferResults.awaitState(context, caller, saga, TransferState.ALL_MASK);
        }
        // An approved hold is still reported as approving until its payee is resolved.
        return TransferResults.awaitState(context, caller, saga, ~TransferState.APPROVING.getBit());
    }

    private static Response.@Nullable Problem findMismatch(SubmitVerdict verdict, TransferRecord transfer) {
        Response.Problem mismatch = verdict.txId() == null || transfer.hasTransactionId(verdict.txId())
                ? null
                : TransactionIds.findTxIdMismatch(verdict.txId(), transfer.toResponse());
        return mismatch == null && verdict.hasExpected()
                ? verdict.expected().findMismatch(transfer.toResponse())
                : mismatch;
    }

    /** A verdict that takes effect records its step with its own epoch and outcome, unless the step was recorded earlier. */
    private static boolean hasEpochEndedWithoutEffect(
            SubmitVerdict verdict, TransferRecord transfer, long currentEpoch) {
        Stamp decision = transfer.findStep(verdict.role().getStep());
        boolean declined = transfer.getReason() == verdict.role().getDeclineReason();
        return verdict.epoch() < currentEpoch
                && (decision == null || decision.epoch() > verdict.epoch() || declined == verdict.approved());
    }

    private static boolean maySubmitVerdict(Principal principal, ApprovalRole role, TransferRecord transfer) {
        return principal.canAccess(transfer.getParticipantId(role)) && transfer.isVisibleTo(principal);
    }

    /** The payee's participant needs no {@code cancel} for a saga whose funds were held in this epoch, because no other owner can have asked it. */
    ApplyResult declineOfflinePayee(Caller caller, DeclineOfflinePayee request) {
        Saga saga = state.sagas.findById(request.id());
        Stamp hold = saga == null ? null : saga.findStep(Step.Name.HOLD);
        boolean isUnasked = saga != null
                && hold != null
                && saga.isWaitingFor(StepKind.CALL_ENDPOINT)
                && saga.getCurrentStep().name() == ApprovalRole.PAYEE.getStep()
                && hold.epoch() == request.epoch();
        ApplyResult result = applyVerdict(caller, ApproveStep.createOfflineVerdict(request.id(), request.epoch()));
        if (isUnasked) {
            state.notices.removeNotice(ApprovalRole.PAYEE, request.id().sequence());
        }
        return result;
    }

    ApplyResult removeNotice(Caller caller, RecordNoticeDelivered request) {
        if (!context.fenceDecision(request.epoch())) {
            state.notices.removeNotice(request.role(), request.sequence());
        }
        return Caller.NO_RESULT;
    }

    private static ApplyResult answerFromHistory(TransferId id, Validator validator) {
        return new ApplyResult.Deferred(history -> {
            TransferRecord transfer = TransferRecords.findById(history, id);
            if (transfer == null) {
                return new ApplyResult.Ready(Problems.TRANSFER_NOT_FOUND);
            }
            Response.Problem problem = validator.findProblem(transfer);
            return new ApplyResult.Ready(problem == null ? transfer.toResponse() : problem);
        });
    }

    private static Response.@Nullable Problem validateHoldDecision(Principal principal, TransferRecord transfer) {
        if (!transfer.isVisibleTo(principal)) {
            return Problems.TRANSFER_NOT_FOUND;
        }
        if (transfer.getKind() == TransferKind.RECALL) {
            return principal.canAccess(transfer.getPayerParticipantId())
                    ? null
                    : createProblem(
                            ErrorCode.FORBIDDEN,
                            transfer,
                            "is a recall that only the original payee's participant may decide");
        }
        boolean payeeKnown = transfer.getPayeeParticipantId() != Response.Transfer.UNKNOWN_PARTICIPANT;
        if (payeeKnown && !principal.canAccess(transfer.getPayeeParticipantId())) {
            return Problems.NOT_PAYEE;
        }
        if (transfer.getKind() != TransferKind.HOLD) {
            return createProblem(ErrorCode.INVALID_STATE, transfer, "is not a hold or a recall");
        }
        if (transfer.getState() == TransferState.APPROVING) {
            return new Response.Problem(
                    ErrorCode.INVALID_STATE,
                    "transfer id=%s has state=approving, expected held"
                            .formatted(transfer.getId().toApiString()));
        }
        return payeeKnown || principal.isOperator()
                ? null
                : createProblem(ErrorCode.INVALID_STATE, transfer, "ended before its payee was confirmed");
    }

    private static Response.@Nullable Problem validateVoid(Principal principal, TransferRecord transfer) {
        if (!transfer.isVisibleTo(principal)) {
            return Problems.TRANSFER_NOT_FOUND;
        }
        if (!principal.canAccess(transfer.getPayerParticipantId())) {
            return createProblem(ErrorCode.FORBIDDEN, transfer, "can be voided only by its payer's participant");
        }
        return transfer.getDetails().attributes().voidable()
                ? null
                : createProblem(ErrorCode.INVALID_STATE, transfer, "is not a hold with voidable=true");
    }

    private static Response.@Nullable Problem validateAmount(TransferRecord hold, AcceptHold request) {
        if (request.amount() > hold.getAmount()) {
            return new Response.Problem(
                    ErrorCode.INVALID_REQUEST,
                    "amount=%d exceeds the %s amount %d"
                            .formatted(
                                    request.amount(),
                                    hold.getKind() == TransferKind.RECALL ? "recalled" : "held",
                                    hold.getAmount()),
                    Field.AMOUNT.getName(),
                    true);
        }
        return null;
    }

    private static Response.@Nullable Problem findOtherCapture(TransferRecord hold, AcceptHold request) {
        long amount = getAcceptedAmount(hold, request);
        if (hold.getCapturedAmount() != 0 && hold.getCapturedAmount() != amount) {
            return createProblem(
                    ErrorCode.INVALID_STATE,
                    hold,
                    "was accepted with captured_amount=%d, not amount=%d".formatted(hold.getCapturedAmount(), amount));
        }
        return null;
    }

    private static long getAcceptedAmount(TransferRecord hold, AcceptHold request) {
        return request.amount() == 0 ? hold.getAmount() : request.amount();
    }

    /** Creates the refusal for a {@code condition} that never changes, so that it also holds for an interrupted attempt. */
    private static Response.Problem createProblem(ErrorCode code, TransferRecord transfer, String condition) {
        return new Response.Problem(
                code,
                "transfer id=" + transfer.getId().toApiString() + " " + condition,
                null,
                true,
                new Response.Problem.Subject(transfer.getPayer(), transfer.getSequence()));
    }
}
