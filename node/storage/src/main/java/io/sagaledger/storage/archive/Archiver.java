package io.sagaledger.storage.archive;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.ArchiveAccess;
import io.sagaledger.replica.machine.ArchivePolicy;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.ArchiveLocation;
import io.sagaledger.storage.history.ArchivedRange;
import io.sagaledger.storage.history.DamagedPageException;
import io.sagaledger.storage.history.HistoryLog;
import io.sagaledger.storage.history.HistoryState;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.task.IoTask;
import io.sagaledger.storage.task.ShardContext;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Schedules one replica's background work on the archive, one task at a time. Belongs to the worker thread. */
public final class Archiver {
    private static final long MIN_SEAL_INTERVAL_MILLIS = 1_000;
    private static final long MAX_SEAL_INTERVAL_MILLIS = 3_600_000;
    private static final long DELETION_INTERVAL_MILLIS = 3_600_000;
    private static final long LISTING_INTERVAL_MILLIS = 300_000;
    private static final int PROPOSAL_TIMEOUT_SECONDS = 5;
    private static final int SEALS_PER_LOCAL_PERIOD = 4;
    private static final int MAX_CHECKED_SEGMENTS_PER_TASK = 64;

    private final ShardContext context;
    private final NodeArchive archive;
    private final HistoryLog history;
    private final LongConsumer onArchivedPage;
    private final Supplier<int[]> members;
    private final LongConsumer onDamagedPage;
    private final ArchiveScrubber scrubber;
    private final MissingPageGuard missingPages;
    private volatile @Nullable String readUrl;
    private @Nullable String uploadUrl;
    private long localHistoryMillis;
    private long keyCutoffMillis = Long.MIN_VALUE;
    private long historyCutoffMillis = Long.MIN_VALUE;
    private boolean taskDue;
    private boolean scrubDue;
    private boolean taskRunning;

    // The update that was last passed to the log. It is lost if its epoch ends first, or on its way to the owner.
    private long proposedEpoch;
    private long proposedVersion;
    private long proposalAgeSeconds;

    // Only the running task uses these: the pages before which this node has checked segments, and deleted objects.
    private long checkedPage;
    private long deletedPage;
    private long deletionMillis;
    private long nextListingMillis;

    // Only the running task uses these: a first page of the catalog and when this node saw it, and an earlier one whose
    // delay has passed.
    private long expiredPage;
    private long expiryMillis;
    private long deletablePage;

    /** The former archives that this node has last recorded in a {@link CatalogCopy}. Only the running task uses it. */
    private Map<String, Long> copiedEndPages = Map.of();

    private volatile long lagMillis;
    private volatile long archivedBytes;

    public Archiver(
            ShardContext context,
            NodeArchive archive,
            ArchiveReads reads,
            HistoryLog history,
            LongConsumer onArchivedPage,
            Supplier<int[]> members,
            LongConsumer onDamagedPage) {
        this.context = context;
        this.archive = archive;
        this.history = history;
        this.onArchivedPage = onArchivedPage;
        this.members = members;
        this.onDamagedPage = onDamagedPage;
        scrubber = new ArchiveScrubber(context, archive, reads);
        missingPages = new MissingPageGuard(context, history);
    }

    public void setPolicy(ArchivePolicy policy) {
        readUrl = policy.url();
        uploadUrl = policy.url() != null && archive.getPorts().stores().isWritable(policy.url()) ? policy.url() : null;
        localHistoryMillis =
                Objects.requireNonNullElse(archive.getPorts().localHistoryMillis(), policy.localHistoryMillis());
        history.setSealInterval(
                uploadUrl == null
                        ? 0
                        : Math.clamp(
                                localHistoryMillis / SEALS_PER_LOCAL_PERIOD,
                                MIN_SEAL_INTERVAL_MILLIS,
                                MAX_SEAL_INTERVAL_MILLIS));
    }

    public void setCutoffs(long newKeyCutoffMillis, long newHistoryCutoffMillis) {
        keyCutoffMillis = newKeyCutoffMillis;
        historyCutoffMillis = newHistoryCutoffMillis;
    }

    /** Thread-safe. Clients can request one unreadable object at every site, so the view's failures do not affect the choice of the uploader. */
    public ArchiveView createView(ArchiveCatalog catalog, boolean mayBlock) {
        return new ArchiveView(createObjects(catalog).withoutMonitoring(), catalog, mayBlock);
    }

    /** A store opens before it gets its policy, and then uses the latest location. */
    private ShardObjects createObjects(ArchiveCatalog catalog) {
        String url = readUrl;
        return new ShardObjects(
                archive,
                context.shard(),
                url != null || catalog.locations().isEmpty()
                        ? url
                        : catalog.locations().getLast().url(),
                catalog.locations(),
                true);
    }

