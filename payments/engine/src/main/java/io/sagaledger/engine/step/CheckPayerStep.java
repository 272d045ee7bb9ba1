package io.sagaledger.engine.step;

import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Step;
import org.jspecify.annotations.Nullable;

/** Checks the payer's participant, status, funds, limits and held amount, in this order. */
public final class CheckPayerStep {
    public static final StepDefinition STEP = StepDefinition.ofLocal(
            Step.Name.CHECK,
            (saga, context) -> StepResult.ofCheck(findRefusal(saga, context, false)),
            Compensation.NONE);

    private CheckPayerStep() {}

    /**
     * Checks a committed leg that starts again. It ignores the limits and the participant's own status, which stop no leg that has voted. The
     * operator's restrictions apply, because this shard can have confirmed one before the commit, while it did not know the leg.
     */
    public static StepResult checkCommittedLeg(Saga leg, StepContext context) {
        Account payer = context.getAccount(leg.getPayer());
        if (context.settings().isSuspended(payer.getParticipantId())) {
            return StepResult.ofCheck(Reason.PAYER_SUSPENDED);
        }
        if (payer.isLockedByOperator()) {
            return StepResult.ofCheck(payer.checkDebit(0, false));
        }
        if (leg.getHeldAmount() > payer.getBalance()) {
            return StepResult.ofCheck(Reason.INSUFFICIENT_FUNDS);
        }
        if (!payer.hasHeldCapacity(leg.getHeldAmount())) {
            return StepResult.ofCheck(Reason.CAPACITY_EXCEEDED);
        }
        // A payee's endpoint has approved in the lost entries, and expects its notice.
        leg.markApprovalRequested(ApprovalRole.PAYEE);
        return StepResult.Progress.DONE;
    }

    static @Nullable Reason findRefusal(Saga saga, StepContext context, boolean ignoreFreeze) {
        Account payer = context.getPayer(saga);
        if (!ignoreFreeze && context.settings().isSuspended(payer.getParticipantId())) {
            return Reason.PAYER_SUSPENDED;
        }
        Reason refusal = payer.checkDebit(saga.getHeldAmount(), ignoreFreeze);
        if (refusal == null
                && saga.getDefinition().isMetered()
                && payer.exceedsLimits(
                        saga.getHeldAmountWithoutFee(), context.getStamp().timeMillis())) {
            return Reason.LIMIT_EXCEEDED;
        }
        if (refusal == null
                && !payer.hasHeldCapacity(saga.getHeldAmount())
                && context.machine().getRules().refusesOverflows()) {
            return Reason.CAPACITY_EXCEEDED;
        }
        return refusal;
    }
}
