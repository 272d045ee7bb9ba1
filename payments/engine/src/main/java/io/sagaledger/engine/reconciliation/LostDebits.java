package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.step.SurvivingCredits;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.replica.machine.ApplyResult;
import org.jspecify.annotations.Nullable;

/** Answers the retry of a transfer whose debit was lost and which the operator has booked. */
public final class LostDebits {

    private static final Response.Problem BOOKING_IN_PROGRESS = new Response.Problem(
            ErrorCode.OVERLOADED,
            "The operator is resolving the lost transfer with this key. The request had no effect.");

    private LostDebits() {}

    /** Answers a new {@code saga} that retries a loss which the operator has booked, without moving money. Returns null for any other. */
    public static @Nullable ApplyResult answerBookedRetry(Saga saga, MachineState state, HistoryAppender history) {
        if (SurvivingCredits.findLoss(saga, Loss.State.BOOKING, state.losses, state.context) != null) {
            return new ApplyResult.Ready(BOOKING_IN_PROGRESS);
        }
        Loss loss = SurvivingCredits.findLoss(saga, Loss.State.BOOKED, state.losses, state.context);
        if (loss == null) {
            return null;
        }
        if (state.losses.findLoss(loss.transfer().id(), false) != null) {
            // A further recovery has lost the credit too, so no completed transfer can be recorded.
            return new ApplyResult.Ready(
                    RefundOriginals.createMissingCreditProblem(loss.transfer().id()));
        }
        SurvivingCredits.reuseCredit(saga, loss, state.losses, state.context);
        if (saga.request instanceof CreateRefund refund) {
            state.refunds.recordRefund(refund, refund.amount());
        }
        saga.setFee(0);
        saga.setState(TransferState.COMPLETED);
        saga.setStep(Step.Name.CHECK, state.context.getStamp());
        saga.setStep(Step.Name.SETTLE, state.context.getStamp());
        state.sagas.countTransfer(saga);
        history.appendTransfer(saga);
        return new ApplyResult.Ready(saga.toResponse());
    }
}
