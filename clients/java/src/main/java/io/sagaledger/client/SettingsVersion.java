package io.sagaledger.client;

/** The number that each change of a participant, a cap or another setting increases. */
public record SettingsVersion(long version) {}