    /** Returns the page before which this cluster will upload nothing more to {@code url}. */
    public long getUploadedEndPage(String url) {
        return history.getCatalog()
                .selectLocation(new ArchiveLocation(url, archive.getClusterId()))
                .bounds()
                .endPage();
    }

    public ArchiveAccess getAccess() {
        return missingPages.limitAccess(getStoreAccess(), historyCutoffMillis);
    }

    private ArchiveAccess getStoreAccess() {
        return uploadUrl == null
                ? ArchiveAccess.NONE
                : archive.getPorts().stores().getAccess(uploadUrl, members.get());
    }

    /** Call it once per second. */
    public void advanceSecond() {
        proposalAgeSeconds++;
        scrubDue = true;
        taskDue = true;
    }

    /** Implements {@link io.sagaledger.replica.ShardStore#applyArchiveUpdate}. */
    public void applyUpdate(ByteReader update) {
        ArchiveCatalog catalog = ArchiveCatalog.readFrom(update);
        // An update can outlast its owner's epoch and reach the log after that of another owner.
        if (catalog.version() == history.getCatalog().version() + 1) {
            taskDue |= !catalog.equals(history.getCatalog().incrementVersion());
            history.setCatalog(catalog);
        }
    }

    /** Implements {@link io.sagaledger.replica.ShardStore#maintainArchive}. */
    public void maintainArchive(long nowMillis, long epoch, @Nullable Consumer<ByteWriter> log) {
        ArchiveCatalog catalog = history.getCatalog();
        String url = uploadUrl;
        if (scrubDue) {
            scrubDue = false;
            // No read reaches an archive that comes last while a former one answers.
            if (url != null && getStoreAccess().isBetterThan(ArchiveAccess.UNREACHABLE)) {
                archive.recordRead(url, true);
            }
            scrubber.advanceSecond(createObjects(catalog), catalog, log != null, nowMillis);
            missingPages.advanceSecond(log != null, this::getStoreAccess, historyCutoffMillis);
        }
        if (!taskDue) {
            return;
        }
        HistoryState.SegmentEnd oldestSeal = history.createLocalView()
                .findSegmentEndAfter(
                        Math.max(history.getFirstPage(), catalog.bounds().endPage()));
        lagMillis = url == null || oldestSeal == null ? 0 : Math.max(0, nowMillis - oldestSeal.timeMillis());
        archivedBytes = (catalog.bounds().endPage() - catalog.bounds().firstPage()) * Pages.PAGE_BYTES;
        if (taskRunning) {
            return;
        }
        taskDue = false;
        if (url == null && catalog.version() == 0) {
            return;
        }
        boolean awaitsWrite = oldestSeal != null && oldestSeal.endPage() > history.getWrittenEndPage();
        if (awaitsWrite) {
            history.submitCompletePages();
        }
        boolean awaitsLog = epoch == proposedEpoch
                && catalog.version() < proposedVersion
                && proposalAgeSeconds < PROPOSAL_TIMEOUT_SECONDS;
        startTask(
                nowMillis,
                epoch,
                awaitsWrite || awaitsLog || missingPages.delaysUpdate(historyCutoffMillis) ? null : log);
    }

    private void startTask(long nowMillis, long epoch, @Nullable Consumer<ByteWriter> log) {
        ArchiveCatalog catalog = history.getCatalog();
        String url = uploadUrl;
        long firstLocalPage = history.getFirstPage();
        var cutoffs = new CatalogUpdate.Cutoffs(keyCutoffMillis, nowMillis - localHistoryMillis, historyCutoffMillis);
        CatalogUpdate update = log == null
                ? null
                : new CatalogUpdate(context, createObjects(catalog), catalog, history.createView(), cutoffs, members);
        List<ArchivedRange> rangesWithLoss = scrubber.listRangesWithLoss();
        taskRunning = true;
        context.submitTask(archive.getPorts().uploadExecutor(), () -> {
            if (url != null) {
                runStep(() -> {
                    archive.writeMarker(url);
                    copyCatalog(url, catalog);
                });
            }
            runStep(() -> checkReleasedSegments(catalog, firstLocalPage));
            advanceDeletablePage(catalog.bounds().firstPage(), nowMillis);
            if (update != null) {
                deleteExpiredObjects(catalog, nowMillis);
            }
            if (update != null && url != null && nowMillis >= nextListingMillis) {
                runStep(() -> {
                    update.replaceMissingSegments(url);
                    if (!catalog.computeFormerEndPages(url).isEmpty() && sharesArchive(url)) {
                        openCatalogCopy(url).replaceIfUnreadable(catalog);
                    }
                    nextListingMillis = nowMillis + LISTING_INTERVAL_MILLIS;
                });
            }
            ArchiveCatalog updated =
                    update == null ? catalog : update.computeCatalog(url, epoch, rangesWithLoss, this::runStep);
            context.postToWorker(() -> {
                taskRunning = false;
                onArchivedPage.accept(checkedPage);
                // An update without a change advances the log time of an idle shard, which seals its segment.
                if (log != null && (!updated.equals(catalog) || history.isSealDue(nowMillis))) {
                    proposeCatalog(updated.incrementVersion(), epoch, log);
                }
            });
        });
    }

