package io.sagaledger.storage.archive;

import io.sagaledger.archive.ObjectStore;
import io.sagaledger.replica.machine.RecordTimeReader;
import io.sagaledger.storage.history.ArchiveBounds;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.ArchiveException;
import io.sagaledger.storage.history.ArchiveLocation;
import io.sagaledger.storage.history.ArchivedRange;
import io.sagaledger.storage.history.HistoryView;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.history.TimeBounds;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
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

    @FunctionalInterface
    private interface SegmentCheck {
        void checkSegments(ShardObjects objects, ArchiveCatalog catalog, long firstPage, long endPage);
    }

    private final ShardObjects objects;
    private final String sourceClusterId;
    private final boolean allowsDeletedKeys;
    private final Consumer<String> warningSink;

    /**
     * Reads like a node whose {@code archive_url} is {@code url}.
     *
     * @param allowsDeletedKeys makes it a warning that the source has deleted history with unexpired keys
     */
    public RestoredCatalog(
            ArchivePorts.StoreProvider stores,
            @Nullable String url,
            String sourceClusterId,
            int shard,
            boolean allowsDeletedKeys,
            Consumer<String> warningSink) {
        this.sourceClusterId = sourceClusterId;
        this.allowsDeletedKeys = allowsDeletedKeys;
        this.warningSink = warningSink;
        objects = new ShardObjects(new NodeArchive("", 0, ArchivePorts.createInline(stores), () -> 0), shard, url);
    }

    /**
     * Returns the catalog of the restored shard, or throws an error that names deleted, missing or damaged history with unexpired keys.
     *
     * @param keyCutoffMillis the restored cluster forgets older keys
     */
    public ArchiveCatalog computeCatalog(ArchiveCatalog catalog, long keyCutoffMillis, RecordTimeReader timeReader)
            throws IOException {
        return adaptCatalog(catalog, keyCutoffMillis, new TimeBounds(timeReader), this::verifyIndexedPages);
    }

    /**
     * Like {@link #computeCatalog(ArchiveCatalog, long, RecordTimeReader)} for {@code logged}, which can have replaced lost objects of {@code base}.
     * If an object of {@code logged} is lost, it uses {@code base}, so a cut needs no object that {@link #checkObjectsExist} does not find in that.
     */
    public ArchiveCatalog computeCatalog(
            ArchiveCatalog logged, ArchiveCatalog base, long keyCutoffMillis, RecordTimeReader timeReader)
            throws IOException {
        try {
            return computeCatalog(logged, keyCutoffMillis, timeReader);
        } catch (IOException error) {
            if (logged.equals(base) || !(error.getCause() instanceof ArchiveException cause && cause.isObjectLost())) {
                throw error;
            }
            warningSink.accept(
                    "shard=%d uses the catalog of its base, because %s".formatted(objects.shard(), error.getMessage()));
            return computeCatalog(base, keyCutoffMillis, timeReader);
        }
    }

    /** Throws like {@link #computeCatalog}, but lists the objects instead of verifying their content. */
    public void checkObjectsExist(ArchiveCatalog catalog, long keyCutoffMillis) throws IOException {
        checkSegments(catalog, keyCutoffMillis, ShardObjects::checkSegmentsExist);
    }

    /** Like {@link #checkObjectsExist}, but reads one page of each segment, and so also fails on a removed key. */
    public void checkObjectsReadable(ArchiveCatalog catalog, long keyCutoffMillis) throws IOException {
        checkSegments(catalog, keyCutoffMillis, ShardObjects::checkSegmentsReadable);
    }

    private void checkSegments(ArchiveCatalog catalog, long keyCutoffMillis, SegmentCheck check) throws IOException {
        if (catalog.bounds().firstIndexedPage() < catalog.bounds().releasedPage()) {
            adaptCatalog(
                    catalog,
                    keyCutoffMillis,
                    null,
                    restored -> check.checkSegments(
                            objects.withLocations(restored),
                            restored,
                            restored.bounds().firstIndexedPage(),
                            restored.bounds().releasedPage()));
        }
    }

    private ArchiveCatalog adaptCatalog(
            ArchiveCatalog catalog,
            long keyCutoffMillis,
            @Nullable TimeBounds timeBounds,
            Consumer<ArchiveCatalog> verification)
            throws IOException {
        try {
            long deletedPage = readDeletedPage(catalog);
            ArchiveCatalog restored =
                    omitDeletedHistory(omitExpiredKeys(catalog, keyCutoffMillis, deletedPage, timeBounds), deletedPage);
            verification.accept(restored);
            return restored;
        } catch (ArchiveException error) {
            throw new IOException(error.getMessage() + (error.isObjectLost() ? "" : ": " + error.getCause()), error);
        }
    }

    /**
     * Keeps the clusters that wrote the objects of {@code catalog} from deleting them before {@code expiryMillis}. Returns the catalog
     * without what the source deleted until then, or throws if that has unexpired keys.
     */
    public ArchiveCatalog pinObjects(ArchiveCatalog catalog, long expiryMillis) throws IOException {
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
                checkMounted(deletion.store(), clusterId);
                deletion.pinObjects(endPage, expiryMillis);
                return endPage;
            });
        }
        return omitDeletedHistory(catalog, readDeletedPage(catalog));
    }

    /** The next mount would hide a pin in an empty mount point. */
    private void checkMounted(ObjectStore store, String clusterId) throws IOException {
        if (store.listObjects(clusterId + "/", "", 1).isEmpty()
                && store.listObjects(sourceClusterId + "/", "", 1).isEmpty()) {
            throw new IOException(
                    "%s has no objects, so the archive is unmounted or retired".formatted(store.formatUrl(clusterId)));
        }
    }

    /** The source can have run after the backup. Its own pins protect the objects of its ancestors. */
    private long readDeletedPage(ArchiveCatalog catalog) {
        long deletedPage = runInEachStore(catalog, sourceClusterId, HistoryDeletion::readExpiredPage);
        return deletedPage > catalog.bounds().firstPage() ? excludeCopiedHistory(catalog, deletedPage) : deletedPage;
    }

    /** Lowers {@code deletedPage} to that of the current archive, if this is a copy that has all segments between the two. */
    private long excludeCopiedHistory(ArchiveCatalog catalog, long deletedPage) {
        String url = objects.currentUrl();
        if (url == null) {
            return deletedPage;
        }
        try {
            long currentDeletedPage = objects.openDeletion(url, sourceClusterId).readExpiredPage();
            List<ArchivedRange> missingSegments = objects.withLocations(catalog)
                    .findUnlistedSegments(
                            catalog,
                            Math.max(currentDeletedPage, catalog.bounds().firstPage()),
                            Math.min(deletedPage, catalog.bounds().releasedPage()));
            return missingSegments.isEmpty() ? currentDeletedPage : deletedPage;
        } catch (IOException | ArchiveException error) {
            if (!(error instanceof ArchiveException failure && failure.isObjectLost())) {
                warningSink.accept(
                        "the history of shard=%d before page=%d is omitted, because cluster %s has deleted it and url=%s cannot be searched for a copy: %s"
                                .formatted(objects.shard(), deletedPage, sourceClusterId, url, error));
            }
            return deletedPage;
        }
    }

    private ArchiveCatalog omitDeletedHistory(ArchiveCatalog catalog, long deletedPage) throws IOException {
        ArchiveBounds bounds = catalog.bounds();
        long firstPage = Math.clamp(deletedPage, bounds.firstPage(), bounds.releasedPage());
        if (firstPage > bounds.firstIndexedPage()) {
            String problem =
                    "cluster %s has deleted the history of shard=%d before page=%d under history_days, and it has keys that are unexpired in this backup, so their retries would pay again"
                            .formatted(sourceClusterId, objects.shard(), firstPage);
            if (!allowsDeletedKeys) {
                throw new IOException(
                        problem + "; restore a later backup, or accept that with 'restore --allow-deleted-keys'");
            }
            warningSink.accept(problem);
        }
        return catalog.withBounds(bounds.withFirstPage(firstPage));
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

    /** Checks the stored times against the records, unless {@code timeBounds} is null. */
    private ArchiveCatalog omitExpiredKeys(
            ArchiveCatalog catalog, long cutoffMillis, long deletedPage, @Nullable TimeBounds timeBounds) {
        ArchiveBounds bounds = catalog.bounds();
        if (bounds.firstIndexedPage() == bounds.releasedPage()) {
            return catalog;
        }
        long page = objects.withLocations(catalog)
                .skipRanges(
                        catalog.roots(),
                        range -> range.endPage() <= bounds.firstIndexedPage() || range.endMillis() < cutoffMillis,
                        deletedPage);
        page = Math.min(page, bounds.releasedPage());
        ShardObjects source = objects.withLocations(catalog);
        HistoryView history = HistoryView.createArchivedView(bounds, new ArchiveView(source, catalog, true));
        while (timeBounds != null
                && page > Math.max(bounds.firstIndexedPage(), deletedPage)
                && timeBounds.readUpperBound(history, page) >= cutoffMillis) {
            page = source.findSegment(catalog, page - 1).firstPage();
        }
        return catalog.withBounds(bounds.withFirstIndexedPage(Math.max(page, bounds.firstIndexedPage())));
    }

    private void verifyIndexedPages(ArchiveCatalog catalog) {
        var view = new ArchiveView(objects.withLocations(catalog), catalog, true);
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
