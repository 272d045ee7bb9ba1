package io.sagaledger.engine.saga;

import io.sagaledger.model.Reason;
import io.sagaledger.model.Step;
import org.jspecify.annotations.Nullable;

/** How the execution of a step ends. */
public sealed interface StepResult {
    enum Progress implements StepResult {
        DONE,
        /** The step does not apply to this saga, and is not recorded. */
        SKIPPED,
        WAITING
    }

    /** The saga is compensated. {@code recorded} tells whether it lists the step as executed. */
    record Refused(Reason reason, boolean recorded) implements StepResult {}

    /** The step had no effect. The saga continues at {@code step} of {@code definition}, whose earlier steps are those that it has passed. */
    record Redirected(SagaDefinition definition, Step.Name step) implements StepResult {}

    /** Returns the result of a check, which is recorded whether it passes or not. */
    static StepResult ofCheck(@Nullable Reason refusal) {
        return refusal == null ? Progress.DONE : new Refused(refusal, true);
    }
}
