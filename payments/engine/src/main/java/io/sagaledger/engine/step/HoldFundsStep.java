package io.sagaledger.engine.step;

import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Step;

/** Moves the amount and the fee from the payer's balance to its held amount. Its compensation is recorded as {@code release}. */
public final class HoldFundsStep {
    public static final StepDefinition STEP =
            StepDefinition.ofLocal(Step.Name.HOLD, HoldFundsStep::holdFunds, HoldFundsStep::releaseAll);

    private HoldFundsStep() {}

    private static StepResult holdFunds(Saga saga, StepContext context) {
        Account payer = context.getPayer(saga);
        payer.holdFunds(saga.getHeldAmount());
        if (saga.getDefinition().isMetered()) {
            payer.addDailyUsage(
                    saga.getHeldAmountWithoutFee(), context.getStamp().timeMillis());
        }
        saga.hasUnrecordedHold = true;
        if (!context.machine().getRules().impliesHoldEntries()) {
            context.recordHold(saga);
        }
        return StepResult.Progress.DONE;
    }

    private static void releaseAll(Saga saga, StepContext context) {
        releaseFunds(saga, context, saga.getPayableAmount(), saga.getFee());
        saga.setStep(Step.Name.RELEASE, context.getStamp());
    }

    /** Returns {@code amount} and {@code fee}, which are all or a part of the hold, to the payer. */
    static void releaseFunds(Saga saga, StepContext context, long amount, long fee) {
        context.recordHold(saga);
        Account payer = context.getPayer(saga);
        payer.releaseHold(amount + fee);
        if (saga.getDefinition().isMetered()) {
            payer.restoreDailyUsage(amount, saga.getFirstStep().timeMillis());
        }
        context.history().appendEntry(payer, AccountEntry.Type.RELEASE, amount + fee, saga.getId());
    }
}
