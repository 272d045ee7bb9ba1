package io.sagaledger.iso20022;

import org.jspecify.annotations.Nullable;

/**
 * The identifiers of a payment.
 *
 * @param message the message that carried the payment
 * @param clearingReference {@code ClrSysRef}, the id that the platform gave the payment
 * @param debtorAgentBic the payer's bank, within which {@code txId} is unique
 * @param amount the original amount that a later message states; only a camt.056 is written with it
 */
public record PaymentReference(
        @Nullable MessageReference message,
        @Nullable String instructionId,
        @Nullable String endToEndId,
        @Nullable String txId,
        @Nullable String uetr,
        @Nullable String clearingReference,
        @Nullable String debtorAgentBic,
        @Nullable Amount amount) {

    public PaymentReference(
            @Nullable MessageReference message,
            @Nullable String instructionId,
            @Nullable String endToEndId,
            @Nullable String txId,
            @Nullable String uetr,
            @Nullable String clearingReference,
            @Nullable String debtorAgentBic) {
        this(message, instructionId, endToEndId, txId, uetr, clearingReference, debtorAgentBic, null);
    }

    public boolean hasMessageType(MessageType type) {
        return message != null && message.definition().startsWith(type.getName());
    }

    /** Returns the id for duplicate detection. {@code endToEndId} is unsuitable, because payers repeat it. */
    public @Nullable String getTransactionId() {
        return txId != null ? txId : uetr;
    }

    public PaymentReference withMessage(@Nullable MessageReference value) {
        return new PaymentReference(
                value, instructionId, endToEndId, txId, uetr, clearingReference, debtorAgentBic, amount);
    }

    public PaymentReference withAmount(Amount value) {
        return new PaymentReference(
                message, instructionId, endToEndId, txId, uetr, clearingReference, debtorAgentBic, value);
    }

    public PaymentReference withClearingReference(String value) {
        return new PaymentReference(message, instructionId, endToEndId, txId, uetr, value, debtorAgentBic, amount);
    }
}
