package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Transfers that have one key. Any page can be empty; {@code nextCursor} is null on the last. */
public record KeyMatchPage(
        List<Match> matches, @JsonInclude @Nullable String nextCursor) {
    /** {@code account} is the one that scopes the key. */
    public record Match(long account, String transferId) {}
}
