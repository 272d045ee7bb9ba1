package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Open recalls, in an unspecified order. {@code nextCursor} is null on the last page. */
public record RecallPage(
        List<Transfer> recalls, @JsonInclude @Nullable String nextCursor) {}
