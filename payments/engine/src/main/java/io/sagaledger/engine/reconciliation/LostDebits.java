package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.state.Loss;
import io.sagaledger.engine.state.MachineContext;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.state.Stamp;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.replica.machine.ApplyResult;
import org.jspecify.annotations.Nullable;

/** Keeps a saga from crediting its payee again after the payer's shard has forgotten the first credit. */
public final class LostDebits {
    private static final long LEVEL_2_MAX_RETRY_AGE_MILLIS = 86_400_000;

    private static final Response.Problem BOOKING_IN_PROGRESS = new Response.Problem(
            ErrorCode.OVERLOADED,
            "The operator is resolving the lost transfer with this key. The request had no effect.");

    private LostDebits() {}

    /** Returns whether {@code saga} is, or retries, the one whose credit survives in {@code loss}. */
    static boolean matchesSaga(Loss loss, Saga saga, MachineContext context) {
        Losses.Transfer transfer = loss.transfer();
        return transfer.debitMissing()
                && transfer.payee() == saga.getPayee()
                && transfer.currency().equals(saga.getCurrency())
                && (saga.getKind() == TransferKind.HOLD
                        ? transfer.amount() <= saga.getAmount()
                        : transfer.amount() == saga.getAmount())
                && (context.getRules().repairsLosses()
                        || transfer.id().equals(saga.getId())
                        || context.getTimeMillis() - transfer.timeMillis() < LEVEL_2_MAX_RETRY_AGE_MILLIS);
    }

    /** Records a surviving credit as the credit step of {@code saga}, and returns whether there is one. */
    public static boolean tryReuseCredit(Saga saga, MachineState state) {
        Loss loss = findLoss(saga, Loss.State.OPEN, state);
        if (loss == null || state.losses.isReconciling(loss)) {
            return false;
        }
        reuseCredit(saga, loss, state);
        return true;
    }

    /** Answers a new {@code saga} that retries a loss which the operator has booked, without moving money. Returns null for any other. */
    public static @Nullable ApplyResult answerBookedRetry(Saga saga, MachineState state, HistoryAppender history) {
        if (findLoss(saga, Loss.State.BOOKING, state) != null) {
            return new ApplyResult.Ready(BOOKING_IN_PROGRESS);
        }
        Loss loss = findLoss(saga, Loss.State.BOOKED, state);
        if (loss == null) {
            return null;
        }
        if (state.losses.findLoss(loss.transfer().id(), false) != null) {
            // A further recovery has lost the credit too, so no completed transfer can be recorded.
            return new ApplyResult.Ready(
                    RefundOriginals.createMissingCreditProblem(loss.transfer().id()));
        }
        reuseCredit(saga, loss, state);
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

    private static @Nullable Loss findLoss(Saga saga, Loss.State lossState, MachineState state) {
        for (Loss loss : state.losses.listByKeyHash(saga.getKeyHash())) {
            if (loss.state() == lossState && matchesSaga(loss, saga, state.context)) {
                return loss;
            }
        }
        return null;
    }

    private static void reuseCredit(Saga saga, Loss loss, MachineState state) {
        Losses.Transfer credit = loss.transfer();
        if (state.context.getRules().repairsLosses() && !credit.id().equals(saga.getId())) {
            state.losses.putLoss(loss.withState(Loss.State.RETRIED, saga.getSequence()));
        } else {
            state.losses.removeLoss(loss);
        }
        saga.setCapturedAmount(credit.amount());
        saga.setPayeeParticipantId(credit.payeeParticipantId());
        Stamp stamp = state.context.getStamp();
        saga.setStep(Step.Name.CREDIT, new Stamp(stamp.site(), stamp.epoch(), credit.timeMillis()));
    }
}
