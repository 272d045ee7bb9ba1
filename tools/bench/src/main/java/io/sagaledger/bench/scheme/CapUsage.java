package io.sagaledger.bench.scheme;

import java.util.Locale;

/** How much of its net debit cap each bank of {@code scheme} has used when the load starts. */
public enum CapUsage {
    /** No bank has a cap. */
    NONE,
    HALF_USED,

    /** The headroom is less than a bank's payments in flight need. With none at all, no bank could pay another, so none would receive. */
    EXHAUSTED;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
