package io.sagaledger.checker.history;

/**
 * One use of a transaction id of the bank that races its ids.
 *
 * @param deadlineMicros that of a payment, or {@link #NO_DEADLINE}
 * @param transferId empty without a transfer
 * @param outcome the transfer's reason or else its state, an error code, {@link #UNKNOWN}, or for {@link Kind#BALANCE} that number
 */
public record TransactionUse(
        Kind kind,
        String transactionId,
        long startMicros,
        long endMicros,
        long deadlineMicros,
        String transferId,
        String outcome)
        implements Event {
    public static final long NO_DEADLINE = Long.MAX_VALUE;
    public static final String UNKNOWN = "unknown";

    public enum Kind {
        PAYMENT,
        /** The payee's bank was asked. */
        APPROVAL_REQUEST,
        PAYER_LOOKUP,
        PAYEE_LOOKUP,
        /** A lookup by the payer's bank after all payments of the id have been answered. */
        FINAL_LOOKUP,
        /** The payees' total at the end. Each payment has the amount 1. */
        BALANCE
    }
}
