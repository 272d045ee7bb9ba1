package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Entries of one account, newest first. {@code nextCursor} is null on the last page, which is {@code truncated} if older entries of the range may have been deleted. */
public record EntryPage(
        List<Entry> entries, @JsonInclude @Nullable String nextCursor, boolean truncated) {
    /**
     * One change of the account, with the balances after it.
     *
     * @param window the settlement window, which is that of the transfer for a credit or settle entry
     * @param counterparty the other account of the transfer, if it has one
     * @param fee the part of {@code amount} that is a fee, or null if the transfer was not read
     */
    public record Entry(
            long sequence,
            @JsonInclude @Nullable String transferId,
            String type,
            long amount,
            long balance,
            long held,
            String time,
            @Nullable Integer window,
            @JsonInclude @Nullable Long counterparty,
            @JsonInclude @Nullable Long fee,
            @JsonInclude @Nullable String reference) {}
}
