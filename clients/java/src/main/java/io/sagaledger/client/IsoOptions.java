package io.sagaledger.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * How the transactions of a pacs.008 are executed. A repetition of the message keeps the first {@code timeoutMs} and {@code deadline}.
 *
 * @param waitsForOutcome whether the response has the outcomes, instead of {@code PDNG} for the payments that wait for their payees' banks
 * @param timeoutMs null for the default of a transfer
 * @param deadline the time from which no payment starts, or null
 */
public record IsoOptions(
        boolean waitsForOutcome,
        @Nullable Long timeoutMs,
        @Nullable Instant deadline) {
    public static final IsoOptions ACCEPTED = new IsoOptions(false, null, null);
    public static final IsoOptions TERMINAL = new IsoOptions(true, null, null);

    String createPath() {
        return "/v1/iso20022?wait=" + (waitsForOutcome ? "terminal" : "accepted")
                + (timeoutMs == null ? "" : "&timeout_ms=" + timeoutMs)
                + (deadline == null ? "" : "&deadline=" + deadline);
    }
}
