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

    static SagaState parseState(String text) {
        return switch (text) {
            case "approving" -> APPROVING;
            case "held" -> HELD;
            case "crediting" -> CREDITING;
            case "completed" -> COMPLETED;
            case "compensated" -> COMPENSATED;
            default -> NONE;
        };
    }

    public boolean isTerminal() {
        return this == COMPLETED || this == COMPENSATED;
    }
}
