package io.sagaledger.bench.metrics;

/** The groups of requests that are reported separately. */
public enum LatencyKind {
    /** A plain transfer that reaches {@code credit}, until its terminal state. */
    TRANSFER,
    /** A saga that is declined at its first commit. */
    DECLINE,
    /** A hold until it is held, or a transfer that needs approval until its first commit. */
    ACKNOWLEDGEMENT,
    /** A waiting saga, from its accept, reject or verdict until its terminal state. */
    DECISION,
    READ,
    /** A repeated request with the same key. */
    RETRY,
    ENTRIES_PAGE,
    /** A status poll after a refusal. */
    POLL,
    /** An attempt that got 429. */
    REFUSAL,
    /** A saga that is left to expire, from its deadline until the log time of its release. */
    EXPIRY,
    /** The verdict of a bank that pulls its messages, until its answer. */
    VERDICT,
    /** The acknowledgement of pulled messages, until its answer. */
    MESSAGE_ACKNOWLEDGEMENT,
    /** From a payment's last step until its event reached a bank. */
    EVENT_LAG,
    /** Those of {@link #TRANSFER} that involve neither the site nor the bank that a fault targets. */
    UNAFFECTED_TRANSFER,
    /** The generator's own delay: from the earliest scheduled time in a flush until that flush. */
    SEND_LAG
}
