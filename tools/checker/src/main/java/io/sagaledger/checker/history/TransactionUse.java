package io.sagaledger.checker.history;

import org.jspecify.annotations.Nullable;

/**
 * One use of a transaction id of the bank that races its ids.
 *
 * @param deadlineMicros that of a payment, or {@link #NO_DEADLINE}
 * @param transferId empty without a transfer
 * @param outcome the transfer's reason or else its state, an error code, {@link #UNKNOWN}, or for {@link Kind#BALANCE} that number
 * @param messageId that of the ISO 20022 message, which all its repetitions share, or null for JSON
 */
public record TransactionUse(
        Kind kind,
        String transactionId,
        long startMicros,
        long endMicros,
        long deadlineMicros,
        String transferId,
        String outcome,
        @Nullable String messageId)
        implements Event {
    public static final long NO_DEADLINE = Long.MAX_VALUE;
    public static final String UNKNOWN = "unknown";

    public TransactionUse(
            Kind kind,
            String transactionId,
            long startMicros,
            long endMicros,
            long deadlineMicros,
            String transferId,
            String outcome) {
        this(kind, transactionId, startMicros, endMicros, deadlineMicros, transferId, outcome, null);
    }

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
