package io.sagaledger.ledger.table;

import io.sagaledger.codec.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes the rows of a table at one instant to an action, in any order. Unlike a {@link TableSnapshot} it copies nothing: the table's
 * thread visits a page before it modifies it, and {@link #finishScan} visits the others. Calls of the action never overlap.
 */
public final class TableScan {
    private final List<PageVisit> visits = new ArrayList<>();
    private final int columnCount;
    private final Consumer<Row> action;

    final class PageVisit implements PageObserver {
        private final long[] page;
        private int unvisitedLength;

        private PageVisit(long[] page, int usedLength) {
            this.page = page;
            unvisitedLength = usedLength;
        }

        @Override
        public boolean onRowAccess(int offset) {
            visitRows();
            return false;
        }

        /** Has no effect after the first call. */
        void visitRows() {
            synchronized (TableScan.this) {
                for (int offset = 0; offset < unvisitedLength; offset += columnCount) {
                    action.accept(new Row(page, offset));
                }
                unvisitedLength = 0;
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
