package io.sagaledger.storage.history;

import io.sagaledger.storage.block.BlockRecords;
import io.sagaledger.storage.block.OpenBlock;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The history at one moment, readable from any thread. Pages that are not in {@code buffers} are in {@code localFiles} or, before {@code firstLocalPage}, in {@code archive}. {@code openRecords} follow the pages, and {@code tailFrames} repeat the last blocks in them. */
public record HistoryView(
        @Nullable SegmentFiles localFiles,
        long firstPage,
        long endOffset,
        List<HistoryState.SegmentEnd> segmentEnds,
        List<PageBuffer> buffers,
        BlockRecords openRecords,
        List<Frame> tailFrames,
        long firstLocalPage,
        @Nullable ArchivedPages archive) {
    /** Creates a view of local pages alone. */
    HistoryView(
            SegmentFiles files,
            long firstPage,
            long endOffset,
            List<HistoryState.SegmentEnd> segmentEnds,
            List<PageBuffer> buffers,
            BlockRecords openRecords,
            List<Frame> tailFrames) {
        this(files, firstPage, endOffset, segmentEnds, buffers, openRecords, tailFrames, firstPage, null);
    }

    /** Returns a view of the pages of {@code bounds} alone, for a reader without a replica. Its last frame can be incomplete. */
    public static HistoryView createArchivedView(ArchiveBounds bounds, ArchivedPages source) {
        return new HistoryView(
                null,
                bounds.firstPage(),
                Pages.getStartOffset(bounds.endPage()),
                List.of(),
                List.of(),
                OpenBlock.fromByteArray(new byte[0]).getPrefix(),
                List.of(),
                bounds.endPage(),
                source);
    }

    public SegmentFiles files() {
        return Objects.requireNonNull(localFiles, "the view has only archived pages");
    }

    public HistoryView prependPages(long firstArchivedPage, ArchivedPages source) {
        return new HistoryView(
                localFiles,
                firstArchivedPage,
                endOffset,
                segmentEnds,
                buffers,
                openRecords,
                tailFrames,
                firstLocalPage,
                source);
    }

    /** Returns the offset after the last frame in the pages, which is that of the open block. */
    public long getStreamEndOffset() {
        return endOffset - openRecords.size();
    }

    HistoryView dropPagesBefore(long page) {
        return new HistoryView(
                files(), Math.max(firstPage, page), endOffset, segmentEnds, buffers, openRecords, tailFrames);
    }

    /** Returns the element of {@code tailFrames} that has the record at {@code offset}, or null. */
    @Nullable
    Frame findTailFrame(long offset) {
        int low = 0;
        int high = tailFrames.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (tailFrames.get(middle).offset() <= offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low > 0 && tailFrames.get(low - 1).containsOffset(offset) ? tailFrames.get(low - 1) : null;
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
        return Math.max(firstPage, findMinPage(timeMillis));
    }

    /** Returns the end of the sealed segment that has {@code page}, or null. */
    public HistoryState.@Nullable SegmentEnd findSegmentEndAfter(long page) {
        HistoryState.SegmentEnd found = null;
        for (int index = segmentEnds.size() - 1;
                index >= 0 && segmentEnds.get(index).endPage() > page;
                index--) {
            found = segmentEnds.get(index);
        }
        return found;
    }

    /** Returns a page, possibly a dropped one, before which all frames are older than {@code timeMillis}. */
    public long findMinPage(long timeMillis) {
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
        return olderCount == 0 ? 0 : segmentEnds.get(olderCount - 1).endPage();
    }
}
