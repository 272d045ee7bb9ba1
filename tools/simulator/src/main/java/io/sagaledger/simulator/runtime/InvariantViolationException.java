package io.sagaledger.simulator.runtime;

/** Ends a run in which an {@link Invariant} does not hold. */
public final class InvariantViolationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    InvariantViolationException(String message) {
        super(message);
    }
}
