package io.sagaledger.storage.archive;

import io.sagaledger.storage.history.ArchiveBounds;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.ArchiveException;
import io.sagaledger.storage.history.ArchiveLocation;
import io.sagaledger.storage.history.ArchivedRange;
import io.sagaledger.storage.history.HistoryState;
import io.sagaledger.storage.history.HistoryView;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.history.TimeBounds;
import io.sagaledger.storage.task.IoTask;
import io.sagaledger.storage.task.ShardContext;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A bounded part of an uploader's work on the archive, whose result is the next catalog. Used by one background task. */
final class CatalogUpdate {
    private static final int MAX_SEGMENTS_PER_UPDATE = 64;
    private static final int MAX_RELEASED_PAGES_PER_UPDATE = 128 << 10;

    /** Bounds what a failed upload repeats. */
    private static final int SEGMENTS_PER_FILE = 4;

    /** The log times before which keys are forgotten, history leaves the nodes, and history is deleted. */
    record Cutoffs(long keyMillis, long localMillis, long historyMillis) {}

    private final ShardContext context;
    private final ShardObjects objects;
    private final HistoryView history;
    private final Cutoffs cutoffs;
    private final Supplier<int[]> members;
    private ArchiveCatalog catalog;

    CatalogUpdate(
            ShardContext context,
            ShardObjects objects,
            ArchiveCatalog catalog,
            HistoryView history,
            Cutoffs cutoffs,
            Supplier<int[]> members) {
        this.context = context;
        this.objects = objects;
        this.catalog = catalog;
        this.history = history;
        this.cutoffs = cutoffs;
        this.members = members;
    }

    /** Uploads to {@code url} unless it is null. {@code stepRunner} runs each step at once and handles its failure, which does not prevent the other steps. */
    ArchiveCatalog computeCatalog(
            @Nullable String url, long epoch, List<ArchivedRange> rangesWithLoss, Consumer<IoTask> stepRunner) {
        if (history.firstPage() > catalog.bounds().releasedPage()) {
            // Only expiry deletes unreleased pages. MissingPageGuard has given a replica that still has them time to
            // take over.
            catalog = catalog.withBounds(catalog.bounds().withFirstPage(history.firstPage()));
        }
        stepRunner.accept(this::expireHistory);

        if (url != null) {
            var location = new ArchiveLocation(url, objects.archive().getClusterId());
            var writer = new ArchiveWriter(objects, location, epoch, catalog.version(), context.keyHashPredictor());
            catalog = catalog.selectLocation(location);
            stepRunner.accept(() -> replaceLostObjects(url, rangesWithLoss));
            stepRunner.accept(() -> releaseSegments(url));
            stepRunner.accept(() -> uploadSegment(writer));
            stepRunner.accept(() -> mergeIndexes(writer));
        }
        stepRunner.accept(this::expireKeys);
        return catalog;
    }

    private void expireHistory() {
        ArchiveBounds bounds = catalog.bounds();
        catalog = catalog.withBounds(
                bounds.withFirstPage(skipOlderPages(bounds.firstPage(), bounds.endPage(), cutoffs.historyMillis())));
    }

    private void expireKeys() {
        ArchiveBounds bounds = catalog.bounds();
        catalog = catalog.withBounds(bounds.withFirstIndexedPage(
                skipOlderPages(bounds.firstIndexedPage(), bounds.releasedPage(), cutoffs.keyMillis())));
    }

    /** Returns a page from {@code firstPage} to {@code limitPage} before which all records are older than {@code cutoffMillis}. */
    private long skipOlderPages(long firstPage, long limitPage, long cutoffMillis) {
        long page = firstPage;
        long verifiedPage = firstPage;
        for (int count = 0; count < MAX_SEGMENTS_PER_UPDATE && page < limitPage && cutoffMillis > 0; count++) {
            ArchivedRange root = ShardObjects.selectRange(catalog.roots(), page);
            ArchivedRange range = root.endMillis() < cutoffMillis ? root : objects.findSegment(catalog, page);
            if (range.endMillis() >= cutoffMillis) {
                break;
            }
            page = Math.min(range.endPage(), limitPage);
            long boundMillis = findUpperBound(page, cutoffMillis);
            if (boundMillis < cutoffMillis) {
                verifiedPage = page;
            } else if (boundMillis != TimeBounds.UNKNOWN) {
                break;
            }
        }
        return verifiedPage;
    }

