package io.sagaledger.checker.history;

import org.jspecify.annotations.Nullable;

/** A ledger entry; {@code balance} and {@code held} are the values after it. */
public record Entry(
        long sequence, @Nullable String transferId, String type, long amount, long balance, long held, String time) {}
