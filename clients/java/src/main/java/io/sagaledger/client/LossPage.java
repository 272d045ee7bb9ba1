package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Transfers of which a forced recovery lost one side. {@code nextCursor} is null on the last page. */
public record LossPage(
        List<Audit.LostTransfer> losses,
        @JsonInclude @Nullable String nextCursor) {}
