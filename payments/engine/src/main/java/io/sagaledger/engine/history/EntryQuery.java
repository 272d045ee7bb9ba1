package io.sagaledger.engine.history;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.replica.machine.HistoryReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one page of an account's entries by following their links. Runs off the apply thread. */
public record EntryQuery(int shard, KeyHasher hasher, ListEntries request, long lastEntryOffset) {
    /** Only entries from before level 3, which have no index, can exceed this. The page is then empty, and has a cursor. */
    private static final int MAX_SKIPPED_COUNT = 4 * EntryIndex.INTERVAL;

    public Response readPage(HistoryReader history) {
        long cursor = request.cursor();
        if (cursor == 0) {
            EntryRecord last = readEntry(history, lastEntryOffset);
            long offset = last != null && isAfterRange(last)
                    ? new EntrySeek(history, hasher, shard, request.range().toMillis())
                            .findLaterEntry(last)
                            .previousOffset()
                    : lastEntryOffset;
            return collectEntries(history, offset, offset == lastEntryOffset ? last : readEntry(history, offset));
        }
        if (cursor < 0 || cursor > lastEntryOffset) {
            return Problems.createInvalidCursor(cursor);
        }
        EntryRecord first;
        try {
            first = readEntry(history, cursor);
        } catch (MalformedDataException exception) {
            return Problems.createInvalidCursor(cursor);
        }
        if (first == null) {
            return Problems.createCursorExpired(cursor);
        }
        return first.account() == request.account()
                ? collectEntries(history, cursor, first)
                : Problems.createInvalidCursor(cursor);
    }

    /** Reads one entry beyond the page, so that the last entry of the range comes without a next cursor. */
    private Response collectEntries(HistoryReader history, long firstOffset, @Nullable EntryRecord first) {
        long fromMillis = request.range().fromMillis();
        List<AccountEntry> entries = new ArrayList<>();
        int skippedCount = 0;
        long offset = firstOffset;
        EntryRecord record = first;
        while (record != null && record.entry().timeMillis() >= fromMillis) {
            if (entries.size() >= request.limit()
                    || skippedCount == MAX_SKIPPED_COUNT
                    || (offset != firstOffset && history.isReadBudgetExhausted())) {
                return new Response.EntryPage(entries, offset, false);
            }
            if (isAfterRange(record)) {
                skippedCount++;
            } else {
                entries.add(record.entry());
            }
            offset = record.previousOffset();
            record = record.readPrevious(history, shard);
        }
        return new Response.EntryPage(
                entries, 0, record == null && offset != 0 && !TimeSearch.isRetainedFrom(history, fromMillis));
    }

    private boolean isAfterRange(EntryRecord record) {
        return record.entry().timeMillis() >= request.range().toMillis();
    }

    private @Nullable EntryRecord readEntry(HistoryReader history, long offset) {
        return offset == 0 ? null : EntryRecord.readFrom(history, shard, offset);
    }
}
