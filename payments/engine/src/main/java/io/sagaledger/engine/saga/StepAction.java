package io.sagaledger.engine.saga;

/** The forward action of a step. It holds no state, and changes only the saga and what {@code context} reaches. */
@FunctionalInterface
public interface StepAction {
    /** Executes a local step, or begins any other by returning {@code WAITING}. */
    StepResult executeStep(Saga saga, StepContext context);

    /** Returns whether a transfer lists the step, whose stamp then takes space in its row. */
    default boolean isListed() {
        return true;
    }
}
