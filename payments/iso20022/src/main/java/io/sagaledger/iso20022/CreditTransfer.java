package io.sagaledger.iso20022;

import org.jspecify.annotations.Nullable;

/** A transaction of a pacs.008. One that was read has a {@link PaymentReference#getTransactionId() transaction id} and a positive amount. */
public record CreditTransfer(
        PaymentReference payment,
        Amount amount,
        AccountId debtorAccount,
        AccountId creditorAccount,
        @Nullable String creditorAgentBic,
        PaymentDetails details)
        implements Transaction {}
