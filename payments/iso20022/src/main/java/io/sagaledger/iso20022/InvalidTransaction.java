package io.sagaledger.iso20022;

/**
 * A transaction with a fault that does not affect the others in its message.
 *
 * @param payment those of its identifiers that are valid
 */
public record InvalidTransaction(PaymentReference payment, StatusReason reason) implements Transaction {
    public StatusReport toStatusReport() {
        return new StatusReport(payment, PaymentStatus.REJECTED, reason);
    }
}
