package io.sagaledger.gateway.http;

import io.sagaledger.model.Tokens;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Hashes the bearer tokens of one connection. HPACK passes a repeated header as the same object, whose hash is then reused. */
public final class TokenHasher {
    private static final String SCHEME_PREFIX = "Bearer ";

    /** A longer header is not retained, because no reservation covers it. */
    private static final int MAX_RETAINED_LENGTH = 256;

    private @Nullable CharSequence lastAuthorization;
    private @Nullable String lastHash;

    TokenHasher() {}

    /** Returns null unless {@code authorization} has a bearer token. */
    public static @Nullable String hashBearerToken(@Nullable CharSequence authorization) {
        String header = Objects.toString(authorization, "");
        return header.regionMatches(true, 0, SCHEME_PREFIX, 0, SCHEME_PREFIX.length())
                ? Tokens.hashToken(header.substring(SCHEME_PREFIX.length()).strip())
                : null;
    }

    /** Like {@link #hashBearerToken}. */
    // Clients can share a proxy's connection, and the time of a comparison of the contents would leak another client's
    // token.
    @SuppressWarnings("ReferenceEquality")
    @Nullable
    String findHash(@Nullable CharSequence authorization) {
        if (authorization == null || authorization.length() > MAX_RETAINED_LENGTH) {
            return hashBearerToken(authorization);
        }
        if (authorization != lastAuthorization) {
            lastHash = hashBearerToken(authorization);
            lastAuthorization = authorization;
        }
        return lastHash;
    }
}
