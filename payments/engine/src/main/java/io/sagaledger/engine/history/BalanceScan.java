package io.sagaledger.engine.history;

import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.ExportCursor;
import io.sagaledger.model.ExportedBalance;
import io.sagaledger.model.Response;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Derives the balances that accounts had at a past time. Used by one task, off the apply thread. */
public final class BalanceScan {
    private static final int MAX_READS_PER_ROW = 4;

    /** A read by offset costs as much as this many records of a scan. */
    private static final int SCANNED_RECORDS_PER_READ = 32;

    public record CurrentBalance(ExportedBalance balance, long lastEntryOffset) {}

    private final HistoryReader history;
    private final ExportHistory request;
    private final EntrySeek seek;
    private final long firstLaterOffset;
    private final boolean truncated;
    private final List<ExportedBalance> balances = new ArrayList<>();
    private int readCount;

    public BalanceScan(HistoryReader history, KeyHasher hasher, ExportHistory request) {
        long timeMillis = request.range().toMillis();
        this.history = history;
        this.request = request;
        seek = new EntrySeek(history, hasher, request.shard(), timeMillis);
        firstLaterOffset = TimeSearch.findFirstOffset(history, timeMillis);
        truncated = timeMillis != TimeRange.ALL.toMillis() && !TimeSearch.isRetainedFrom(history, timeMillis);
    }

    /** Returns how many of {@code accounts} fit in the page. It omits those that had no entry, and all if their later entries may be deleted. */
    public int addAccounts(List<CurrentBalance> accounts) {
        if (truncated) {
            return accounts.size();
        }
        int count = 0;
        while (count < accounts.size()
                && readCount < MAX_READS_PER_ROW * request.limit()
                && (count == 0 || !history.isReadBudgetExhausted())) {
            CurrentBalance current = accounts.get(count++);
            ExportedBalance past = current.lastEntryOffset() < firstLaterOffset
                    ? current.balance()
                    : current.balance().revertEntry(findFirstLaterEntry(current.lastEntryOffset()));
            if (past.sequence() > 0) {
                balances.add(past);
            }
        }
        return count;
    }

    public Response.ExportPage createPage(Principal viewer, @Nullable ExportCursor nextCursor) {
        return new Response.ExportPage(
                List.of(),
                List.of(),
                balances,
                viewer.participantId(),
                SCANNED_RECORDS_PER_READ * readCount,
                nextCursor,
                truncated);
    }

    /** The entry before that one would serve too, but it can be years older, and deleted. */
    private AccountEntry findFirstLaterEntry(long lastEntryOffset) {
        EntryRecord record = seek.findLaterEntry(readEntry(lastEntryOffset));
        while (record.previousOffset() >= firstLaterOffset) {
            record = record.impliedHold() != null ? record.impliedHold() : readEntry(record.previousOffset());
        }
        return record.entry();
    }

    private EntryRecord readEntry(long offset) {
        readCount++;
        return Objects.requireNonNull(EntryRecord.readFrom(history, request.shard(), offset));
    }
}
