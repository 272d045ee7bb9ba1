package io.sagaledger.client;

import com.fasterxml.jackson.databind.JsonNode;

/** A failed operation. Unless {@link #isOutcomeUnknown()}, none of its attempts had an effect. */
public final class SagaledgerException extends RuntimeException {
    static final String OUTCOME_UNKNOWN = "outcome_unknown";
    private static final long serialVersionUID = 1;

    private final int status;
    private final String code;

    SagaledgerException(int status, String code, String detail) {
        super(code + ": " + detail);
        this.status = status;
        this.code = code;
    }

    static SagaledgerException fromProblem(int status, JsonNode problem) {
        return new SagaledgerException(
                status,
                problem.path("code").asText("http_" + status),
                problem.path("detail").asText());
    }

    /** Returns the HTTP status; 503 if no node was reachable, and 504 if a response was lost. */
    public int getStatus() {
        return status;
    }

    /** Returns the stable problem code, such as {@code account_not_found}. */
    public String getCode() {
        return code;
    }

    /** Returns whether the operation may have taken effect, or still may. Repeat it with the same key to find out. */
    public boolean isOutcomeUnknown() {
        return status >= 500 && status != 503;
    }

    boolean isRetryable() {
        return status == 429 || status >= 500;
    }
}
