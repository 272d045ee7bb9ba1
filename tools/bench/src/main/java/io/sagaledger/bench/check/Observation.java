package io.sagaledger.bench.check;

import io.sagaledger.bench.client.SagaState;

/** What the answers so far have told the client about one idempotency key. */
public enum Observation {
    /** No definite answer: the saga may or may not exist. */
    UNKNOWN,
    /** Every attempt was refused, so the saga must not exist. */
    REFUSED,
    /** The saga exists, and its state may have advanced. */
    ACKNOWLEDGED,
    /** The saga is a hold for which no decision was sent, and it cannot expire during the run. */
    HELD,
    COMPLETED,
    COMPENSATED;

    public static Observation fromState(SagaState state) {
        return switch (state) {
            case NONE -> UNKNOWN;
            case APPROVING, CREDITING -> ACKNOWLEDGED;
            case HELD -> HELD;
            case COMPLETED -> COMPLETED;
            case COMPENSATED -> COMPENSATED;
        };
    }

    public boolean provesExistence() {
        return this != UNKNOWN && this != REFUSED;
    }

    public boolean isTerminal() {
        return this == COMPLETED || this == COMPENSATED;
    }
}
