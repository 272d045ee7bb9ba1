package io.sagaledger.storage.history;

import java.util.Map;
import java.util.TreeMap;

/**
 * Delays the deletion of expired segments that event streams are reading. A reader that keeps up with the writer is never cut
 * off, and one that does not can add only {@link #MAX_GROWTH_SEGMENTS} to the size of the history. Belongs to the worker thread.
 */
final class ScanLeases {
    /** Several times the interval at which an open event stream reads each shard. */
    private static final int LEASE_SECONDS = 60;

    private static final int MAX_GROWTH_SEGMENTS = 4;

    private static final long NOT_DELAYING = -1;

    private final SegmentFiles files;

    /** The second at which each lease ends, by the first page of its segment. */
    private final TreeMap<Long, Long> endSeconds = new TreeMap<>();

    private long currentSecond;

    /** The limit on the retained pages, which is set when a delay begins. */
    private long maxPageCount = NOT_DELAYING;

    ScanLeases(SegmentFiles files) {
        this.files = files;
    }

    /** Keeps the segment of {@code offset} and all later ones for {@link #LEASE_SECONDS}. */
    void renewLease(long offset) {
        endSeconds.put(files.getSegmentStart(Pages.getPage(offset)), currentSecond + LEASE_SECONDS);
    }

    void advanceSecond() {
        currentSecond++;
        endSeconds.values().removeIf(endSecond -> endSecond < currentSecond);
    }

    /** Returns the page before which {@code history} may be deleted now, if the pages before {@code expiredEndPage} have expired. */
    long findFirstKeptPage(HistoryView history, long expiredEndPage) {
        long endPage = Pages.getPage(history.getStreamEndOffset());
        long pageLimit = maxPageCount != NOT_DELAYING
                ? maxPageCount
                : endPage - history.firstPage() + (long) MAX_GROWTH_SEGMENTS * files.getPagesPerSegment();
        // A reader before this page is cut off, so its lease must not keep later segments.
        long lowestPage = Math.max(files.getSegmentStart(history.firstPage()), endPage - pageLimit);
        Map.Entry<Long, Long> oldestLease = endSeconds.ceilingEntry(lowestPage);
        boolean delaying = oldestLease != null && oldestLease.getKey() < expiredEndPage;
        maxPageCount = delaying ? pageLimit : NOT_DELAYING;
        return oldestLease == null ? expiredEndPage : Math.min(expiredEndPage, oldestLease.getKey());
    }
}
