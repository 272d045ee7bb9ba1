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

    /** With fewer entries, an account's index takes fewer reads than a bisection of the shard's history. */
    private static final int MIN_BUSY_ENTRY_COUNT = 4 * EntryIndex.INTERVAL;

    private static final int MAX_SCANNED_COUNT = 4_096;

    public Response readPage(HistoryReader history) {
        long cursor = request.cursor();
        if (cursor == 0) {
            EntryRecord last = readEntry(history, lastEntryOffset);
            long offset = last != null && isAfterRange(last)
                    ? findStartOffset(history, last.entry().sequence())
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

    /** Returns the offset of the newest entry before the end of the range, or of an entry shortly after it. */
    private long findStartOffset(HistoryReader history, long lastSequence) {
        long offset = lastSequence >= MIN_BUSY_ENTRY_COUNT ? scanAfterRange(history) : 0;
        if (offset != 0) {
            return offset;
        }
        EntryRecord indexed = new EntryIndex(hasher, shard, request.account())
                .findOldestEntryFrom(history, request.range().toMillis(), lastSequence);
        return indexed == null ? lastEntryOffset : indexed.previousOffset();
    }

    /** Returns the offset of an entry of the account among the shard's first records after the range, or 0. */
    private long scanAfterRange(HistoryReader history) {
        long[] entryOffset = {0};
        int[] scannedCount = {0};
        history.visitRecords(TimeSearch.findFirstOffset(history, request.range().toMillis()), (offset, stored) -> {
            EntryRecord record = EntryRecord.readUnlessSettle(stored);
            if (record != null && record.account() == request.account() && isAfterRange(record)) {
                entryOffset[0] = offset;
            }
            return entryOffset[0] == 0 && ++scannedCount[0] < MAX_SCANNED_COUNT;
        });
        return entryOffset[0];
    }

    /** Reads one entry beyond the page, so that the last entry of the range comes without a next cursor. */
    private Response collectEntries(HistoryReader history, long firstOffset, @Nullable EntryRecord first) {
        long fromMillis = request.range().fromMillis();
        List<AccountEntry> entries = new ArrayList<>();
        int skippedCount = 0;
        long offset = firstOffset;
        EntryRecord record = first;
        while (record != null && record.entry().timeMillis() >= fromMillis) {
            if (entries.size() >= request.limit() || skippedCount == MAX_SKIPPED_COUNT) {
                return new Response.EntryPage(entries, offset, false);
            }
            if (isAfterRange(record)) {
                skippedCount++;
            } else {
                entries.add(record.entry());
            }
            offset = record.previousOffset();
            record = readEntry(history, offset);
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
