package io.sagaledger.checker.history;

/** An idempotency key and the account that scopes it. */
public record ScopedKey(long account, String key) {
    /** Only the first leg has the key of its group. */
    public static ScopedKey ofLeg(long payer, String groupKey, int legIndex) {
        return new ScopedKey(payer, legIndex == 0 ? groupKey : groupKey + "#" + legIndex);
    }
}
