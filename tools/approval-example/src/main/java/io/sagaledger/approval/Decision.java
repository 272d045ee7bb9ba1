package io.sagaledger.approval;

/**
 * What a policy decided for one transfer.
 *
 * @param verdict {@link Verdict#PENDING} leaves the transfer undecided, so it expires
 * @param delayMillis 0 puts the verdict in the response; otherwise the response is {@code pending} and the verdict is submitted after this delay
 */
public record Decision(Verdict verdict, long delayMillis) {
    public static final Decision UNDECIDED = new Decision(Verdict.PENDING, 0);

    public Decision {
        if (delayMillis < 0 || (verdict == Verdict.PENDING && delayMillis != 0)) {
            throw new IllegalArgumentException(
                    "delayMillis=%d is invalid for verdict=%s".formatted(delayMillis, verdict));
        }
    }
}
