package io.sagaledger.iso20022;

import org.jspecify.annotations.Nullable;

/** A transaction of a pacs.004. {@code amount} may be a part of the payment. */
public record PaymentReturn(
        PaymentReference payment,
        @Nullable String returnId,
        Amount amount,
        @Nullable StatusReason reason) implements Transaction {}
