package io.sagaledger.storage.history;

import io.sagaledger.storage.StorageSizes;
import io.sagaledger.storage.file.Checksums;
import io.sagaledger.storage.file.DescriptorCache;
import io.sagaledger.storage.file.Directory;
import io.sagaledger.storage.file.StorageFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** The complete history pages of a shard, in files that end at multiples of a page count, or earlier if they are sealed by age. Any thread reads; only the history queue writes. */
public final class SegmentFiles {
    /** The groups are the first page and the page capacity. */
    private static final Pattern FILE_NAME = Pattern.compile("history-([0-9]{1,18})-([1-9][0-9]{0,8})");

    /** Bounds the work that an invalid end of history can cause. The scrub finds any further missing segments. */
    private static final int MAX_MISSING_SEGMENTS = 1024;

    /** The newest 32 MiB serve retries and event streams. Older history must not push the key index out of the page cache. */
    private static final int CACHED_PAGE_COUNT = 32 << 10;

    /** 2 MiB, the largest unit in which Linux caches a file. It does not evict part of one. */
    private static final int PAGES_PER_EVICTION = 2 << 10;

    private final Directory directory;
    private final DescriptorCache descriptors;
    private final int pagesPerSegment;
    private final int syncIntervalBytes;
    private final ConcurrentNavigableMap<Long, StorageFile> filesByFirstPage = new ConcurrentSkipListMap<>();
    private final Set<StorageFile> unsyncedFiles = new LinkedHashSet<>();
    private long unsyncedBytes;
    private boolean hasUnsyncedEntries;

    private SegmentFiles(Directory directory, DescriptorCache descriptors, int pagesPerSegment, int syncIntervalBytes) {
        this.directory = directory;
        this.descriptors = descriptors;
        this.pagesPerSegment = pagesPerSegment;
        this.syncIntervalBytes = syncIntervalBytes;
    }

    /** Opens the segments and discards the pages outside {@code state}. Existing files determine the segment size. */
    public static SegmentFiles open(
            Directory directory, DescriptorCache descriptors, StorageSizes sizes, HistoryState state)
            throws IOException {
        List<Matcher> names = directory.listFiles().stream()
                .map(FILE_NAME::matcher)
                .filter(Matcher::matches)
                .toList();
        int pagesPerSegment = names.isEmpty()
                ? Math.ceilDiv(sizes.historySegmentBytes(), Pages.PAGE_BYTES)
                : Integer.parseInt(names.getFirst().group(2));
        SegmentFiles segments = new SegmentFiles(directory, descriptors, pagesPerSegment, sizes.syncIntervalBytes());
        for (Matcher name : names) {
            long firstPage = Long.parseLong(name.group(1));
            if (firstPage > state.getEndPage() || firstPage + pagesPerSegment <= state.firstPage()) {
                directory.deleteFile(name.group());
            } else {
                StorageFile file = directory.openCachedFile(name.group(), descriptors);
                file.truncate((state.getEndPage() - firstPage) * Pages.PAGE_BYTES);
                segments.filesByFirstPage.put(firstPage, file);
            }
        }
        segments.deleteSegmentsBefore(state.firstPage());
        return segments;
    }

    /** Returns the first absent page of each segment that is missing or shorter than {@code state} requires. */
    public List<Long> findMissingPages(HistoryState state) throws IOException {
        List<Long> missingPages = new ArrayList<>();
        for (long page = state.firstPage();
                page < state.getEndPage() && missingPages.size() < MAX_MISSING_SEGMENTS;
                page = getFileEnd(page)) {
            StorageFile file = filesByFirstPage.get(getFileStart(page));
            long presentEndPage = getFileStart(page) + (file == null ? 0 : file.getSize() / Pages.PAGE_BYTES);
            if (presentEndPage < Math.min(getFileEnd(page), state.getEndPage())) {
                missingPages.add(Math.max(page, presentEndPage));
            }
        }
        return missingPages;
    }

    int getPagesPerSegment() {
        return pagesPerSegment;
    }

    long getSegmentStart(long page) {
        return page - page % pagesPerSegment;
    }

    public long getSegmentEnd(long page) {
        return getSegmentStart(page) + pagesPerSegment;
    }

    private long getFileStart(long page) {
        return Math.max(getSegmentStart(page), Objects.requireNonNullElse(filesByFirstPage.floorKey(page), 0L));
    }

    private long getFileEnd(long page) {
        return Math.min(
                getSegmentEnd(page), Objects.requireNonNullElse(filesByFirstPage.higherKey(page), Long.MAX_VALUE));
    }

    /** Puts the pages from {@code firstPage} in a new file, unless a snapshot copy has already written some of them. */
    void startFile(long firstPage) throws IOException {
        long fileStart = getFileStart(firstPage);
        StorageFile file = filesByFirstPage.get(fileStart);
        if (file != null && file.getSize() <= (firstPage - fileStart) * Pages.PAGE_BYTES) {
            getOrCreateFile(firstPage);
        }
    }

    /** Returns verified pages, or throws {@link DamagedPageException}. */
    public byte[] readVerifiedPages(long firstPage, int pageCount) {
        PageBuffer buffer = readPages(firstPage, pageCount);
        for (long page = firstPage; page < buffer.getEndPage(); page++) {
            verifyPage(buffer, page);
        }
        return buffer.bytes();
    }

