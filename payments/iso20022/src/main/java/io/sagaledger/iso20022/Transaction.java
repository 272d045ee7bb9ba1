package io.sagaledger.iso20022;

/** One transaction of a message. */
public sealed interface Transaction
        permits CreditTransfer,
                StatusReport,
                StatusRequest,
                PaymentReturn,
                RecallRequest,
                RecallResolution,
                InvalidTransaction {
    /** Returns the payment that this transaction starts or refers to. */
    PaymentReference payment();
}
