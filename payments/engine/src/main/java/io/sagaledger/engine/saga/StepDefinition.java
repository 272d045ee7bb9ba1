package io.sagaledger.engine.saga;

import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;
import org.jspecify.annotations.Nullable;

/**
 * One row of a {@link SagaDefinition}.
 *
 * @param name has the step's code in messages and records
 * @param waitingState the state that clients see while the step waits; null for a local step
 */
public record StepDefinition(
        Step.Name name,
        StepKind kind,
        @Nullable TransferState waitingState,
        StepAction action,
        Compensation compensation) {
    public StepDefinition {
        if ((kind == StepKind.LOCAL) != (waitingState == null)
                || (kind == StepKind.REMOTE) != (action instanceof RemoteAction)
                || (kind == StepKind.CALL_ENDPOINT) != (action instanceof EndpointAction)) {
            throw new IllegalArgumentException("step name=%s of kind=%s does not fit waitingState=%s and its action"
                    .formatted(name, kind, waitingState));
        }
    }

    public static StepDefinition ofLocal(Step.Name name, StepAction action, Compensation compensation) {
        return new StepDefinition(name, StepKind.LOCAL, null, action, compensation);
    }
}
