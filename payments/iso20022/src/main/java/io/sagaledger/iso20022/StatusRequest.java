package io.sagaledger.iso20022;

/** A transaction of a pacs.028. */
public record StatusRequest(PaymentReference payment) implements Transaction {}
