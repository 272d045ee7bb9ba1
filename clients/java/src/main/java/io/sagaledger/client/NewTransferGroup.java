package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Transfers that all complete or are all compensated. Every leg gets the {@code reference} and the {@code metadata}.
 *
 * @param key the idempotency key, in the scope of the first leg's payer
 * @param legs 2 to 100, whose payers the caller holds
 */
public record NewTransferGroup(
        String key,
        List<Leg> legs,
        @Nullable Long timeoutMs,
        @Nullable String reference,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> metadata) {
    /** A {@code currency} refuses the group unless it is the payer's. */
    public record Leg(
            long payer, long payee, long amount, @Nullable String currency) {
        public Leg(long payer, long payee, long amount) {
            this(payer, payee, amount, null);
        }
    }

    public NewTransferGroup {
        legs = List.copyOf(legs);
        metadata = Map.copyOf(metadata);
    }

    public NewTransferGroup(String key, List<Leg> legs) {
        this(key, legs, null, null, Map.of());
    }

    public NewTransferGroup withTimeout(Duration timeout) {
        return new NewTransferGroup(key, legs, timeout.toMillis(), reference, metadata);
    }

    public NewTransferGroup withReference(String newReference) {
        return new NewTransferGroup(key, legs, timeoutMs, newReference, metadata);
    }

    public NewTransferGroup withMetadata(Map<String, String> newMetadata) {
        return new NewTransferGroup(key, legs, timeoutMs, reference, newMetadata);
    }
}
