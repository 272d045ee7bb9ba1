package io.sagaledger.bench.workload;

import io.sagaledger.bench.client.ApiRequest.ListEntries;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.load.MeasuredOperation;
import io.sagaledger.bench.metrics.LatencyKind;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Pages through the hot account's entries during the load, and checks that their sequences have no gap. */
final class EntryPager {
    private static final int PAGE_SIZE = 100;
    private static final int PAGES_PER_SCAN = 20;
    private static final long MIN_PAGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Session session;
    private final long accountId;
    private long nextPageNanos;
    private boolean pageOutstanding;
    private int pageCount;
    private @Nullable String cursor;
    /** The sequence with which the page at {@code cursor} must start. */
    private long nextSequence;

    EntryPager(Session session, long accountId, long startNanos) {
        this.session = session;
        this.accountId = accountId;
        nextPageNanos = startNanos;
    }

    void submitPage(long nowNanos) {
        if (!pageOutstanding && nextPageNanos <= nowNanos) {
            pageOutstanding = true;
            nextPageNanos = nowNanos + MIN_PAGE_INTERVAL_NANOS;
            session.client().submitOperation(new PageRead(nowNanos), nowNanos);
        }
    }

    private final class PageRead extends MeasuredOperation {
        PageRead(long scheduledNanos) {
            super(
                    new ListEntries(accountId, PAGE_SIZE, cursor),
                    scheduledNanos,
                    LatencyKind.ENTRIES_PAGE,
                    session.recorder());
        }

        @Override
        protected void onAnswer(Result result, long nowNanos) {
            pageOutstanding = false;
            recordLatency(nowNanos);
            if (result.status != Result.OK) {
                reportViolation("status=200", result);
            } else if (result.hasEntryGap || (cursor != null && result.newestEntrySequence != nextSequence)) {
                session.recorder()
                        .violationLog()
                        .addViolation(
                                "entries of account=%d have a gap: the page starts at sequence=%d, has entryCount=%d and follows sequence=%d"
                                        .formatted(
                                                accountId,
                                                result.newestEntrySequence,
                                                result.entryCount,
                                                nextSequence + 1));
            }
            nextSequence = result.newestEntrySequence - result.entryCount;
            cursor = ++pageCount % PAGES_PER_SCAN == 0 ? null : result.nextCursor;
        }

        @Override
        protected void onUnavailable(long nowNanos) {
            pageOutstanding = false;
        }
    }
}
