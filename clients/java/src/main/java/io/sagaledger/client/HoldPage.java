package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Open holds, in an unspecified order. {@code nextCursor} is null on the last page. */
public record HoldPage(
        List<Transfer> holds, @JsonInclude @Nullable String nextCursor) {}
