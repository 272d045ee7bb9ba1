package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A member bank.
 *
 * @param signingSecret the HMAC key of the requests to {@code approvalUrl}
 */
public record Participant(
        String name, @JsonInclude @Nullable String approvalUrl, String signingSecret) {
    /** A participant in a listing, with the ids of its valid tokens. */
    public record Summary(
            String name, @JsonInclude @Nullable String approvalUrl, List<Integer> tokenIds) {}

    /** A new bearer token. The cluster stores only its hash. */
    public record Token(int id, String token) {
        /** Omits the token. */
        @Override
        public String toString() {
            return "Token[id=%d]".formatted(id);
        }
    }

    /** The result of revoking the token {@code id}. */
    public record Revocation(int id, List<Integer> remainingTokenIds) {}

    /** Omits the signing secret. */
    @Override
    public String toString() {
        return "Participant[name=%s, approvalUrl=%s]".formatted(name, approvalUrl);
    }
}
