package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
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
     * @param amount null without a cap, like {@code exactHeadroom}
     * @param exactExposure {@code reserved} plus the payments sent, less those received and {@code settled}
     * @param exactHeadroom {@code amount} less {@code exposure}
     * @param reserved the amount of the payments in flight and the open holds
     * @param settled the pay-ins less the payouts
     */
    @JsonPropertyOrder({"participant", "currency", "amount", "exposure", "headroom"})
    public record Usage(
            String participant,
            String currency,
            @JsonInclude @Nullable Long amount,
            @JsonProperty("exposure") BigInteger exactExposure,
            @JsonProperty("headroom") @JsonInclude @Nullable BigInteger exactHeadroom,
            long reserved,
            long settled) {
        /** Throws {@link ArithmeticException} if {@link #exactExposure} exceeds 64 bits. */
        public long exposure() {
            return exactExposure.longValueExact();
        }

        /** Throws {@link ArithmeticException} if {@link #exactHeadroom} exceeds 64 bits. */
        public @Nullable Long headroom() {
            return exactHeadroom == null ? null : exactHeadroom.longValueExact();
        }
    }
}
