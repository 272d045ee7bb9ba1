package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/** A valid token of the operator {@code name}. {@code role} is null if this client does not know it. */
public record OperatorToken(int id, String name, @Nullable Role role) {
    /** What a token permits. */
    public enum Role {
        @JsonProperty("admin")
        ADMIN,
        @JsonProperty("viewer")
        VIEWER,
        @JsonProperty("metrics")
        METRICS
    }
}
