package io.sagaledger.engine.step;

import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Step;

/** Credits the collected fees. It follows the pivot, so it also credits an account that has been closed since the check. */
public final class CreditFeesStep {
    public static final StepDefinition STEP =
            StepDefinition.ofLocal(Step.Name.CREDIT, CreditFeesStep::creditFees, Compensation.NONE);

    private CreditFeesStep() {}

    private static StepResult creditFees(Saga saga, StepContext context) {
        if (saga.getAmount() > 0) {
            Account payee = context.getAccount(saga.getPayee());
            context.collectedFees().addAmount(saga.getCurrency(), -saga.getAmount());
            if (!payee.hasBalanceCapacity(saga.getAmount())
                    && context.machine().getRules().refusesOverflows()) {
                // A sweep cannot be compensated, so it completes without an amount and leaves the fees for the next
                // one.
                context.ledger().restoreAccruedFees(saga.getCurrency(), saga.getAmount());
                saga.setAmount(0);
                saga.setCapturedAmount(0);
                return StepResult.Progress.DONE;
            }
            payee.creditFunds(saga.getAmount());
            context.history().appendEntry(payee, AccountEntry.Type.CREDIT, saga.getAmount(), saga.getId());
        }
        return StepResult.Progress.DONE;
    }
}
