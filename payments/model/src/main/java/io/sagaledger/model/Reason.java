package io.sagaledger.model;

/** Why a saga was compensated. */
public enum Reason {
    INSUFFICIENT_FUNDS,
    LIMIT_EXCEEDED,
    PAYER_FROZEN,
    PAYER_CLOSED,
    PAYEE_NOT_FOUND,
    PAYEE_CLOSED,
    CURRENCY_MISMATCH,
    DECLINED,
    REJECTED,
    EXPIRED,
    REFUND_EXCEEDS_CAPTURED,
    ISSUANCE_LIMIT_EXCEEDED
}
