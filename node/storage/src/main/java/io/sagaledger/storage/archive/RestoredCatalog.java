package io.sagaledger.storage.archive;

import io.sagaledger.storage.history.ArchiveBounds;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.ArchiveException;
import io.sagaledger.storage.history.ArchiveLocation;
import io.sagaledger.storage.history.ArchivedRange;
import io.sagaledger.storage.history.Pages;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adapts the catalog in a shard's backup to what the archive has now, and verifies the history from which a restored cluster builds its key index. */
public final class RestoredCatalog {
    private static final int PAGES_PER_READ = 8 << 10;

    @FunctionalInterface
    private interface DeletionTask {
        long runTask(HistoryDeletion deletion) throws IOException;
    }

    private final ShardObjects objects;
    private final String sourceClusterId;
    private final Consumer<String> warningSink;

    /** Reads like a node whose {@code archive_url} is {@code url}. */
    public RestoredCatalog(
            ArchivePorts.StoreProvider stores,
            @Nullable String url,
            String sourceClusterId,
            int shard,
            Consumer<String> warningSink) {
        this.sourceClusterId = sourceClusterId;
        this.warningSink = warningSink;
        objects = new ShardObjects(new NodeArchive("", 0, ArchivePorts.createInline(stores), () -> 0), shard, url);
    }

    /**
     * Returns the catalog of the restored shard, or throws an error that names a missing or damaged object with unexpired keys.
     *
     * @param keyCutoffMillis the restored cluster forgets older keys
     */
    public ArchiveCatalog computeCatalog(ArchiveCatalog catalog, long keyCutoffMillis) throws IOException {
        try {
            ArchiveCatalog restored = omitExpiredKeys(omitDeletedHistory(catalog), keyCutoffMillis);
            verifyIndexedPages(restored);
            return restored;
        } catch (ArchiveException error) {
            throw new IOException(error.getMessage() + (error.isObjectLost() ? "" : ": " + error.getCause()), error);
        }
    }

    /**
     * Keeps the clusters that wrote the objects of {@code catalog} from deleting them before {@code expiryMillis}. Returns the catalog
     * without what the source deleted until then.
     */
    public ArchiveCatalog pinObjects(ArchiveCatalog catalog, long expiryMillis) {
        if (catalog.roots().isEmpty()) {
            return catalog;
        }
        long endPage =
                catalog.roots().stream().mapToLong(ArchivedRange::endPage).max().orElseThrow();
        for (String clusterId : catalog.locations().stream()
                .map(ArchiveLocation::clusterId)
                .distinct()
                .toList()) {
            runInEachStore(catalog, clusterId, deletion -> {
                deletion.pinObjects(endPage, expiryMillis);
                return endPage;
            });
        }
        return omitDeletedHistory(catalog);
    }

    /** The source can have run after the backup. Its own pins protect the objects of its ancestors. */
    private ArchiveCatalog omitDeletedHistory(ArchiveCatalog catalog) {
        ArchiveBounds bounds = catalog.bounds();
        long expiredPage = runInEachStore(catalog, sourceClusterId, HistoryDeletion::readExpiredPage);
        return catalog.withBounds(
                bounds.withFirstPage(Math.clamp(expiredPage, bounds.firstPage(), bounds.releasedPage())));
    }

    /** Returns the highest result. A store can be retired or read-only, which must not prevent a restore. */
    private long runInEachStore(ArchiveCatalog catalog, String clusterId, DeletionTask task) {
        Set<String> urls = catalog.locations().stream()
                .filter(location -> location.clusterId().equals(clusterId))
                .flatMap(location -> Stream.concat(Stream.of(location.url()), Stream.ofNullable(objects.currentUrl())))
                .collect(Collectors.toCollection(TreeSet::new));
        long maxResult = 0;
        for (String url : urls) {
            try {
                maxResult = Math.max(maxResult, task.runTask(objects.openDeletion(url, clusterId)));
            } catch (IOException error) {
                warningSink.accept(
                        "the history of shard=%d in url=%s is not pinned, so cluster %s can delete it if it runs: %s"
                                .formatted(objects.shard(), url, clusterId, error));
            }
        }
        return maxResult;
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
