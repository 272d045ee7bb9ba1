package io.sagaledger.engine.step;

import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;

/** Waits for the decision of the leg's group. Reaching it is the leg's vote to commit. */
public final class CommitStep {
    /** Only a leg that a forced recovery has rolled back or started again can reach this step after the commit. */
    public static final StepDefinition STEP = new StepDefinition(
            Step.Name.COMMIT,
            StepKind.AWAIT_DECISION,
            TransferState.HELD,
            (saga, context) ->
                    context.legs().isCommitted(saga) ? StepResult.Progress.DONE : StepResult.Progress.WAITING,
            Compensation.NONE);

    private CommitStep() {}
}
