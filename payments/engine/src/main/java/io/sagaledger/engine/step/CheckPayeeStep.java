package io.sagaledger.engine.step;

import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.model.Step;

/** Checks that a payee on the saga's own shard can be credited. */
public final class CheckPayeeStep {
    public static final StepDefinition STEP = StepDefinition.ofLocal(
            Step.Name.CHECK,
            (saga, context) ->
                    StepResult.ofCheck(context.getAccount(saga.getPayee()).checkCredit(saga.getCurrencyNumber())),
            Compensation.NONE);

    private CheckPayeeStep() {}
}
