package io.sagaledger.bench.metrics;

/** The events that are counted in the second in which they happen. */
public enum Counter {
    /** A saga was scheduled. */
    SUBMITTED,
    /** An operation of {@link LatencyKind#TRANSFER} was scheduled. */
    TRANSFER_SCHEDULED,
    COMPLETED,
    COMPENSATED,

    /** An attempt got 429. */
    OVERLOADED,
    /** A verdict got 409 {@code stale_epoch}. */
    STALE_VERDICT
}
