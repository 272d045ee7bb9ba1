package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request to return the completed payment {@code id}.
 *
 * @param key the idempotency key, which is scoped to that payment
 * @param reasonCode such as ISO 20022's {@code FRAD} or {@code DUPL}
 * @param timeoutMs how long the payee's participant may take to decide; null for 21 days
 */
public record NewRecall(
        String id,
        String key,
        String reasonCode,
        @Nullable Long timeoutMs,
        @Nullable String reference,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        Map<String, String> metadata) {
    public NewRecall {
        metadata = Map.copyOf(metadata);
    }

    public NewRecall(String id, String key, String reasonCode) {
        this(id, key, reasonCode, null, null, Map.of());
    }

    public NewRecall withTimeout(Duration timeout) {
        return new NewRecall(id, key, reasonCode, timeout.toMillis(), reference, metadata);
    }

    public NewRecall withReference(String newReference) {
        return new NewRecall(id, key, reasonCode, timeoutMs, newReference, metadata);
    }

    public NewRecall withMetadata(Map<String, String> newMetadata) {
        return new NewRecall(id, key, reasonCode, timeoutMs, reference, newMetadata);
    }
}
