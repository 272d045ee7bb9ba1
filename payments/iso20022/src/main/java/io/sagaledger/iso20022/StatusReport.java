package io.sagaledger.iso20022;

import org.jspecify.annotations.Nullable;

/** A transaction of a pacs.002. */
public record StatusReport(
        PaymentReference payment,
        PaymentStatus status,
        @Nullable StatusReason reason) implements Transaction {}
