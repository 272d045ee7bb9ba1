package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** A participant's net debit cap in one currency, in minor units. {@code amount} is null after a removal. */
public record Cap(
        String participant,
        String currency,
        @JsonInclude @Nullable Long amount) {
    /**
     * A cap and its use at one consistent cut.
     *
     * @param amount null without a cap, like {@code headroom}
     * @param exposure {@code reserved} plus the payments sent, less those received and {@code settled}
     * @param headroom {@code amount} less {@code exposure}
     * @param reserved the amount of the payments in flight and the open holds
     * @param settled the pay-ins less the payouts
     */
    public record Usage(
            String participant,
            String currency,
            @JsonInclude @Nullable Long amount,
            BigInteger exposure,
            @JsonInclude @Nullable BigInteger headroom,
            long reserved,
            long settled) {}
}
