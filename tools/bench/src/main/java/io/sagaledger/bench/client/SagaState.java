package io.sagaledger.bench.client;

/** The {@code state} of a transfer in a response. */
public enum SagaState {
    /** The response is not a transfer. */
    NONE,
    APPROVING,
    HELD,
    CREDITING,
    COMPLETED,
    COMPENSATED;

    public boolean isTerminal() {
        return this == COMPLETED || this == COMPENSATED;
    }
}
