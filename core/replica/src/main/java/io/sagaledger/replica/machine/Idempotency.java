package io.sagaledger.replica.machine;

/** What makes it safe to execute a request again after an attempt with an unknown outcome. */
public enum Idempotency {
    /** The owner keeps a write whose key is in use out of the log. */
    KEYED,
    /** A second execution changes nothing. */
    NATURAL,
    /** A second execution could undo another client's write, so only the client may repeat it. */
    NONE
}
