package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Field;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A refusal that becomes a problem+json body. It has no stack trace, because overload makes it frequent. */
public final class ApiException extends RuntimeException implements Result {
    private static final long serialVersionUID = 1;
    private static final int MAX_FIELD_LENGTH = 64;

    private final int status;
    private final String code;
    private final @Nullable String field;
    private final boolean awaitsRepair;

    private ApiException(int status, String code, String detail, @Nullable String field) {
        this(status, code, detail, field, false);
    }

    private ApiException(int status, String code, String detail, @Nullable String field, boolean awaitsRepair) {
        super(detail, null, false, false);
        this.awaitsRepair = awaitsRepair;
        this.status = status;
        this.code = code;
        this.field = field;
    }

    public static ApiException of(int status, String code, String detail) {
        return new ApiException(status, code, detail, null);
    }

    public static ApiException of(ErrorCode code, String detail) {
        return of(new Response.Problem(code, detail));
    }

    public static ApiException of(Response.Problem problem) {
        ErrorCode code = problem.code();
        return new ApiException(
                code.getHttpStatus(), code.getApiName(), problem.detail(), problem.field(), problem.awaitsRepair());
    }

    /** Returns a 400 whose detail is {@code field} followed by {@code violation}. */
    public static ApiException ofInvalidField(String field, String violation) {
        // The name of an unknown field comes from the request, and must not make the response larger than its
        // reservation.
        String name = field.codePointCount(0, field.length()) <= MAX_FIELD_LENGTH
                ? field
                : field.substring(0, field.offsetByCodePoints(0, MAX_FIELD_LENGTH)) + "...";
        return new ApiException(400, "invalid_request", name + " " + violation, name);
    }

    public static ApiException ofInternalError() {
        return of(
                500,
                "internal_error",
                "the node failed to process the request, and its outcome is unknown; see the node's log");
    }

    /** Returns this refusal of a field for the element with {@code index} of {@code array}. Its detail must start with the field's name. */
    ApiException toElementViolation(Field array, int index) {
        String prefix = array.getName() + "[" + index + "].";
        return field == null ? this : new ApiException(status, code, prefix + getMessage(), prefix + field);
    }

    /** A refusal without an {@link ErrorCode}, such as an internal error, becomes {@code outcome_unknown}. */
    public Response.Problem toProblem() {
        ErrorCode errorCode = Arrays.stream(ErrorCode.values())
                .filter(candidate -> candidate.getApiName().equals(code))
                .findFirst()
                .orElse(ErrorCode.OUTCOME_UNKNOWN);
        return new Response.Problem(errorCode, String.valueOf(getMessage()), field, false, null, awaitsRepair);
    }

    @Override
    public int getStatus() {
        return status;
    }

    @Override
    public void writeBody(JsonOutput output, boolean includeSteps) throws IOException {
        output.writeWithGenerator(this::writeProblem);
    }

    private void writeProblem(JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeNumberField("status", status);
        json.writeStringField("code", code);
        json.writeStringField("detail", getMessage());
        if (field != null) {
            json.writeStringField("field", field);
        }
        json.writeEndObject();
    }
}
