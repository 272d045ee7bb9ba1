package io.sagaledger.engine.saga;

/** Undoes a step that was executed, or that was still waiting. It cannot fail. */
@FunctionalInterface
public interface Compensation {
    Compensation NONE = (_, _) -> {};

    void compensateStep(Saga saga, StepContext context);
}
