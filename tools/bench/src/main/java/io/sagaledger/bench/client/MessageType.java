package io.sagaledger.bench.client;

/** The {@code type} of a line that the cluster sends to a payee's bank. */
public enum MessageType {
    /** The line has no type, or one that only a payer's bank gets. */
    NONE,
    APPROVE_CREDIT,
    CREDITED,
    CANCEL
}
