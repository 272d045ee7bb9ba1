package io.sagaledger.engine;

import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Money;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import java.util.Objects;

/** Executes the steps of a saga and their compensation, in order from {@link #executeHold} to {@link #compensateSaga}. */
final class SagaSteps {
    private final MachineState state;
    private final MachineContext context;
    private final HistoryAppender history;

    SagaSteps(MachineState state, HistoryAppender history) {
        this.state = state;
        this.context = state.context;
        this.history = history;
    }

    /** Holds the money and uses the daily limit for a new saga that passed its checks, then continues as far as possible. */
    void executeHold(Saga saga, Account payer) {
        payer.holdFunds(saga.getHeldAmount());
        payer.addDailyUsage(saga.amount, context.getTimeMillis());
        history.appendEntry(payer, AccountEntry.Type.HOLD, saga.getHeldAmount(), saga.id);
        saga.setStep(Step.Name.HOLD, context.getStamp());
        saga.setStep(Step.Name.CHECK, context.getStamp());
        if (state.settings.hasApprovalEndpoint(saga.payerParticipantId)) {
            saga.approvalRequested = true;
            enterState(saga, TransferState.APPROVING);
            reportTask(createTask(saga, false));
        } else {
            continueAfterApproval(saga);
        }
    }

    /** Ends a new saga that failed its checks. No money has moved. */
    void declineSaga(Saga saga, Reason reason) {
        saga.setStep(Step.Name.CHECK, context.getStamp());
        finishCompensated(saga, reason);
    }

    void executeApprove(Saga saga, boolean approved) {
        saga.setStep(Step.Name.APPROVE, context.getStamp());
        if (approved) {
            continueAfterApproval(saga);
        } else {
            compensateSaga(saga, Reason.DECLINED);
        }
    }

    void executeAccept(Saga saga, long capturedAmount) {
        saga.setStep(Step.Name.ACCEPT, context.getStamp());
        requestCredit(saga, capturedAmount);
    }

    /** The pivot step, on the payee's shard. */
    Message.CreditReply executeCredit(Message.CreditRequest request) {
        Account payee = state.ledger.findAccount(request.payee());
        Reason refusal = payee == null ? Reason.PAYEE_NOT_FOUND : payee.checkCredit(request.currency());
        if (payee != null && refusal == null) {
            payee.creditFunds(request.amount());
            history.appendEntry(payee, AccountEntry.Type.CREDIT, request.amount(), request.id());
        }
        return new Message.CreditReply(
                request.payer(),
                request.slot(),
                request.id().sequence(),
                request.currency(),
                request.amount(),
                refusal,
                payee == null ? Saga.UNKNOWN_PARTICIPANT : payee.getParticipantId(),
                context.getStamp());
    }

    void applyCreditReply(Message.CreditReply reply) {
        Saga saga = state.sagas.loadSaga(reply.slot());
        if (saga.state != TransferState.CREDITING || saga.id.sequence() != reply.sequence()) {
            throw new IllegalStateException("%s does not match the saga with id=%s and state=%s"
                    .formatted(reply, saga.id.toApiString(), saga.state));
        }
        finishCredit(saga, reply);
    }

    /** Undoes the steps of a saga whose payee was not and will never be credited. */
    void compensateSaga(Saga saga, Reason reason) {
        releaseHold(saga, state.ledger.getAccount(saga.payer), saga.amount, saga.fee);
        if (saga.kind == TransferKind.REFUND) {
            state.refunds.restoreAmount(
                    Objects.requireNonNull(SagaDetails.decode(saga.details).refundOf()), saga.amount);
        }
        saga.setStep(Step.Name.RELEASE, context.getStamp());
        finishCompensated(saga, reason);
        if (saga.approvalRequested && state.settings.hasApprovalEndpoint(saga.payerParticipantId)) {
            ApprovalTask notice = createTask(saga, true);
            state.cancelNotices.add(notice);
            reportTask(notice);
        }
    }

    private void continueAfterApproval(Saga saga) {
        if (saga.kind == TransferKind.HOLD) {
            enterState(saga, TransferState.HELD);
        } else {
            requestCredit(saga, saga.amount);
        }
    }

    /** From here on the deadline does not apply, and only the payee's shard decides the outcome. */
    private void requestCredit(Saga saga, long capturedAmount) {
        saga.capturedAmount = capturedAmount;
        int payeeShard = context.getSharding().getShard(saga.payee);
        if (payeeShard == context.getShard()) {
            finishCredit(saga, executeCredit(createCreditRequest(saga)));
        } else {
            enterState(saga, TransferState.CREDITING);
            context.sendMessage(payeeShard, createCreditRequest(saga));
        }
    }

    private void finishCredit(Saga saga, Message.CreditReply reply) {
        saga.payeeParticipantId = reply.payeeParticipantId();
        Reason refusal = reply.refusal();
        if (refusal == null) {
            saga.setStep(Step.Name.CREDIT, reply.stamp());
            executeSettle(saga);
        } else {
            compensateSaga(saga, refusal);
        }
    }

    private void executeSettle(Saga saga) {
        Account payer = state.ledger.getAccount(saga.payer);
        if (saga.capturedAmount < saga.amount) {
            long chargedFee = Money.calculateFee(saga.feeSchedule, saga.capturedAmount);
            releaseHold(saga, payer, saga.amount - saga.capturedAmount, saga.fee - chargedFee);
            saga.fee = chargedFee;
        }
        payer.settleHold(saga.capturedAmount, saga.fee);
        saga.setStep(Step.Name.SETTLE, context.getStamp());
        long transferOffset = history.appendTransfer(saga);
        history.appendSettleEntry(payer, saga.capturedAmount + saga.fee, transferOffset);
        enterState(saga, TransferState.COMPLETED);
    }

    private void releaseHold(Saga saga, Account payer, long amount, long fee) {
        payer.releaseHold(amount + fee);
        payer.restoreDailyUsage(amount, saga.getFirstStep().timeMillis());
        history.appendEntry(payer, AccountEntry.Type.RELEASE, amount + fee, saga.id);
    }

    private void finishCompensated(Saga saga, Reason reason) {
        saga.reason = reason;
        saga.capturedAmount = 0;
        saga.fee = 0;
        history.appendTransfer(saga);
        enterState(saga, TransferState.COMPENSATED);
    }

    private void enterState(Saga saga, TransferState newState) {
        saga.state = newState;
        state.sagas.storeSaga(saga);
        context.getEffects().notifyWaiters(saga.id.sequence(), saga::toResponse);
    }

    private void reportTask(ApprovalTask task) {
        if (context.getEffects().isOwner()) {
            context.getEffects().onApprovalTask(task);
        }
    }

    private static ApprovalTask createTask(Saga saga, boolean cancel) {
        return new ApprovalTask(
                cancel, saga.payerParticipantId, saga.id, saga.payer, saga.payee, saga.amount, saga.deadlineMillis);
    }

    private static Message.CreditRequest createCreditRequest(Saga saga) {
        return new Message.CreditRequest(
                saga.payee, saga.slot, saga.id, saga.payer, saga.currency, saga.capturedAmount);
    }
}
