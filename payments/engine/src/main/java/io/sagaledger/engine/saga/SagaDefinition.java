package io.sagaledger.engine.saga;

import io.sagaledger.codec.Coded;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The steps of one kind of saga. A saga stores its definition's code, so a released definition never changes: new rules get a new code,
 * and sagas in flight keep the old ones.
 *
 * <p>Until its pivot step starts, a saga ends at its deadline. Afterwards only the pivot's own refusal compensates it: a later step, local or
 * remote, cannot fail.
 */
public final class SagaDefinition implements Coded {
    private final int code;
    private final TransferKind kind;
    private final boolean metered;
    private final StepDefinition[] steps;
    private final int pivotIndex;
    private final boolean leg;
    private final boolean awaitsClaim;

    final CompletionAction[] completionActions;

    /**
     * Creates a definition with a positive {@code code}.
     *
     * @param metered whether the saga costs a fee and uses the payer's limits
     */
    public SagaDefinition(int code, TransferKind kind, boolean metered, Step.Name pivot, StepDefinition... steps) {
        this.code = code;
        this.kind = kind;
        this.metered = metered;
        this.steps = steps.clone();
        pivotIndex = getStepIndex(pivot);
        leg = Arrays.stream(steps).anyMatch(step -> step.name() == Step.Name.COMMIT);
        awaitsClaim = Arrays.stream(steps).anyMatch(step -> step.kind() == StepKind.AWAIT_CLAIM);
        completionActions = Arrays.stream(steps)
                .map(StepDefinition::action)
                .filter(CompletionAction.class::isInstance)
                .toArray(CompletionAction[]::new);
        if (steps[0].kind() != StepKind.LOCAL
                || Arrays.stream(steps)
                        .skip(pivotIndex + 1L)
                        .anyMatch(step -> step.kind() != StepKind.LOCAL && step.kind() != StepKind.REMOTE)
                || Arrays.stream(steps)
                                .filter(step -> step.kind() != StepKind.LOCAL
                                        && step.action().isListed())
                                .count()
                        > SagaRow.MAX_WAIT_COUNT) {
            throw new IllegalArgumentException(
                    "definition code=%d needs a local first step, only local or remote steps after pivot=%s, and at most %d steps that wait"
                            .formatted(code, pivot, SagaRow.MAX_WAIT_COUNT));
        }
    }

    /** Returns a definition with {@code newCode} in which {@code step} follows the step {@code predecessor}. */
    public SagaDefinition withStep(int newCode, Step.Name predecessor, StepDefinition step) {
        List<StepDefinition> newSteps = new ArrayList<>(List.of(steps));
        newSteps.add(getStepIndex(predecessor) + 1, step);
        return new SagaDefinition(
                newCode, kind, metered, steps[pivotIndex].name(), newSteps.toArray(StepDefinition[]::new));
    }

    @Override
    public int getCode() {
        return code;
    }

    public TransferKind getKind() {
        return kind;
    }

    public boolean isMetered() {
        return metered;
    }

    /** Returns whether the saga is a leg of a transfer group. */
    public boolean isLeg() {
        return leg;
    }

    /** Returns whether the saga lacks the claim of its transaction id. It changes to another definition once it has that. */
    public boolean awaitsClaim() {
        return awaitsClaim;
    }

    public int getStepCount() {
        return steps.length;
    }

    public StepDefinition getStep(int index) {
        return steps[index];
    }

    public int getStepIndex(Step.Name name) {
        for (int index = 0; index < steps.length; index++) {
            if (steps[index].name() == name) {
                return index;
            }
        }
        throw new IllegalArgumentException("definition code=%d has no step name=%s".formatted(code, name));
    }

    public boolean isBeforePivot(int stepIndex) {
        return stepIndex < pivotIndex;
    }

    boolean isAfterPivot(int stepIndex) {
        return stepIndex > pivotIndex;
    }

    @Override
    public String toString() {
        return "SagaDefinition[code=%d, kind=%s]".formatted(code, kind);
    }
}
