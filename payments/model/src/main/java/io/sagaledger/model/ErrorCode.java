package io.sagaledger.model;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import java.util.Locale;

/** The stable error codes that shards and routers answer with. */
public enum ErrorCode implements Coded {
    INVALID_REQUEST(0, 400),
    UNAUTHORIZED(1, 401),
    FORBIDDEN(2, 403),
    ACCOUNT_NOT_FOUND(3, 404),
    TRANSFER_NOT_FOUND(4, 404),
    PARTICIPANT_NOT_FOUND(5, 404),
    TOKEN_NOT_FOUND(6, 404),
    WINDOW_NOT_FOUND(20, 404),
    ACCOUNT_EXISTS(7, 409),
    INVALID_STATE(8, 409),
    STALE_EPOCH(9, 409),
    CONFLICT(10, 409),
    CURSOR_EXPIRED(11, 410),
    IDEMPOTENCY_KEY_REUSED(12, 422),
    /** The attempt has no effect, ever. */
    OVERLOADED(13, 429),
    /** The attempt has no effect, ever. */
    NO_QUORUM(14, 503),
    OUTCOME_UNKNOWN(15, 504),
    /** The attempt has no effect, ever. It needs archived history that cannot be read. Clients would take a 503 for a failure of the node. */
    ARCHIVE_UNAVAILABLE(30, 424),
    /** The attempt has no effect, ever. The participant has reached a quota that the operator set. */
    QUOTA_EXCEEDED(16, 429),
    /** The attempt has no effect, ever. A node's heap or disk has no room for what it would add. */
    CAPACITY_EXCEEDED(17, 429),
    CAP_NOT_FOUND(40, 404),
    NET_DEBIT_CAP_EXCEEDED(41, 409),
    /** The attempt has no effect, ever. It reached its shard at or after its {@code deadline}. */
    DEADLINE_PASSED(50, 409),
    ALIAS_NOT_FOUND(46, 404),
    ALIAS_EXISTS(47, 409),
    INSUFFICIENT_FUNDS(42, 409),
    RECALL_EXISTS(43, 409),
    PRECONDITION_FAILED(18, 412);

    public static final CodeTable<ErrorCode> CODES = CodeTable.of(ErrorCode.class);

    private final int code;
    private final int httpStatus;

    ErrorCode(int code, int httpStatus) {
        this.code = code;
        this.httpStatus = httpStatus;
    }

    @Override
    public int getCode() {
        return code;
    }

    public int getHttpStatus() {
        return httpStatus;
    }

    /** Returns the {@code code} field of a problem response. */
    public String getApiName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
