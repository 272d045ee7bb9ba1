package io.sagaledger.iso20022;

import org.jspecify.annotations.Nullable;

/** A transaction of a camt.056. */
public record RecallRequest(
        PaymentReference payment,
        @Nullable String recallId,
        @Nullable StatusReason reason) implements Transaction {}
