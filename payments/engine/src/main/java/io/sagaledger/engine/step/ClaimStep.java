package io.sagaledger.engine.step;

import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepAction;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;

/**
 * Keeps a saga with a transaction id from its credit. The saga never passes this step: with the claim, it changes to the definition
 * that lacks it.
 */
final class ClaimStep implements StepAction {
    static final StepDefinition STEP = new StepDefinition(
            Step.Name.CLAIM, StepKind.AWAIT_CLAIM, TransferState.APPROVING, new ClaimStep(), Compensation.NONE);

    private ClaimStep() {}

    @Override
    public boolean isListed() {
        return false;
    }

    @Override
    public StepResult executeStep(Saga saga, StepContext context) {
        return StepResult.Progress.WAITING;
    }
}
