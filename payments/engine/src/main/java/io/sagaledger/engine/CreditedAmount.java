package io.sagaledger.engine;

/** Money that a payee has received and that the payer's shard holds until it applies the reply. */
public record CreditedAmount(long payer, String currency, long amount) {}
