package io.sagaledger.storage.archive;

import io.sagaledger.storage.history.ArchiveBounds;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.ArchiveException;
import io.sagaledger.storage.history.ArchivedRange;
import io.sagaledger.storage.history.Pages;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Adapts the catalog in a shard's backup to what the archive has now, and verifies the history from which a restored cluster builds its key index. */
public final class RestoredCatalog {
    private static final int PAGES_PER_READ = 8 << 10;

    private final ShardObjects objects;

    /** Reads like a node whose {@code archive_url} is {@code url}. */
    public RestoredCatalog(ArchivePorts.StoreProvider stores, @Nullable String url, int shard) {
        var ports = ArchivePorts.createInline(stores);
        objects = new ShardObjects(new NodeArchive("", 0, ports, () -> 0), shard, url);
    }

    /**
     * Returns the catalog of the restored shard, or throws an error that names a missing or damaged object with unexpired keys.
     *
     * @param keyCutoffMillis the restored cluster forgets older keys
     * @param historyCutoffMillis the source, which can have run after the backup, may have deleted older history
     */
    public ArchiveCatalog computeCatalog(ArchiveCatalog catalog, long keyCutoffMillis, long historyCutoffMillis)
            throws IOException {
        try {
            ArchiveCatalog restored =
                    omitExpiredKeys(omitDeletedHistory(catalog, historyCutoffMillis), keyCutoffMillis);
            verifyIndexedPages(restored);
            return restored;
        } catch (ArchiveException error) {
            throw new IOException(error.getMessage() + (error.isObjectLost() ? "" : ": " + error.getCause()), error);
        }
    }

    private ArchiveCatalog omitDeletedHistory(ArchiveCatalog catalog, long cutoffMillis) {
        ArchiveBounds bounds = catalog.bounds();
        if (cutoffMillis < 0 || bounds.firstPage() == bounds.releasedPage() || !isLost(catalog, bounds.firstPage())) {
            return catalog;
        }
        long page = skipRanges(
                catalog.roots(),
                range -> range.endPage() <= bounds.firstPage()
                        || (range.endMillis() < cutoffMillis && isLost(catalog, range.endPage() - 1)));
        return catalog.withBounds(bounds.withFirstPage(Math.clamp(page, bounds.firstPage(), bounds.releasedPage())));
    }

    private ArchiveCatalog omitExpiredKeys(ArchiveCatalog catalog, long cutoffMillis) {
        ArchiveBounds bounds = catalog.bounds();
        if (bounds.firstIndexedPage() == bounds.releasedPage()) {
            return catalog;
        }
        long page = skipRanges(
                catalog.roots(),
                range -> range.endPage() <= bounds.firstIndexedPage() || range.endMillis() < cutoffMillis);
        return catalog.withBounds(
                bounds.withFirstIndexedPage(Math.clamp(page, bounds.firstIndexedPage(), bounds.releasedPage())));
    }

    /** Returns the end page of the leading segments that are skipped, or 0. A skipped parent stands for all of its segments. */
    private long skipRanges(List<ArchivedRange> ranges, Predicate<ArchivedRange> isSkipped) {
        long page = 0;
        for (ArchivedRange range : ranges) {
            if (!isSkipped.test(range)) {
                return range.tier() == 0 ? page : Math.max(page, skipRanges(objects.getChildren(range), isSkipped));
            }
            page = range.endPage();
        }
        return page;
    }

    private boolean isLost(ArchiveCatalog catalog, long page) {
        try {
            objects.readPages(objects.findSegment(catalog, page), page, 1);
            return false;
        } catch (ArchiveException error) {
            return error.isObjectLost();
        }
    }

    private void verifyIndexedPages(ArchiveCatalog catalog) {
        var view = new ArchiveView(objects, catalog, true);
        long endPage = catalog.bounds().releasedPage();
        long page = catalog.bounds().firstIndexedPage();
        while (page < endPage) {
            page += view.readPages(page, page, Math.min(endPage, page + PAGES_PER_READ))
                            .bytes()
                            .length
                    / Pages.PAGE_BYTES;
        }
    }
}
