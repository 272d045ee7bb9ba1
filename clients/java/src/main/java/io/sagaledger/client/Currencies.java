package io.sagaledger.client;

import java.util.List;

/** The currencies that a new account may have: those that the operator has {@code registered}, and those of ISO 4217. */
public record Currencies(List<String> registered, List<String> iso) {}
