package io.sagaledger.ledger.table;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * The content of a page at the time of one snapshot.
 *
 * <p>It shares the live array, and saves each row that the table is about to modify in an undo log. Only a full log makes it copy the
 * page, so a snapshot of a large table costs the table's thread in proportion to its traffic (journal/large-shards.md).
 */
final class PageVersion implements PageObserver {
    private static final int PAGE_TO_UNDO_LOG_RATIO = 16;

    private final PageCopier copier = PageCopier.getCurrent();
    private final long[] livePage;
    private final int columnCount;

    /** Each record is the offset of a row, followed by its columns. */
    private PageCopier.@Nullable Copy undoLog;

    private int undoLength;
    private int lastSavedOffset = -1;
    /** The page at the time when the undo log was full. */
    private PageCopier.@Nullable Copy pageCopy;

    private boolean consumed;

    PageVersion(long[] livePage, int columnCount) {
        this.livePage = livePage;
        this.columnCount = columnCount;
    }

    @Override
    public synchronized boolean onRowAccess(int offset) {
        if (consumed || offset == lastSavedOffset) {
            return !consumed;
        }
        int undoCapacity = livePage.length / PAGE_TO_UNDO_LOG_RATIO;
        if (undoLength + 1 + columnCount > undoCapacity) {
            pageCopy = copier.allocateCopy(livePage.length, this);
            pageCopy.content().copyFrom(MemorySegment.ofArray(livePage));
            return false;
        }
        if (undoLog == null) {
            undoLog = copier.allocateCopy(undoCapacity, this);
        }
        undoLog.content().setAtIndex(JAVA_LONG, undoLength, offset);
        MemorySegment.copy(livePage, offset, undoLog.content(), JAVA_LONG, (undoLength + 1L) * Long.BYTES, columnCount);
        undoLength += 1 + columnCount;
        lastSavedOffset = offset;
        return true;
    }

    /** Returns a private copy of the content, in {@code buffer} if that has the same length. Call it once. */
    synchronized long[] readOnce(long[] buffer) {
        consumed = true;
        long[] target = buffer.length == livePage.length ? buffer : new long[livePage.length];
        // The table's thread may be modifying the live page, but only rows that the undo log has.
        MemorySegment.ofArray(target).copyFrom(pageCopy == null ? MemorySegment.ofArray(livePage) : pageCopy.content());
        if (pageCopy != null) {
            pageCopy.cleanable().clean();
        }
        if (undoLog != null) {
            restoreSavedRows(undoLog.content(), target);
            undoLog.cleanable().clean();
        }
        return target;
    }

    /** Goes backwards, because only the first record of a row has its content at the time of the snapshot. */
    private void restoreSavedRows(MemorySegment records, long[] target) {
        for (long start = undoLength - 1L - columnCount; start >= 0; start -= 1 + columnCount) {
            int offset = (int) records.getAtIndex(JAVA_LONG, start);
            MemorySegment.copy(records, JAVA_LONG, (start + 1) * Long.BYTES, target, offset, columnCount);
        }
    }
}
