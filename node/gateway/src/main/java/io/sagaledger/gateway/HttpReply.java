package io.sagaledger.gateway;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.model.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** The complete response of an {@link ExtraRoute}. Header names are lowercase. */
public record HttpReply(int status, String contentType, byte[] body, Map<String, String> extraHeaders) {
    public HttpReply(int status, String contentType, byte[] body) {
        this(status, contentType, body, Map.of());
    }

    public static HttpReply ofJson(byte[] body) {
        return new HttpReply(200, "application/json", body);
    }

    public static HttpReply ofProblem(ErrorCode code, String detail) {
        return ofProblem(code.getHttpStatus(), code.getApiName(), detail);
    }

    public static HttpReply ofProblem(int status, String code, String detail) {
        return ofProblem(status, createProblem(status, code, detail));
    }

    /** Returns a 400 whose detail is {@code field} followed by {@code violation}. */
    public static HttpReply ofInvalidField(String field, String violation) {
        return ofProblem(
                400,
                createProblem(400, "invalid_request", field + " " + violation).put("field", field));
    }

    private static ObjectNode createProblem(int status, String code, String detail) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("status", status)
                .put("code", code)
                .put("detail", detail);
    }

    private static HttpReply ofProblem(int status, ObjectNode problem) {
        return new HttpReply(
                status, "application/problem+json", problem.toString().getBytes(StandardCharsets.UTF_8));
    }
}
