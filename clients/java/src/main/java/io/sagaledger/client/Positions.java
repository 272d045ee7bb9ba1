package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The totals of all completed payments at one consistent cut, whose {@code time} is in RFC 3339 format. */
public record Positions(String time, List<Position> positions) {
    /**
     * One participant's totals in one currency, in minor units.
     *
     * @param participant null for the operator's own accounts
     * @param net {@code received} minus {@code sent}, without {@code fees}
     */
    public record Position(
            @JsonInclude @Nullable String participant,
            String currency,
            BigInteger sent,
            BigInteger received,
            BigInteger fees,
            BigInteger net) {}
}
