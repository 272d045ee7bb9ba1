package io.sagaledger.storage.archive;

import io.sagaledger.storage.history.ArchiveException;
import io.sagaledger.storage.history.ArchivedRange;
import io.sagaledger.storage.history.PageBuffer;
import io.sagaledger.storage.history.Pages;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's blocks of archived pages that scans are reading or will read next. They outlast a read, so that the next page of an export or
 * event stream does not wait for the store. Thread-safe.
 */
final class ReadAheadCache {
    static final int BLOCK_PAGES = 256;

    /** Leaves most request threads to lookups. */
    private static final int MAX_LOADING_COUNT = 64;

    /** Bounds the number of blocks, also of those that one scan prefetches. */
    private static final int MIN_CHARGED_PAGES = 48;

    // A block is not evicted for this long, so that too many scans lose their read-ahead instead of evicting each
    // other's.
    private static final long UNREAD_LIFETIME_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long READ_LIFETIME_NANOS = Duration.ofMillis(200).toNanos();

    record Block(ShardObjects objects, ArchivedRange segment, long firstPage, long endPage) {
        /** Returns the block of {@code page}, which ends at or before {@code limitPage}. */
        static Block createAround(ShardObjects objects, ArchivedRange segment, long page, long limitPage) {
            long firstPage = page - (page - segment.firstPage()) % BLOCK_PAGES;
            return new Block(
                    objects,
                    segment,
                    firstPage,
                    Math.min(firstPage + BLOCK_PAGES, Math.min(segment.endPage(), limitPage)));
        }

        long countChargedPages() {
            return Math.max(MIN_CHARGED_PAGES, endPage - firstPage);
        }

        PageBuffer readPages() {
            return objects.readPages(segment, firstPage, (int) (endPage - firstPage));
        }
    }

    private record CachedPages(CompletableFuture<PageBuffer> pages, long evictableNanos) {}

    private final Executor executor;
    private final LongSupplier monotonicNanos;

    /** The least recently used is first. */
    private final SequencedMap<Block, CachedPages> pagesByBlock = new LinkedHashMap<>();

    private long freePageCount;

    ReadAheadCache(long capacityBytes, Executor executor, LongSupplier monotonicNanos) {
        freePageCount = capacityBytes / Pages.PAGE_BYTES;
        this.executor = executor;
        this.monotonicNanos = monotonicNanos;
    }

    /** Returns null unless {@code block} is loaded or being loaded. The result can fail with an {@link ArchiveException}. */
    synchronized @Nullable CompletableFuture<PageBuffer> findPages(Block block) {
        CachedPages cached = findUnlessFailed(block);
        if (cached == null) {
            return null;
        }
        pagesByBlock.putLast(block, new CachedPages(cached.pages(), monotonicNanos.getAsLong() + READ_LIFETIME_NANOS));
        return cached.pages();
    }

    /** Starts loading {@code block}, unless it is present or the cache has no room. */
    synchronized void prefetchBlock(Block block) {
        if (findUnlessFailed(block) == null
                && countLoadingBlocks() < MAX_LOADING_COUNT
                && tryFreePages(block.countChargedPages())) {
            pagesByBlock.put(
                    block,
                    new CachedPages(
                            CompletableFuture.supplyAsync(block::readPages, executor),
                            monotonicNanos.getAsLong() + UNREAD_LIFETIME_NANOS));
            freePageCount -= block.countChargedPages();
        }
    }

    private @Nullable CachedPages findUnlessFailed(Block block) {
        CachedPages cached = pagesByBlock.get(block);
        if (cached == null || !cached.pages().isCompletedExceptionally()) {
            return cached;
        }
        pagesByBlock.remove(block);
        freePageCount += block.countChargedPages();
        return null;
    }

    private long countLoadingBlocks() {
        return pagesByBlock.values().stream()
                .filter(cached -> !cached.pages().isDone())
                .count();
    }

    private boolean tryFreePages(long pageCount) {
        long nowNanos = monotonicNanos.getAsLong();
        Iterator<Map.Entry<Block, CachedPages>> entries =
                pagesByBlock.entrySet().iterator();
        while (freePageCount < pageCount && entries.hasNext()) {
            Map.Entry<Block, CachedPages> entry = entries.next();
            if (entry.getValue().pages().isDone() && nowNanos - entry.getValue().evictableNanos() >= 0) {
                freePageCount += entry.getKey().countChargedPages();
                entries.remove();
            }
        }
        return freePageCount >= pageCount;
    }
}
