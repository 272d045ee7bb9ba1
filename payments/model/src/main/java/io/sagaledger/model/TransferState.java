package io.sagaledger.model;

/** The position of a saga in its life cycle. */
public enum TransferState {
    APPROVING,
    HELD,
    CREDITING,
    COMPLETED,
    COMPENSATED;

    public boolean isTerminal() {
        return this == COMPLETED || this == COMPENSATED;
    }
}
