package io.sagaledger.checker.history;

/**
 * One request for an alias, repeated until it had a definite answer.
 *
 * @param key that of a payment, which its retries share
 * @param account the account that the change set, that the lookup showed or that the payment used; 0 for none
 * @param outcome the payment's transfer id, {@link #SUCCEEDED}, {@link #UNKNOWN}, or an error code
 */
public record AliasUse(
        Kind kind, String alias, String key, long account, long startMicros, long endMicros, String outcome)
        implements Event {
    public static final String SUCCEEDED = "succeeded";
    public static final String UNKNOWN = "unknown";

    /** The outcome of a payment whose payer's alias does not exist. It starts no transfer. */
    public static final String NOT_FOUND = "alias_not_found";

    public enum Kind {
        /** The changes of one alias do not overlap, and none follows one whose outcome is unknown. */
        CHANGE,
        LOOKUP,
        PAYMENT,
        /** An error that no correct cluster returns. */
        REFUSAL
    }
}
