package io.sagaledger.storage.snapshotcopy;

import io.sagaledger.storage.history.HistoryLog;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.history.SegmentFiles;
import io.sagaledger.storage.task.ShardContext;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/** Replaces damaged history pages with a peer's copy, one range at a time. Belongs to the worker thread. */
public final class HistoryRepair {
    /** Further reports are dropped; the next read of such a page reports it again. */
    private static final int MAX_REPORTED_PAGES = 1024;

    private final ShardContext context;
    private final HistoryLog history;
    private final LongSupplier historyTerm;
    private final ShardPeers peers;
    private final AtomicLong repairedRangeCount;
    private final Runnable onResolved;

    /** The first page is being repaired, unless {@code retryDue} is set. */
    private final SequencedSet<Long> reportedPages = new LinkedHashSet<>();

    private final AtomicBoolean retryDue = new AtomicBoolean();

    /** {@code onResolved} runs when a reported page is repaired, reads correctly again, or is not retained. */
    public HistoryRepair(
            ShardContext context,
            HistoryLog history,
            LongSupplier historyTerm,
            ShardPeers peers,
            AtomicLong repairedRangeCount,
            Runnable onResolved) {
        this.context = context;
        this.history = history;
        this.historyTerm = historyTerm;
        this.peers = peers;
        this.repairedRangeCount = repairedRangeCount;
        this.onResolved = onResolved;
    }

    public void reportDamage(long page) {
        if (!isStored(page)) {
            onResolved.run();
        } else if (reportedPages.size() < MAX_REPORTED_PAGES && reportedPages.add(page)) {
            context.reportWarning("history page=%d is damaged; requesting it from peers".formatted(page));
            if (reportedPages.size() == 1) {
                repairNextRange();
            }
        }
    }

    /** Continues after a repair for which no peer had the pages. Thread-safe. */
    public void retryFailedRepair() {
        if (retryDue.compareAndSet(true, false)) {
            context.postToWorker(this::repairNextRange);
        }
    }

    private boolean isStored(long page) {
        return page >= history.getFirstPage() && page < history.getWrittenEndPage();
    }

    private void repairNextRange() {
        if (!reportedPages.isEmpty()) {
            long page = reportedPages.getFirst();
            SegmentFiles files = history.getFiles();
            long limitPage = isStored(page) ? Math.min(files.getSegmentEnd(page), history.getWrittenEndPage()) : page;
            context.submitTask(context.queues().history(), () -> copyDamagedRange(files, page, limitPage));
        }
    }

    /** Copies the consecutive damaged pages from {@code startPage}. Runs on the history queue. */
    private void copyDamagedRange(SegmentFiles files, long startPage, long limitPage) {
        long pageCount = LongStream.range(startPage, limitPage)
                .takeWhile(files::isPageDamaged)
                .count();
        peers.copyPages(
                peers.listPeers(),
                historyTerm.getAsLong(),
                startPage,
                startPage + pageCount,
                files,
                (succeeded, reachedPosition) -> {
                    files.syncPages();
                    if (succeeded && pageCount > 0) {
                        repairedRangeCount.incrementAndGet();
                        context.reportWarning(
                                "repaired pageCount=%d from history page=%d".formatted(pageCount, startPage));
                    }
                    context.postToWorker(() -> finishRepair(succeeded, reachedPosition / Pages.PAGE_BYTES));
                });
    }

    private void finishRepair(boolean succeeded, long reachedPage) {
        reportedPages.removeFirst();
        if (succeeded) {
            repairNextRange();
            onResolved.run();
        } else {
            reportedPages.addLast(reachedPage);
            retryDue.set(true);
        }
    }
}