    /** Like {@link TimeBounds#readUpperBound}, and reads nothing if the local segment ends prove a bound below {@code cutoffMillis}. */
    private long findUpperBound(long page, long cutoffMillis) {
        return page <= history.findMinPage(cutoffMillis)
                ? cutoffMillis - 1
                : new TimeBounds(context.timeReader())
                        .readUpperBound(new ArchiveView(objects, catalog, true).extendHistory(history), page);
    }

    /**
     * Lists the unreleased segments that have unexpired keys, which each new base of the backup needs, and the last one. If one is
     * missing, it discards all unreleased segments and throws.
     */
    void replaceMissingSegments(String url) throws IOException {
        catalog = catalog.selectLocation(
                new ArchiveLocation(url, objects.archive().getClusterId()));
        ArchiveBounds bounds = catalog.bounds();
        if (bounds.releasedPage() == bounds.endPage()) {
            return;
        }
        objects.archive().checkShared(url, members.get());
        try {
            long page = objects.skipRanges(
                    catalog.roots(),
                    range -> range.endPage() <= bounds.releasedPage() || range.endMillis() < cutoffs.keyMillis(),
                    0);
            objects.checkSegmentsExist(
                    catalog, Math.clamp(page, bounds.releasedPage(), bounds.endPage() - 1), bounds.endPage());
        } catch (ArchiveException error) {
            if (error.isObjectLost()) {
                discardUnreleasedSegments(url);
            }
            throw error;
        }
    }

    private void replaceLostObjects(String url, List<ArchivedRange> rangesWithLoss) throws IOException {
        if (rangesWithLoss.stream()
                .anyMatch(range -> range.firstPage() >= catalog.bounds().releasedPage()
                        && ArchiveScrubber.isInUse(objects, catalog, range))) {
            discardUnreleasedSegments(url);
        }
    }

    /** An unmounted directory lacks every object, and must not cause uploads. */
    private void discardUnreleasedSegments(String url) throws IOException {
        objects.archive().checkShared(url, members.get());
        catalog = catalog.discardUnreleasedSegments();
    }

    /** Months can pass between an upload and its release, so the pages and their index are verified again. */
    private void releaseSegments(String url) throws IOException {
        long limitPage =
                Math.min(catalog.bounds().endPage(), catalog.bounds().releasedPage() + MAX_RELEASED_PAGES_PER_UPDATE);
        try {
            for (int count = 0;
                    count < MAX_SEGMENTS_PER_UPDATE && catalog.bounds().releasedPage() < limitPage;
                    count++) {
                ArchivedRange segment =
                        objects.findSegment(catalog, catalog.bounds().releasedPage());
                if (segment.endMillis() >= cutoffs.localMillis()
                        || findUpperBound(segment.endPage(), cutoffs.localMillis()) >= cutoffs.localMillis()) {
                    return;
                }
                objects.verifyPages(
                        objects.checkSegment(catalog, catalog.bounds().releasedPage()));
                objects.verifyIndex(segment);
                catalog = catalog.withBounds(catalog.bounds().withReleasedPage(segment.endPage()));
            }
        } catch (ArchiveException error) {
            if (error.isObjectLost()) {
                discardUnreleasedSegments(url);
            }
            throw error;
        }
    }

    private void uploadSegment(ArchiveWriter writer) throws IOException {
        long firstPage = catalog.bounds().endPage();
        HistoryState.SegmentEnd seal = history.findSegmentEndAfter(firstPage);
        if (seal != null) {
            objects.archive().checkShared(writer.location().url(), members.get());
            long maxPageCount =
                    Math.ceilDiv(context.sizes().historySegmentBytes(), SEGMENTS_PER_FILE * Pages.PAGE_BYTES);
            catalog = catalog.addSegment(writer.uploadSegment(
                    history, firstPage, Math.min(seal.endPage(), firstPage + maxPageCount), seal.timeMillis()));
        }
    }

    private void mergeIndexes(ArchiveWriter writer) throws IOException {
        ArchiveCatalog.Merge merge = catalog.findMerge(writer.epoch());
        if (merge != null) {
            objects.archive().checkShared(writer.location().url(), members.get());
            try {
                catalog = writer.continueMerge(catalog, merge);
            } catch (ArchiveException error) {
                // Later roots must still merge, or the catalog would grow with every segment.
                catalog = error.isObjectLost() ? catalog.abandonMerge(merge.parent()) : catalog;
                throw error;
            }
        }
    }
}
