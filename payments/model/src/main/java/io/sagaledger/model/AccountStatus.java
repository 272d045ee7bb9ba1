package io.sagaledger.model;

/** A frozen account can be credited but not debited; a closed account allows neither. */
public enum AccountStatus {
    OPEN,
    FROZEN,
    CLOSED
}
