package io.sagaledger.engine;

import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Money;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferKind;
import org.jspecify.annotations.Nullable;

/** Creates the saga of an authorized transfer, hold or refund, and either declines it or executes its first step. */
final class SagaStarter {
    private static final long REFUND_TIMEOUT_MILLIS = 10_000;

    private final MachineState state;
    private final SagaSteps steps;

    SagaStarter(MachineState state, SagaSteps steps) {
        this.state = state;
        this.steps = steps;
    }

    /** Returns whether the participant of {@code payer} must receive its cancel notices before it starts more sagas. */
    boolean isBacklogged(long payer) {
        return !state.cancelNotices.isEmpty()
                && state.cancelNotices.isBacklogged(
                        state.ledger.getAccount(payer).getParticipantId());
    }

    Saga startTransfer(Request.CreateTransfer request) {
        Account payer = state.ledger.getAccount(request.account());
        Saga saga = new Saga(
                state.sagas.allocateId(request),
                request.hold() ? TransferKind.HOLD : TransferKind.TRANSFER,
                payer.getCurrency(),
                request.amount(),
                new SagaDetails(request.key(), request.reference(), null).encode());
        setTerms(saga, payer, request.payee(), request.timeoutMillis());
        startOrDecline(saga, payer, checkPayer(saga, payer));
        return saga;
    }

    Response startRefund(Request.CreateRefund request) {
        if (!state.refunds.isWindowOpen(request)) {
            return new Response.Problem(
                    ErrorCode.INVALID_STATE,
                    "transfer id=%s completed more than %d days ago and can no longer be refunded"
                            .formatted(request.original().toApiString(), RefundCounters.REFUND_WINDOW_DAYS));
        }
        Account payer = state.ledger.getAccount(request.account());
        Saga saga = new Saga(
                state.sagas.allocateId(request),
                TransferKind.REFUND,
                payer.getCurrency(),
                request.amount(),
                new SagaDetails(request.key(), null, request.original()).encode());
        setTerms(saga, payer, request.payee(), REFUND_TIMEOUT_MILLIS);
        Reason refusal =
                state.refunds.exceedsCapturedAmount(request) ? Reason.REFUND_EXCEEDS_CAPTURED : checkPayer(saga, payer);
        state.refunds.recordRefund(request, refusal == null ? request.amount() : 0);
        startOrDecline(saga, payer, refusal);
        return saga.toResponse();
    }

    private void setTerms(Saga saga, Account payer, long payee, long timeoutMillis) {
        saga.payer = payer.getId();
        saga.payerParticipantId = payer.getParticipantId();
        saga.payee = payee;
        saga.deadlineMillis = state.context.getTimeMillis() + timeoutMillis;
        saga.feeSchedule = state.settings.getFeeSchedule(saga.currency);
        saga.fee = Money.calculateFee(saga.feeSchedule, saga.amount);
    }

    private @Nullable Reason checkPayer(Saga saga, Account payer) {
        Reason refusal = payer.checkDebit(saga.getHeldAmount());
        return refusal == null && payer.exceedsLimits(saga.amount, state.context.getTimeMillis())
                ? Reason.LIMIT_EXCEEDED
                : refusal;
    }

    private void startOrDecline(Saga saga, Account payer, @Nullable Reason refusal) {
        if (refusal == null) {
            steps.executeHold(saga, payer);
        } else {
            steps.declineSaga(saga, refusal);
        }
    }
}
