package io.sagaledger.storage.archive;

import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.ArchiveException;
import io.sagaledger.storage.history.ArchivedRange;
import io.sagaledger.storage.history.HistoryView;
import io.sagaledger.storage.history.PageBuffer;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.index.ArchivedIndexes;
import io.sagaledger.storage.index.BucketIndex;
import io.sagaledger.storage.index.OffsetRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A shard's archived history at one moment. Thread-safe. */
public final class ArchiveView implements ArchivedIndexes {
    /** Ends a read that needs the archive on a thread that must not wait for it. */
    public static final class BlockingRequiredException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private BlockingRequiredException() {
            super(null, null, false, false);
        }
    }

    /** About 2 s at the latency of an object store. */
    private static final int READ_BUDGET = 48;

    private static final int READ_AHEAD_PAGES = 3 * ReadAheadCache.BLOCK_PAGES;

    private final ShardObjects objects;
    private final ArchiveCatalog catalog;
    private final boolean mayBlock;
    private final AtomicInteger readCount = new AtomicInteger();

    ArchiveView(ShardObjects objects, ArchiveCatalog catalog, boolean mayBlock) {
        this.objects = objects;
        this.catalog = catalog;
        this.mayBlock = mayBlock;
    }

    /** Returns {@code local} preceded by all archived history. */
    public HistoryView extendHistory(HistoryView local) {
        return extendFrom(catalog.bounds().firstPage(), local);
    }

    /** Returns the history that the local key index must cover. */
    public HistoryView extendIndexedHistory(HistoryView local) {
        return extendFrom(catalog.bounds().firstIndexedPage(), local);
    }

    /** A replica that lacks unreleased pages has deleted them as expired, so all earlier pages have expired too. */
    private HistoryView extendFrom(long firstPage, HistoryView local) {
        return firstPage < local.firstPage()
                        && local.firstPage() <= catalog.bounds().releasedPage()
                ? local.prependPages(firstPage, this)
                : local;
    }

    @Override
    public ArchivedRange findSegment(long page) {
        checkMayBlock();
        return objects.findSegment(catalog, page);
    }

    @Override
    public BucketIndex openIndex(ArchivedRange segment) {
        return objects.openIndex(segment);
    }

    @Override
    public PageBuffer readPages(long page, long firstPage, long endPage) {
        ArchivedRange segment = findSegment(page);
        long startPage = Math.max(firstPage, segment.firstPage());
        return objects.readPages(segment, startPage, (int) (Math.min(endPage, segment.endPage()) - startPage));
    }

    @Override
    public @Nullable PageBuffer findScannedPages(long page, long limitPage, boolean startsScan) {
        if (!mayBlock) {
            return null;
        }
        ReadAheadCache cache = objects.archive().getReadAheadCache();
        ReadAheadCache.Block block = findBlock(page, limitPage);
        if (startsScan) {
            cache.prefetchBlock(block);
        }
        CompletableFuture<PageBuffer> pages = cache.findPages(block);
        if (pages == null) {
            return null;
        }
        readCount.incrementAndGet();
        prefetchBlocks(block.endPage(), limitPage);
        return awaitResult(pages);
    }

    private ReadAheadCache.Block findBlock(long page, long limitPage) {
        return ReadAheadCache.Block.createAround(objects, objects.findSegment(catalog, page), page, limitPage);
    }

    private void prefetchBlocks(long firstPage, long limitPage) {
        long page = firstPage;
        long chargedPageCount = 0;
        try {
            while (page < limitPage && chargedPageCount < READ_AHEAD_PAGES) {
                ReadAheadCache.Block block = findBlock(page, limitPage);
                objects.archive().getReadAheadCache().prefetchBlock(block);
                chargedPageCount += block.countChargedPages();
                page = block.endPage();
            }
        } catch (ArchiveException _) {
            // The read that needs the unreadable parent reports it.
        }
    }

    private static <T> T awaitResult(CompletableFuture<T> request) {
        try {
            return request.join();
        } catch (CompletionException wrapper) {
            throw wrapper.getCause() instanceof ArchiveException cause ? cause : wrapper;
        }
    }

    /**
     * Passes to {@code visitor}, until it returns false, the offsets of all records with {@code keyHash} whose frames overlap
     * {@code range}, highest first. It can also pass other offsets, and repeat some.
     */
    public void visitCandidateOffsets(long keyHash, OffsetRange range, LongPredicate visitor) {
        checkMayBlock();
        List<CompletableFuture<List<Long>>> lookups = catalog.roots().reversed().stream()
                .filter(root -> Pages.getStartOffset(root.firstPage()) < range.end()
                        && root.endPage() >= Pages.getPage(range.start()))
                .map(root -> CompletableFuture.supplyAsync(
                        () -> findOffsets(root, root, keyHash),
                        objects.archive().getPorts().requestExecutor()))
                .toList();
        try {
            for (CompletableFuture<List<Long>> lookup : lookups) {
                if (!awaitResult(lookup).stream().allMatch(visitor::test)) {
                    return;
                }
            }
        } finally {
            lookups.forEach(lookup -> lookup.cancel(false));
        }
    }

    /** The children's indexes replace a lost one of a parent, which is too large to verify before each of its segments leaves the nodes. */
    private List<Long> findOffsets(ArchivedRange root, ArchivedRange range, long keyHash) {
        try {
            return objects.openIndex(range).findOffsets(keyHash);
        } catch (ArchiveException error) {
            if (!error.isObjectLost() || range.tier() == 0) {
                throw error;
            }
            return objects.getChildren(range).reversed().stream()
                    .filter(child -> isInUse(root, child))
                    .flatMap(child -> findOffsets(root, child, keyHash).stream())
                    .toList();
        }
    }

    /** Returns false if {@code range} has expired, or was discarded to be uploaded again. */
    private boolean isInUse(ArchivedRange root, ArchivedRange range) {
        long page = Math.max(range.firstPage(), catalog.bounds().firstPage());
        return page < Math.min(range.endPage(), catalog.bounds().endPage())
                && ShardObjects.selectRange(catalog.roots(), page).equals(root);
    }

    public boolean isReadBudgetExhausted() {
        return readCount.get() >= READ_BUDGET;
    }

    private void checkMayBlock() {
        readCount.incrementAndGet();
        if (!mayBlock) {
            throw new BlockingRequiredException();
        }
    }
}
