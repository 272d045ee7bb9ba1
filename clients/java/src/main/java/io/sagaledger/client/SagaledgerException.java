package io.sagaledger.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A failed operation. Unless {@link #isOutcomeUnknown()}, none of its attempts had an effect. */
public final class SagaledgerException extends RuntimeException {
    private static final long serialVersionUID = 2;

    private final int status;
    private final String code;
    private final String detail;
    private final @Nullable String field;

    private SagaledgerException(
            int status, String code, String detail, @Nullable String field, @Nullable Throwable cause) {
        super(code + ": " + detail, cause);
        this.status = status;
        this.code = code;
        this.detail = detail;
        this.field = field;
    }

    /** Describes an error response. Its {@code body} need not be JSON, because a proxy may have written it. */
    public static SagaledgerException fromResponse(int status, byte[] body) {
        try {
            return fromProblem(status, ApiJson.MAPPER.readTree(body));
        } catch (IOException exception) {
            return fromProblem(status, MissingNode.getInstance());
        }
    }

    static SagaledgerException fromProblem(int status, JsonNode problem) {
        return new SagaledgerException(
                status,
                problem.path("code").asText("http_" + status),
                problem.path("detail").asText("the response has no problem details"),
                problem.path("field").textValue(),
                null);
    }

    static SagaledgerException createNotSent(String code, String detail, Throwable cause) {
        return new SagaledgerException(503, code, detail, null, cause);
    }

    static SagaledgerException createOutcomeUnknown(String detail, @Nullable Throwable cause) {
        return new SagaledgerException(504, "outcome_unknown", detail, null, cause);
    }

    /** Returns the HTTP status; 503 if the operation was not sent, and 504 if a response was lost. */
    public int getStatus() {
        return status;
    }

    /** Returns the stable problem code, such as {@code account_not_found}. */
    public String getCode() {
        return code;
    }

    /** Returns an explanation for people. */
    public String getDetail() {
        return detail;
    }

    /** Returns the name of the invalid field, or null if the problem concerns none. */
    public @Nullable String getField() {
        return field;
    }

    /** Returns whether the operation may have taken effect, or still may. Repeat it with the same key to find out. */
    public boolean isOutcomeUnknown() {
        return status >= 500 && status != 503;
    }

    /** Returns whether the failure is temporary, so that a repetition with the same key can succeed. */
    public boolean isRetryable() {
        return status == 429 || status >= 500;
    }
}
