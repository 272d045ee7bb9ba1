package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Entries of one account, newest first. {@code nextCursor} is null on the last page. */
public record EntryPage(
        List<Entry> entries, @JsonInclude @Nullable String nextCursor) {
    /** One change of the account, with the balances after it. */
    public record Entry(
            long sequence,
            @JsonInclude @Nullable String transferId,
            String type,
            long amount,
            long balance,
            long held,
            String time) {}
}
