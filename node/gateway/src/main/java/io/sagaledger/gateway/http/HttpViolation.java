package io.sagaledger.gateway.http;

/** Why a request is refused as HTTP, whatever its route. The components are those of its problem. */
public record HttpViolation(int status, String code, String detail) {
    public static HttpViolation ofMalformedRequest(String cause) {
        return new HttpViolation(400, "invalid_request", "malformed HTTP request: " + cause);
    }

    static HttpViolation ofUnsupportedMediaType(String detail) {
        return new HttpViolation(415, "unsupported_media_type", detail);
    }
}
