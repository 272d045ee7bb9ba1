package io.sagaledger.checker.history;

/**
 * A request that changes the exposure of the run's capped bank, with all of its retries.
 *
 * @param amount positive if it raises the exposure
 * @param outcome {@link #APPLIED}, the reason or the error code of a request without an effect, or {@link #UNKNOWN}
 */
public record CapMovement(String key, long amount, long startMicros, long endMicros, String outcome) implements Event {
    public static final String APPLIED = "applied";
    public static final String UNKNOWN = "unknown";
    public static final String DECLINED = "net_debit_cap_exceeded";

    /** The cap starts at this amount, and is never higher. */
    public static final long MAX_CAP_AMOUNT = 2_000;

    /** The keys of the final debits, which are of the headroom plus 1 and of the headroom. */
    public static final String EXCESS_KEY = "excess";

    public static final String HEADROOM_KEY = "headroom";
}
