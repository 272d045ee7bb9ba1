package io.sagaledger.bench.scheme;

import java.util.Locale;

/** Which parties a payment of {@code scheme} names by IBAN. */
public enum AliasUsage {
    NONE,
    PAYEE,
    /** The key is then sent as the transaction id. */
    BOTH;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
