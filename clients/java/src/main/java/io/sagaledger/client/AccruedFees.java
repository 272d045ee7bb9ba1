package io.sagaledger.client;

/** The fees of a currency that no sweep has moved to an account, in minor units. */
public record AccruedFees(String currency, long amount) {}