    /** Returns the first page of each run of consecutive damaged pages. */
    public List<Long> findDamagedRanges(long firstPage, int pageCount) {
        PageBuffer buffer = readPages(firstPage, pageCount);
        return LongStream.range(firstPage, buffer.getEndPage())
                .filter(page ->
                        !hasValidChecksum(buffer, page) && (page == firstPage || hasValidChecksum(buffer, page - 1)))
                .boxed()
                .toList();
    }

    public boolean isPageDamaged(long page) {
        return !hasValidChecksum(readPages(page, 1), page);
    }

    /** Reads pages without verifying them. A page that cannot be read fails {@link #verifyPage}. */
    PageBuffer readPages(long firstPage, int pageCount) {
        PageBuffer buffer = new PageBuffer(firstPage, new byte[pageCount * Pages.PAGE_BYTES]);
        for (long page = firstPage; page < buffer.getEndPage(); page = getFileEnd(page)) {
            StorageFile file = filesByFirstPage.get(getFileStart(page));
            if (file != null) {
                file.tryReadFully(
                        getFilePosition(page),
                        buffer.bytes(),
                        buffer.getPageStart(page),
                        getBytesInSegment(page, buffer.getEndPage()));
            }
        }
        return buffer;
    }

    void verifyPage(PageBuffer buffer, long page) {
        if (!hasValidChecksum(buffer, page)) {
            throw new DamagedPageException(page);
        }
    }

    void putChecksum(PageBuffer buffer, long page) {
        Checksums.putTrailer(directory.getSalt() + page, buffer.bytes(), buffer.getPageStart(page), Pages.PAGE_BYTES);
    }

    private boolean hasValidChecksum(PageBuffer buffer, long page) {
        return Checksums.hasValidTrailer(
                directory.getSalt() + page, buffer.bytes(), buffer.getPageStart(page), Pages.PAGE_BYTES);
    }

    /** Writes complete pages. Syncs at intervals, so that no large writeback stalls the WAL. */
    public void writePages(long firstPage, byte[] source, int offset, int pageCount) throws IOException {
        long endPage = firstPage + pageCount;
        int sourceOffset = offset;
        for (long page = firstPage; page < endPage; page = getFileEnd(page)) {
            StorageFile file = getOrCreateFile(getFileStart(page));
            int length = getBytesInSegment(page, endPage);
            try {
                file.write(getFilePosition(page), source, sourceOffset, length);
            } catch (NoSuchFileException _) {
                // It was deleted while it had no descriptor. Its other pages are repaired when they are read.
                createFile(getFileStart(page));
                file.write(getFilePosition(page), source, sourceOffset, length);
            }
            unsyncedFiles.add(file);
            unsyncedBytes += length;
            sourceOffset += length;
        }
        if (unsyncedBytes >= syncIntervalBytes) {
            syncPages();
        }
        for (long unit = firstPage / PAGES_PER_EVICTION; unit < endPage / PAGES_PER_EVICTION; unit++) {
            evictPages(unit * PAGES_PER_EVICTION - CACHED_PAGE_COUNT);
        }
    }

    private void evictPages(long firstPage) {
        StorageFile file = firstPage < 0 ? null : filesByFirstPage.get(getFileStart(firstPage));
        if (file != null) {
            file.evictFromCache(getFilePosition(firstPage), (long) PAGES_PER_EVICTION * Pages.PAGE_BYTES);
        }
    }

    public void syncPages() throws IOException {
        for (StorageFile file : unsyncedFiles) {
            file.sync();
        }
        if (hasUnsyncedEntries) {
            directory.syncEntries();
        }
        unsyncedFiles.clear();
        unsyncedBytes = 0;
        hasUnsyncedEntries = false;
    }

    void deleteSegmentsBefore(long page) throws IOException {
        NavigableMap<Long, StorageFile> expired = filesByFirstPage.headMap(getFileStart(page));
        while (!expired.isEmpty()) {
            Map.Entry<Long, StorageFile> segment = expired.pollFirstEntry();
            unsyncedFiles.remove(segment.getValue());
            directory.deleteFile(getFileName(segment.getKey()));
            directory.closeFile(segment.getValue());
        }
    }

    private StorageFile getOrCreateFile(long segmentStart) throws IOException {
        StorageFile file = filesByFirstPage.get(segmentStart);
        if (file == null) {
            createFile(segmentStart);
            file = directory.openCachedFile(getFileName(segmentStart), descriptors);
            filesByFirstPage.put(segmentStart, file);
        }
        return file;
    }

    private void createFile(long segmentStart) throws IOException {
        directory.closeFile(directory.createFile(getFileName(segmentStart)));
        hasUnsyncedEntries = true;
    }

    private String getFileName(long segmentStart) {
        return "history-" + segmentStart + "-" + pagesPerSegment;
    }

    private long getFilePosition(long page) {
        return (page - getFileStart(page)) * Pages.PAGE_BYTES;
    }

    private int getBytesInSegment(long page, long endPage) {
        return (int) (Math.min(endPage, getFileEnd(page)) - page) * Pages.PAGE_BYTES;
    }
}
