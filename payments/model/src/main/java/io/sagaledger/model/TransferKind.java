package io.sagaledger.model;

/** The operation that created a transfer record. */
public enum TransferKind {
    TRANSFER,
    HOLD,
    REFUND,
    DEPOSIT,
    WITHDRAWAL
}
