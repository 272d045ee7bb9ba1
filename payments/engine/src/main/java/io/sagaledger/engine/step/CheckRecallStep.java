package io.sagaledger.engine.step;

import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.model.Reason;
import io.sagaledger.model.RecalledPayment;
import io.sagaledger.model.Step;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks an accepted recall like a refund of its captured amount, except that it ignores a freeze by the payer's own participant. */
public final class CheckRecallStep {
    static final StepDefinition STEP =
            StepDefinition.ofLocal(Step.Name.CHECK, CheckRecallStep::reserveAmount, CheckRefundStep::restoreAmount);

    private CheckRecallStep() {}

    /** Returns why the step would refuse, or null. It has no effect, so the recall can stay open. */
    public static @Nullable Reason findRefusal(Saga recall, StepContext context) {
        if (recall.getCapturedAmount() > getRefundableAmount(recall, context)) {
            return Reason.REFUND_EXCEEDS_CAPTURED;
        }
        if (!recall.startedByOperator && context.settings().isSuspended(recall.getPayerParticipantId())) {
            return Reason.PAYER_SUSPENDED;
        }
        if (!recall.startedByOperator && context.getPayer(recall).isLockedByOperator()) {
            return context.getPayer(recall).checkDebit(0, false);
        }
        return CheckPayerStep.findRefusal(recall, context, true);
    }

    /** Returns the part of the original that no refund has reserved. */
    public static long getRefundableAmount(Saga recall, StepContext context) {
        RecalledPayment original = getOriginal(recall);
        return original.capturedAmount()
                - context.refunds().getTotal(recall.getOriginalId(), getInitialTotal(recall, original));
    }

    public static RecalledPayment getOriginal(Saga recall) {
        return Objects.requireNonNull(recall.getDetails().attributes().recalled());
    }

    /** A recall asks for all that was not refunded at its start. Any later refund has left a counter in memory. */
    private static long getInitialTotal(Saga recall, RecalledPayment original) {
        return original.capturedAmount() - recall.getAmount();
    }

    private static StepResult reserveAmount(Saga recall, StepContext context) {
        Reason refusal = findRefusal(recall, context);
        if (refusal == null) {
            CheckRefundStep.markOperatorExemptions(recall, context);
            RecalledPayment original = getOriginal(recall);
            context.refunds()
                    .reserveAmount(
                            recall.getOriginalId(),
                            original.finishedAtMillis(),
                            recall.getPayer(),
                            getInitialTotal(recall, original),
                            recall.getCapturedAmount());
        }
        return StepResult.ofCheck(refusal);
    }
}
