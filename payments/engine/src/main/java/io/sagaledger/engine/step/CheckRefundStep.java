package io.sagaledger.engine.step;

import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepAction;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.engine.table.RefundCounters;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Step;
import io.sagaledger.model.operation.transfer.CreateRefund;
import java.util.Objects;

/** Checks the total of the original's refunds and then the payer, and reserves the amount within that total. */
public record CheckRefundStep(boolean operatorIgnoresFreeze) implements StepAction, Compensation {
    public static final StepDefinition STEP = new CheckRefundStep(true).toDefinition();

    public StepDefinition toDefinition() {
        return StepDefinition.ofLocal(Step.Name.CHECK, this, this);
    }

    @Override
    public StepResult executeStep(Saga saga, StepContext context) {
        CreateRefund request = (CreateRefund) Objects.requireNonNull(saga.request);
        RefundCounters refunds = context.refunds();
        Reason refusal = request.amount() > refunds.getRefundableAmount(request)
                ? Reason.REFUND_EXCEEDS_CAPTURED
                : CheckPayerStep.findRefusal(saga, context, operatorIgnoresFreeze && saga.startedByOperator);
        if (context.machine().getRules().recordsRefundExemptions()) {
            markOperatorExemptions(saga, context);
        }
        refunds.recordRefund(request, refusal == null ? request.amount() : 0);
        return StepResult.ofCheck(refusal);
    }

    /** Lets a refund or accept of the operator continue under the restrictions that it has ignored. */
    static void markOperatorExemptions(Saga saga, StepContext context) {
        if (saga.startedByOperator) {
            saga.markExemptFromSuspension();
            if (context.getAccount(saga.getPayer()).isLockedByOperator()) {
                saga.markExemptFromFreeze();
            }
        }
    }

    @Override
    public void compensateStep(Saga saga, StepContext context) {
        restoreAmount(saga, context);
    }

    static void restoreAmount(Saga saga, StepContext context) {
        context.refunds().restoreAmount(saga.getOriginalId(), saga.getPayableAmount());
    }
}
