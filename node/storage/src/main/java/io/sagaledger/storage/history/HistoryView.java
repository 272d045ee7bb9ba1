package io.sagaledger.storage.history;

import java.util.List;

/** The history at one moment, readable from any thread. Pages that are not in {@code buffers} are in {@code files}. */
public record HistoryView(SegmentFiles files, long firstPage, long endOffset, List<PageBuffer> buffers) {
    /** Returns the offset below which retention has dropped the records. */
    public long getFirstOffset() {
        return Pages.getStartOffset(firstPage);
    }
}
