package io.sagaledger.model;

import java.util.Locale;

/** The stable error codes that shards and routers answer with. */
public enum ErrorCode {
    INVALID_REQUEST(400),
    UNAUTHORIZED(401),
    FORBIDDEN(403),
    ACCOUNT_NOT_FOUND(404),
    TRANSFER_NOT_FOUND(404),
    PARTICIPANT_NOT_FOUND(404),
    TOKEN_NOT_FOUND(404),
    ACCOUNT_EXISTS(409),
    INVALID_STATE(409),
    STALE_EPOCH(409),
    CONFLICT(409),
    CURSOR_EXPIRED(410),
    IDEMPOTENCY_KEY_REUSED(422),
    /** The attempt has no effect, ever. */
    OVERLOADED(429),
    /** The attempt has no effect, ever. */
    NO_QUORUM(503),
    OUTCOME_UNKNOWN(504);

    private final int httpStatus;

    ErrorCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int getHttpStatus() {
        return httpStatus;
    }

    /** Returns the {@code code} field of a problem response. */
    public String getApiName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
