package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.step.CheckRecallStep;
import io.sagaledger.engine.step.SurvivingCredits;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.engine.table.LossTable;
import io.sagaledger.ledger.Money;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Reason;
import io.sagaledger.model.RecalledPayment;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.ReturnRequest;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Sharding;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides the new payments that may repeat a transfer whose debit was lost. */
public final class LostDebits {

    private static final Response.Problem BOOKING_IN_PROGRESS = new Response.Problem(
            ErrorCode.OVERLOADED,
            "The operator is resolving the lost transfer with this key. The request had no effect.");

    private static final Set<Loss.State> UNCOUNTED_STATES =
            EnumSet.of(Loss.State.OPEN, Loss.State.BOOKING, Loss.State.BOOKED);

    private LostDebits() {}

    /**
     * Returns why the total of the original of {@code refund} is unknown, or null. A credit does not name an original, so each later one to the
     * same account can be its refund, which the total lacks until that is retried.
     */
    public static Response.@Nullable Problem checkRefund(CreateRefund refund, long keyHash, LossTable losses) {
        return checkTotal(
                refund.original(),
                new RecalledPayment(refund.originalCapturedAmount(), refund.originalFinishedAtMillis()),
                losses.streamMissingDebits(refund.payee()),
                credit -> credit.id().keyHash() == keyHash && credit.amount() == refund.amount());
    }

    /** Like {@link #checkRefund}, for the accept of a {@code recall} that has no surviving credit. */
    public static Response.@Nullable Problem checkAccept(Saga recall, LossTable losses) {
        return checkTotal(
                recall.getOriginalId(),
                CheckRecallStep.getOriginal(recall),
                losses.streamMissingDebits(recall.getPayee()),
                _ -> false);
    }

    private static Response.@Nullable Problem checkTotal(
            TransferId originalId,
            RecalledPayment original,
            Stream<Loss> missingDebits,
            Predicate<Losses.Transfer> isRetried) {
        List<Losses.Transfer> candidates = missingDebits
                .filter(loss -> UNCOUNTED_STATES.contains(loss.state()))
                .map(Loss::transfer)
                .filter(credit -> credit.amount() <= original.capturedAmount()
                        && credit.timeMillis() >= original.finishedAtMillis())
                .toList();
        if (candidates.isEmpty() || candidates.stream().anyMatch(isRetried)) {
            return null;
        }
        return Response.Problem.ofMissingDebit(
                "transfer id=%s may have a refund that lost its debit in a forced recovery. Retry the earlier refunds with their keys first, or send a transfer instead"
                        .formatted(originalId.toApiString()));
    }

    /**
     * Completes a new {@code saga}, or a recall that awaits its accept, whose credit has survived, without the approvals and the accept that it has had. A refusal has no effect,
     * because a stored one would keep the key from ever debiting the payer. Returns null for any other saga.
     */
    public static @Nullable ApplyResult completeOpenRetry(Saga saga, MachineState state, SagaEngine engine) {
        Loss loss = findOpenLoss(saga, state);
        if (loss == null) {
            return null;
        }
        long creditedAmount = loss.transfer().amount();
        if (saga.getKind() == TransferKind.RECALL) {
            skipAccept(saga, creditedAmount, state);
        } else if (creditedAmount < saga.getAmount()) {
            saga.unheldAmount = saga.getAmount() - creditedAmount;
            saga.setFee(Money.calculateFee(saga.getFeeSchedule(), creditedAmount));
        }
        Reason refusal = engine.startAtStep(saga, Step.Name.CREDIT);
        return new ApplyResult.Ready(refusal == null ? saga.toResponse() : createRefusal(loss, refusal));
    }

    /** The credit proves that a recall of this payment was accepted, whichever key it had. */
    private static void skipAccept(Saga recall, long creditedAmount, MachineState state) {
        recordLostAccept(recall, state);
        recall.setStep(Step.Name.ACCEPT, state.context.getStamp());
        recall.setCapturedAmount(creditedAmount);
        recall.setStepIndex(recall.getDefinition().getStepIndex(Step.Name.CHECK));
    }

    private static void recordLostAccept(Saga recall, MachineState state) {
        recall.storeReturnKey(IsoData.LOST_RETURN_KEY);
        if (!recall.hasStep(Step.Name.RECALL)) {
            recall.setStep(Step.Name.RECALL, state.context.getStamp());
        }
    }