    private void copyCatalog(String url, ArchiveCatalog catalog) throws IOException {
        Map<String, Long> formerEndPages = catalog.computeFormerEndPages(url);
        if (!formerEndPages.isEmpty() && !formerEndPages.equals(copiedEndPages)) {
            if (!sharesArchive(url)) {
                return;
            }
            openCatalogCopy(url).writeCatalog(catalog);
        }
        copiedEndPages = formerEndPages;
    }

    /** A node with another key would take an intact copy for a damaged one. */
    private boolean sharesArchive(String url) {
        return archive.getPorts().stores().getAccess(url, members.get()) != ArchiveAccess.NONE;
    }

    private CatalogCopy openCatalogCopy(String url) throws IOException {
        return new CatalogCopy(archive.getPorts().stores().getStore(url), archive.getClusterId(), context.shard());
    }

    private void proposeCatalog(ArchiveCatalog catalog, long epoch, Consumer<ByteWriter> log) {
        proposedEpoch = epoch;
        proposalAgeSeconds = 0;
        proposedVersion = catalog.version();
        ByteWriter update = new ByteWriter();
        catalog.writeTo(update);
        log.accept(update);
    }

    /** A node keeps its copy of a segment until it has read from the archived one itself. */
    private void checkReleasedSegments(ArchiveCatalog catalog, long firstLocalPage) {
        ShardObjects source = createObjects(catalog);
        checkedPage =
                Math.max(checkedPage, Math.max(firstLocalPage, catalog.bounds().firstPage()));
        for (int count = 0;
                count < MAX_CHECKED_SEGMENTS_PER_TASK
                        && checkedPage < catalog.bounds().releasedPage();
                count++) {
            ArchivedRange segment = source.checkReleasedSegment(catalog, checkedPage);
            checkedPage = Math.min(segment.endPage(), catalog.bounds().releasedPage());
        }
    }

    /** A page becomes deletable one to two times {@link ArchivePorts#deletionDelayMillis} after its expiry. */
    private void advanceDeletablePage(long firstPage, long nowMillis) {
        if (expiredPage == deletablePage) {
            expiredPage = firstPage;
            expiryMillis = nowMillis;
        }
        // Until a majority is heard, nowMillis is the local clock, which can be ahead.
        expiryMillis = Math.min(expiryMillis, nowMillis);
        if (nowMillis - expiryMillis >= archive.getPorts().deletionDelayMillis()) {
            deletablePage = expiredPage;
        }
    }

    /** Deletes only under this cluster's prefix. It repeats after an interval, because pins expire and a former store can return. */
    private void deleteExpiredObjects(ArchiveCatalog catalog, long nowMillis) {
        long firstPage = Math.min(deletablePage, catalog.bounds().firstPage());
        if (firstPage > deletedPage || (firstPage > 0 && nowMillis - deletionMillis >= DELETION_INTERVAL_MILLIS)) {
            deletionMillis = nowMillis;
            for (ArchiveLocation location : catalog.locations()) {
                runStep(() -> {
                    createObjects(catalog)
                            .openDeletion(location.url(), archive.getClusterId())
                            .deleteObjectsBefore(firstPage, nowMillis);
                    deletedPage = location.equals(catalog.locations().getLast()) ? firstPage : deletedPage;
                });
            }
        }
    }

    /** No failure of the archive or of its client library stops the node. */
    private void runStep(IoTask step) {
        try {
            step.run();
        } catch (DamagedPageException damage) {
            context.postToWorker(() -> onDamagedPage.accept(damage.getPage()));
        } catch (IOException | RuntimeException error) {
            archive.reportFailure(context, error);
        }
    }

    int getLostObjectCount() {
        return scrubber.getLostObjectCount();
    }

    long getLagMillis() {
        return lagMillis;
    }

    long getArchivedBytes() {
        return archivedBytes;
    }
}
