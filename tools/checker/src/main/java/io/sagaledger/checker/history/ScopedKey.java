package io.sagaledger.checker.history;

/** An idempotency key and the account that scopes it. */
public record ScopedKey(long account, String key) {}