    /** Returns the refusal of {@link #completeOpenRetry} or of a booking in progress, or null, without an effect. {@code saga} must not be a hold. */
    public static Response.@Nullable Problem checkOpenRetry(Saga saga, MachineState state, SagaEngine engine) {
        if (findBooking(saga, state) != null) {
            return BOOKING_IN_PROGRESS;
        }
        Loss loss = findOpenLoss(saga, state);
        if (loss == null) {
            return null;
        }
        Reason refusal = engine.checkFirstStep(saga);
        return refusal == null ? null : createRefusal(loss, refusal);
    }

    /** Returns the missing debit that the new {@code saga} completes at once if its payer can pay, or null. */
    public static @Nullable Loss findOpenLoss(Saga saga, MachineState state) {
        Loss loss = SurvivingCredits.findLoss(saga, Loss.State.OPEN, state.losses, state.context);
        return loss == null || !state.context.getRules().completesMissingDebits() || state.losses.isReconciling(loss)
                ? null
                : loss;
    }

    /** Returns a credit with the key and the amount of {@code request} that has lost its debit, or null. */
    public static Losses.@Nullable Transfer findCredit(CreateTransfer request, long keyHash, LossTable losses) {
        return losses.listByKeyHash(keyHash).stream()
                .filter(loss -> loss.transfer().debitMissing() && UNCOUNTED_STATES.contains(loss.state()))
                .filter(loss -> request.hold()
                        ? loss.transfer().amount() <= request.amount()
                        : loss.transfer().amount() == request.amount())
                .map(Loss::transfer)
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the new {@code leg} has a missing debit whose credit its own group made, and not an earlier attempt with the same key. */
    public static boolean hasCreditOfOwnGroup(Saga leg, MachineState state) {
        Loss loss = state.losses.isEmpty() ? null : findOpenLoss(leg, state);
        return loss != null && loss.stateValue() == state.legs.getGroupNumber(leg);
    }

    /** Returns whether this shard pays {@code leg}, and a reconciliation in progress can change a missing debit that the leg may retry. */
    public static boolean mayRetryReconcilingLoss(GroupLeg leg, MachineState state) {
        Sharding sharding = state.context.getSharding();
        return state.losses.isReconciling(sharding.getShard(leg.payee()))
                && state.context.getRules().defersAborts()
                && sharding.getShard(leg.payer()) == state.context.getShard()
                && state.losses
                        .streamMissingDebits(leg.payee())
                        .anyMatch(loss -> loss.state() == Loss.State.OPEN
                                && loss.transfer().amount() == leg.amount());
    }

    /** Returns the missing debit that the new {@code saga} retries and that the operator is booking, or null. */
    public static @Nullable Loss findBooking(Saga saga, MachineState state) {
        return SurvivingCredits.findLoss(saga, Loss.State.BOOKING, state.losses, state.context);
    }

    private static Response.Problem createRefusal(Loss loss, Reason refusal) {
        return Response.Problem.ofMissingDebit(
                "transfer id=%s with this key has paid its payee and lost its debit, which fails with reason=%s. Retry it once that is resolved. The request had no effect."
                        .formatted(
                                loss.transfer().id().toApiString(),
                                refusal.name().toLowerCase(Locale.ROOT)));
    }

    /** Answers a new {@code saga} that retries a loss which the operator has booked, without moving money. Returns null for any other. */
    public static @Nullable ApplyResult answerBookedRetry(Saga saga, MachineState state, HistoryAppender history) {
        if (findBooking(saga, state) != null) {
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
        if (saga.getKind() == TransferKind.RECALL) {
            recordLostAccept(saga, state);
        }
        SurvivingCredits.reuseCredit(saga, loss, state.losses, state.context);
        if (saga.request instanceof ReturnRequest refund) {
            state.refunds.recordRefund(refund, saga.getCapturedAmount());
        }
        saga.setFee(0);
        saga.setState(TransferState.COMPLETED);
        saga.setStep(Step.Name.CHECK, state.context.getStamp());
        saga.setStep(Step.Name.SETTLE, state.context.getStamp());
        state.sagas.countTransfer(saga);
        // The booking has moved the money, so no position counts this transfer.
        history.appendTransferWithoutWindow(saga);
        return new ApplyResult.Ready(saga.toResponse());
    }
}
