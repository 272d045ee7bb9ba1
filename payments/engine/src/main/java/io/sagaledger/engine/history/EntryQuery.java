package io.sagaledger.engine.history;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.replica.machine.HistoryReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one page of an account's entries by following their links. Runs off the apply thread. */
public record EntryQuery(int shard, ListEntries request, long lastEntryOffset) {
    public Response readPage(HistoryReader history) {
        long cursor = request.cursor();
        if (cursor == 0) {
            return collectEntries(history, lastEntryOffset, readEntry(history, lastEntryOffset));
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

    /** Reads one entry beyond the page, so that the last retained entry comes without a next cursor. */
    private Response collectEntries(HistoryReader history, long firstOffset, @Nullable EntryRecord first) {
        List<AccountEntry> entries = new ArrayList<>();
        long offset = firstOffset;
        EntryRecord record = first;
        while (record != null && entries.size() < request.limit()) {
            entries.add(record.entry());
            offset = record.previousOffset();
            record = readEntry(history, offset);
        }
        return new Response.EntryPage(entries, record == null ? 0 : offset);
    }

    private @Nullable EntryRecord readEntry(HistoryReader history, long offset) {
        return offset == 0 ? null : EntryRecord.readFrom(history, shard, offset);
    }
}
