package io.sagaledger.storage.history;

import io.sagaledger.storage.block.BlockRecords;
import java.util.List;

/** The history at one moment, readable from any thread. Pages that are not in {@code buffers} are in {@code files}, and {@code openRecords} follow the pages. */
public record HistoryView(
        SegmentFiles files,
        long firstPage,
        long endOffset,
        List<HistoryState.SegmentEnd> segmentEnds,
        List<PageBuffer> buffers,
        BlockRecords openRecords) {
    /** Returns the offset after the last frame in the pages, which is that of the open block. */
    public long getStreamEndOffset() {
        return endOffset - openRecords.size();
    }

    HistoryView dropPagesBefore(long page) {
        return new HistoryView(files, Math.max(firstPage, page), endOffset, segmentEnds, buffers, openRecords);
    }

    /** Returns the offset below which retention has dropped the records. */
    public long getFirstOffset() {
        return Pages.getStartOffset(firstPage);
    }

    /** Returns the start of the first retained segment that may have a record at or after {@code timeMillis}. */
    public long findFirstOffsetAt(long timeMillis) {
        return Pages.getStartOffset(findFirstPageAt(timeMillis));
    }

    long findFirstPageAt(long timeMillis) {
        int olderCount = 0;
        int limit = segmentEnds.size();
        while (olderCount < limit) {
            int middle = (olderCount + limit) >>> 1;
            if (segmentEnds.get(middle).timeMillis() < timeMillis) {
                olderCount = middle + 1;
            } else {
                limit = middle;
            }
        }
        return olderCount == 0
                ? firstPage
                : Math.max(firstPage, segmentEnds.get(olderCount - 1).endPage());
    }
}
