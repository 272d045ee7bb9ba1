package io.sagaledger.replica.machine;

/** How a request has arrived, which decides whether an overload delays or refuses it. A participant has a queue for each source. */
public enum RequestSource {
    SINGLE_REQUEST,
    /** A batch of unknown length. */
    STREAM,
    /** A batch of a few lines with a declared length. */
    SMALL_BATCH,
    /** A larger batch with a declared length. */
    FILE;

    /** Returns whether an overload only delays the request. */
    public boolean canWait() {
        return this == SMALL_BATCH || this == FILE;
    }
}
