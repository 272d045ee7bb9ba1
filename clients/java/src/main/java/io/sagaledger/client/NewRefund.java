package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A refund of the completed payment {@code id}.
 *
 * @param timeoutMs null for 10 s
 */
public record NewRefund(
        String id,
        String key,
        long amount,
        @Nullable String reasonCode,
        @Nullable Long timeoutMs,
        @Nullable String reference,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        Map<String, String> metadata) {
    public NewRefund {
        metadata = Map.copyOf(metadata);
    }

    public NewRefund(String id, String key, long amount) {
        this(id, key, amount, null, null, null, Map.of());
    }

    public NewRefund withReasonCode(String newReasonCode) {
        return new NewRefund(id, key, amount, newReasonCode, timeoutMs, reference, metadata);
    }

    public NewRefund withTimeout(Duration timeout) {
        return new NewRefund(id, key, amount, reasonCode, timeout.toMillis(), reference, metadata);
    }

    public NewRefund withReference(String newReference) {
        return new NewRefund(id, key, amount, reasonCode, timeoutMs, newReference, metadata);
    }

    public NewRefund withMetadata(Map<String, String> newMetadata) {
        return new NewRefund(id, key, amount, reasonCode, timeoutMs, reference, newMetadata);
    }
}
