package io.sagaledger.engine.saga;

import io.sagaledger.codec.Coded;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The steps of one kind of saga. A saga stores its definition's code, so a released definition never changes: new rules get a new code,
 * and sagas in flight keep the old ones.
 *
 * <p>Until its pivot step starts, a saga ends at its deadline. Afterwards only the pivot's own refusal compensates it.
 */
public final class SagaDefinition implements Coded {
    private final int code;
    private final TransferKind kind;
    private final boolean metered;
    private final StepDefinition[] steps;
    private final int pivotIndex;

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
        if (steps[0].kind() != StepKind.LOCAL
                || Arrays.stream(steps).skip(pivotIndex + 1L).anyMatch(step -> step.kind() != StepKind.LOCAL)) {
            throw new IllegalArgumentException(
                    "definition code=%d needs a local first step and only local steps after pivot=%s"
                            .formatted(code, pivot));
        }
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

    public int getStepCount() {
        return steps.length;
    }

    public StepDefinition getStep(int index) {
        return steps[index];
    }

    public int getStepIndex(Step.Name name) {
        return IntStream.range(0, steps.length)
                .filter(index -> steps[index].name() == name)
                .findFirst()
                .orElseThrow(() ->
                        new IllegalArgumentException("definition code=%d has no step name=%s".formatted(code, name)));
    }

    public boolean isBeforePivot(int stepIndex) {
        return stepIndex < pivotIndex;
    }

    List<StepDefinition> listSteps() {
        return List.of(steps);
    }

    /** Returns the number of steps before the pivot that can wait. */
    int countWaitsBeforePivot() {
        return (int) Arrays.stream(steps, 0, pivotIndex)
                .filter(step -> step.kind() != StepKind.LOCAL)
                .count();
    }

    @Override
    public String toString() {
        return "SagaDefinition[code=%d, kind=%s]".formatted(code, kind);
    }
}
