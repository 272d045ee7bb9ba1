package io.sagaledger.ledger.table;

import io.sagaledger.codec.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Passes the rows of a table at one instant to an action, in any order. Unlike a {@link TableSnapshot} it copies no page. The table's
 * thread saves the first few rows that it modifies in a page, and visits the page itself before it modifies more. {@link #finishScan}
 * visits the other pages. Calls of the action never overlap.
 */
public final class TableScan {
    /** A visit waits for {@link #finishScan}, so the table's thread avoids it at the price of this fraction of a page. */
    private static final int PAGE_TO_SAVED_ROWS_RATIO = 128;

    private final List<PageVisit> visits = new ArrayList<>();
    private final int columnCount;
    private final Consumer<Row> action;

    final class PageVisit implements PageObserver {
        private final long[] page;
        private int unvisitedLength;
        private final SortedMap<Integer, long[]> savedRowsByOffset = new TreeMap<>();

        private PageVisit(long[] page, int usedLength) {
            this.page = page;
            unvisitedLength = usedLength;
        }

        @Override
        public synchronized boolean onRowAccess(int offset) {
            if (offset >= unvisitedLength || savedRowsByOffset.containsKey(offset)) {
                return unvisitedLength > 0;
            }
            if (savedRowsByOffset.size() >= unvisitedLength / columnCount / PAGE_TO_SAVED_ROWS_RATIO) {
                visitRows();
                return false;
            }
            savedRowsByOffset.put(offset, Arrays.copyOfRange(page, offset, offset + columnCount));
            return true;
        }

        /** Has no effect after the first call. */
        synchronized void visitRows() {
            synchronized (TableScan.this) {
                int startOffset = 0;
                for (Map.Entry<Integer, long[]> saved : savedRowsByOffset.entrySet()) {
                    visitLiveRows(startOffset, saved.getKey());
                    action.accept(new Row(saved.getValue(), 0));
                    startOffset = saved.getKey() + columnCount;
                }
                visitLiveRows(startOffset, unvisitedLength);
            }
            savedRowsByOffset.clear();
            unvisitedLength = 0;
        }

        private void visitLiveRows(int startOffset, int endOffset) {
            for (int offset = startOffset; offset < endOffset; offset += columnCount) {
                action.accept(new Row(page, offset));
            }
        }
    }

    TableScan(int columnCount, Consumer<Row> action) {
        this.columnCount = columnCount;
        this.action = action;
    }

    PageVisit addPage(long[] page, int usedLength) {
        visits.add(new PageVisit(page, usedLength));
        return visits.getLast();
    }

    /** Visits the remaining pages, on any thread. That thread then sees all effects of the action. */
    public void finishScan() {
        visits.forEach(PageVisit::visitRows);
    }
}
