package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Money that a participant and the scheme have exchanged outside the ledger.
 *
 * @param window the settlement window that it settles, or null
 * @param amount positive for a pay-in, which lowers the participant's exposure, and negative for a payout
 * @param time when it was booked, in RFC 3339 format
 */
public record Settlement(
        String participant,
        String key,
        String currency,
        @JsonInclude @Nullable Integer window,
        long amount,
        String time) {
    /** {@code nextCursor} is null on the last page. */
    public record Page(
            List<Settlement> settlements,
            @JsonInclude @Nullable String nextCursor) {}
}
