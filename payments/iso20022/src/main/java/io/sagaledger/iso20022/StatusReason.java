package io.sagaledger.iso20022;

import org.jspecify.annotations.Nullable;

/**
 * The reason for a rejection, a return or a recall.
 *
 * @param code an ISO code of four upper-case letters or digits, or a proprietary one of at most 35 characters
 * @param text free text, which a message carries in lines of {@link #LINE_LENGTH} characters
 */
public record StatusReason(String code, @Nullable String text) {
    public static final int LINE_LENGTH = 105;
    /** Further lines are neither read nor written. */
    public static final int MAX_LINE_COUNT = 20;
}
