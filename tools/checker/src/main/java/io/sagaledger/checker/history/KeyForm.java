package io.sagaledger.checker.history;

/** How a request carries its idempotency key. Every form names the same key. */
public enum KeyForm {
    BARE_HEADER,
    QUOTED_HEADER,
    /** The request is the only line of a batch. */
    BATCH_LINE
}
