package io.sagaledger.engine.saga;

/** The action of a step that reports the completion of its saga. */
public interface CompletionAction extends StepAction {
    /** Runs after the saga's last step, even if this step was skipped. */
    void onSagaCompleted(Saga saga, StepContext context);
}
