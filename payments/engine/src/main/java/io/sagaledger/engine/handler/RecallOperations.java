package io.sagaledger.engine.handler;

import io.sagaledger.engine.reconciliation.LostDebits;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.step.CheckRecallStep;
import io.sagaledger.engine.step.SagaDefinitions;
import io.sagaledger.engine.table.OutcomeNotices;
import io.sagaledger.engine.table.RefundCounters;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Reason;
import io.sagaledger.model.RecalledPayment;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.operation.transfer.CreateRecall;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Opens and accepts recalls. A refusal of either has no effect. */
final class RecallOperations {
    private static final Response.Problem NOTICE_BACKLOG = new Response.Problem(
            ErrorCode.OVERLOADED,
            "The participant's recalls have %d MiB of undelivered notices on this shard. The request had no effect."
                    .formatted(OutcomeNotices.MAX_RECALL_BYTES_PER_REQUESTER >> 20));

    private final MachineState state;
    private final SagaEngine engine;
    private final SagaStarter starter;
    private final RecallLookup lookup;

    RecallOperations(MachineState state, SagaEngine engine, SagaStarter starter, RecallLookup lookup) {
        this.state = state;
        this.engine = engine;
        this.starter = starter;
        this.lookup = lookup;
    }

    ApplyResult startRecall(Caller caller, CreateRecall request) {
        Account payer = state.ledger.findAccount(request.account());
        if (payer == null || request.originalCapturedAmount() == 0) {
            return new ApplyResult.Ready(Problems.TRANSFER_NOT_FOUND);
        }
        Response.Problem problem = checkRequest(caller.principal(), request);
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        if (state.notices.isRecallBacklogged(request.requesterId(), payer.getParticipantId())) {
            return new ApplyResult.Ready(NOTICE_BACKLOG);
        }
        ApplyResult refusal = starter.checkAdmission(caller.principal(), request.requesterId(), request);
        if (refusal != null) {
            return refusal;
        }
        Saga recall = state.sagas.createSaga(
                state.sagas.allocateId(lookup.hashKey(request)),
                SagaDefinitions.RECALL,
                payer.getCurrencyNumber(),
                getRecalledAmount(request));
        var original = new RecalledPayment(request.originalCapturedAmount(), request.originalFinishedAtMillis());
        recall.setDetails(new SagaDetails(
                request.packedKey().normalize(),
                request.reference(),
                request.original(),
                request.attributes().withRecalled(original)));
        recall.setPayerAccount(payer);
        recall.setPayee(request.payee());
        recall.setPayeeParticipantId(request.requesterId());
        recall.setDeadlineMillis(state.context.getTimeMillis() + request.timeoutMillis());
        state.capacity.recordTransfer(request.requesterId(), recall.getDetailBytes());
        return starter.runSaga(caller, request, recall);
    }

    private Response.@Nullable Problem checkRequest(Principal principal, CreateRecall request) {
        if (!principal.canAccess(request.requesterId())) {
            return Problems.NOT_PAYER;
        }
        Response.Problem suspension = AccountCreationRules.checkStatus(state, principal, "recalls");
        if (suspension != null) {
            return suspension;
        }
        String originalId = request.original().toApiString();
        Saga open = lookup.findOpenRecall(request.original());
        if (open != null) {
            return RecallLookup.describeOpenRecall(open);
        }
        if (state.context.getTimeMillis() - request.originalFinishedAtMillis()
                >= TimeUnit.DAYS.toMillis(CreateRecall.MAX_ORIGINAL_AGE_DAYS)) {
            return new Response.Problem(
                    ErrorCode.INVALID_STATE,
                    "transfer id=%s completed more than %d days ago and can no longer be recalled"
                            .formatted(originalId, CreateRecall.MAX_ORIGINAL_AGE_DAYS));
        }
        if (!state.refunds.isTotalKnown(request)) {
            return SagaStarter.OUTDATED_REFUND_TOTAL;
        }
        if (request.storedTotal().payer() == 0
                && state.level1Keys.mayHaveLastedUntil(
                        RefundCounters.computeLevel1DropMillis(request.originalFinishedAtMillis()))) {
            return new Response.Problem(
                    ErrorCode.INVALID_STATE,
                    "transfer id=%s cannot be recalled, because release 0.1.0 may have dropped the total of its refunds"
                            .formatted(originalId));
        }
        return getRecalledAmount(request) > 0
                ? null
                : new Response.Problem(
                        ErrorCode.INVALID_STATE, "transfer id=%s is refunded in full".formatted(originalId));
    }

    /** A refund in flight can still fail. If it completes instead, the accept is limited to what it has left. */
    private long getRecalledAmount(CreateRecall request) {
        return state.refunds.getRefundableAmount(request)
                + (state.context.getRules().recallsPendingRefunds()
                        ? state.refunds.getInFlightAmount(request.original())
                        : 0);
    }

    /** Returns {@code amount} of the waiting {@code recall}, or returns why it stays open. */
    Response.@Nullable Problem acceptRecall(Principal principal, Saga recall, long amount, @Nullable String returnKey) {
        recall.startedByOperator = principal.isOperator();
        if (!state.losses.isEmpty()) {
            if (LostDebits.completeOpenRetry(recall, state, engine) instanceof ApplyResult.Ready(var response)) {
                return response instanceof Response.Problem problem ? problem : null;
            }
            Response.Problem problem = LostDebits.checkAccept(recall, state.losses);
            if (problem != null) {
                return problem;
            }
        }
        recall.setCapturedAmount(amount);
        Reason refusal = state.settings.isSuspended(recall.getPayeeParticipantId())
                ? Reason.PAYEE_SUSPENDED
                : CheckRecallStep.findRefusal(recall, engine.getStepContext());
        if (refusal != null) {
            return createRefusal(recall, refusal);
        }
        recall.storeReturnKey(returnKey);
        engine.continueSaga(recall, StepResult.Progress.DONE);
        return null;
    }

    private Response.Problem createRefusal(Saga recall, Reason refusal) {
        String cause = switch (refusal) {
            case INSUFFICIENT_FUNDS -> "exceeds the balance of account id=" + recall.getPayer();
            case REFUND_EXCEEDS_CAPTURED ->
                "exceeds the %d of the original that refunds have left"
                        .formatted(CheckRecallStep.getRefundableAmount(recall, engine.getStepContext()));
            default -> "cannot be returned for reason=" + refusal.name().toLowerCase(Locale.ROOT);
        };
        return new Response.Problem(
                refusal == Reason.INSUFFICIENT_FUNDS ? ErrorCode.INSUFFICIENT_FUNDS : ErrorCode.INVALID_STATE,
                "amount=%d %s. The recall id=%s stays open."
                        .formatted(
                                recall.getCapturedAmount(),
                                cause,
                                recall.getId().toApiString()));
    }
}
