package io.sagaledger.gateway;

import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.model.ErrorCode;
import java.util.Map;

/** The complete response of an {@link ExtraRoute}. */
public sealed interface HttpReply {
    /** A response with status 200. Header names are lowercase. */
    record Content(String contentType, byte[] body, Map<String, String> extraHeaders) implements HttpReply {}

    /** The gateway writes it like the problem of any other route. */
    record Problem(ApiException problem) implements HttpReply {}

    static HttpReply ofContent(String contentType, byte[] body) {
        return new Content(contentType, body, Map.of());
    }

    static HttpReply ofJson(byte[] body) {
        return ofContent("application/json", body);
    }

    static HttpReply ofProblem(ErrorCode code, String detail) {
        return new Problem(ApiException.of(code, detail));
    }

    static HttpReply ofProblem(int status, String code, String detail) {
        return new Problem(ApiException.of(status, code, detail));
    }

    /** Returns a 400 whose detail is {@code field} followed by {@code violation}. */
    static HttpReply ofInvalidField(String field, String violation) {
        return new Problem(ApiException.ofInvalidField(field, violation));
    }
}
