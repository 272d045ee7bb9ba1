package io.sagaledger.engine.step;

import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;

/** Waits until the payee's participant accepts or rejects the hold. */
public final class AcceptStep {
    public static final StepDefinition STEP = new StepDefinition(
            Step.Name.ACCEPT,
            StepKind.AWAIT_DECISION,
            TransferState.HELD,
            (_, _) -> StepResult.Progress.WAITING,
            Compensation.NONE);

    private AcceptStep() {}
}
