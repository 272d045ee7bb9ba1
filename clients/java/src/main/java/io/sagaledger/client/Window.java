package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A period whose payments the participants settle together. Times are RFC 3339.
 *
 * @param cutoffAt when the next window opened
 * @param closedAt when the positions became final
 * @param recovered whether a restore or a forced recovery may have removed or moved some of its payments
 * @param positions null in a list, before the window is closed, and if it is {@code truncated}
 * @param truncated whether retention has deleted the positions
 */
public record Window(
        int id,
        State state,
        String openedAt,
        @JsonInclude @Nullable String cutoffAt,
        @JsonInclude @Nullable String closedAt,
        boolean recovered,
        @Nullable List<Position> positions,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean truncated) {

    public enum State {
        @JsonProperty("open")
        OPEN,
        @JsonProperty("closing")
        CLOSING,
        @JsonProperty("closed")
        CLOSED
    }

    /** Like a {@link Positions.Position}, with the numbers of payments. */
    public record Position(
            @JsonInclude @Nullable String participant,
            String currency,
            BigInteger sent,
            BigInteger received,
            BigInteger fees,
            BigInteger net,
            long sentCount,
            long receivedCount) {}

    /** Windows, newest first. {@code nextCursor} is null on the last page. */
    public record Page(
            List<Window> windows, @JsonInclude @Nullable String nextCursor) {}
}
