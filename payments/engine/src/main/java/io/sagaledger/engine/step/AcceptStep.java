package io.sagaledger.engine.step;

import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;

/** Puts the hold or recall in the event stream, and waits until it is accepted, rejected or voided. */
public final class AcceptStep {
    public static final StepDefinition STEP = new StepDefinition(
            Step.Name.ACCEPT, StepKind.AWAIT_DECISION, TransferState.HELD, AcceptStep::announceHold, Compensation.NONE);

    private AcceptStep() {}

    private static StepResult announceHold(Saga saga, StepContext context) {
        context.history().appendHoldNotice(saga);
        return StepResult.Progress.WAITING;
    }
}
