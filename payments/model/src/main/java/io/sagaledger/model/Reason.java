package io.sagaledger.model;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/** Why a saga was compensated. */
public enum Reason implements Coded {
    INSUFFICIENT_FUNDS(0),
    LIMIT_EXCEEDED(1),
    PAYER_FROZEN(2),
    PAYER_CLOSED(3),
    PAYEE_NOT_FOUND(4),
    PAYEE_CLOSED(5),
    CURRENCY_MISMATCH(6),
    DECLINED(7),
    REJECTED(8),
    EXPIRED(9),
    REFUND_EXCEEDS_CAPTURED(10),
    ISSUANCE_LIMIT_EXCEEDED(11),
    PAYEE_DECLINED(12),
    PAYER_SUSPENDED(14),
    PAYEE_SUSPENDED(15),
    VOIDED(13),
    /** Another leg of the transfer's group failed. */
    GROUP_FAILED(16),
    /** A shard had no capacity or quota for its part of a group that had already started. */
    CAPACITY_EXCEEDED(17),
    LOST_IN_RECOVERY(18),
    NET_DEBIT_CAP_EXCEEDED(19),
    /** Another transfer of the payer's participant holds the {@code transaction_id}. */
    DUPLICATE_TRANSACTION(24);

    public static final CodeTable<Reason> CODES = CodeTable.of(Reason.class);

    private final int code;

    Reason(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }
}
