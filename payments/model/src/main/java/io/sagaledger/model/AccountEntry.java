package io.sagaledger.model;

import org.jspecify.annotations.Nullable;

/** One change of an account, with the balances after it. Only an opening entry has no transfer. */
public record AccountEntry(
        long sequence,
        @Nullable TransferId transferId,
        Type type,
        long amount,
        long balance,
        long held,
        long timeMillis) {
    public enum Type {
        OPENING,
        DEPOSIT,
        WITHDRAWAL,
        HOLD,
        RELEASE,
        CREDIT,
        SETTLE
    }
}
