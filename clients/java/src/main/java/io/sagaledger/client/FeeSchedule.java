package io.sagaledger.client;

/** The fee of a currency's transfers: {@code fixed} minor units plus {@code basisPoints} of the captured amount. */
public record FeeSchedule(String currency, long fixed, int basisPoints) {}
