package io.sagaledger.approval;

import org.jspecify.annotations.Nullable;

/**
 * What a policy decided for one transfer.
 *
 * @param verdict {@link Verdict#PENDING} leaves the transfer undecided, so it expires
 * @param delayMillis 0 puts the verdict in the response; otherwise the response is {@code pending} and the verdict is submitted after this delay
 * @param reasonCode why the transfer is declined, such as ISO 20022's {@code AC04}
 */
public record Decision(
        Verdict verdict, long delayMillis, @Nullable String reasonCode) {
    public static final Decision APPROVED = new Decision(Verdict.APPROVED, 0);
    public static final Decision UNDECIDED = new Decision(Verdict.PENDING, 0);

    public Decision {
        if (delayMillis < 0 || (verdict == Verdict.PENDING && delayMillis != 0)) {
            throw new IllegalArgumentException(
                    "delayMillis=%d is invalid for verdict=%s".formatted(delayMillis, verdict));
        }
    }

    public Decision(Verdict verdict, long delayMillis) {
        this(verdict, delayMillis, null);
    }
}
