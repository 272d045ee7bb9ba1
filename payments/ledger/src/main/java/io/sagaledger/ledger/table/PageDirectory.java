package io.sagaledger.ledger.table;

import io.sagaledger.codec.Row;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The copy-on-write pages of one table. */
final class PageDirectory {
    /** An element of a page's list of observers. It is weak, because a snapshot can be dropped unread. */
    private static final class ObserverLink extends WeakReference<PageObserver> {
        @Nullable
        ObserverLink next;

        ObserverLink(PageObserver observer) {
            super(observer);
        }
    }

    /** Makes {@link #notifyObservers} remove only the observers that were collected. */
    private static final int NO_OFFSET = -1;

    private long[][] pages = new long[1][];
    private @Nullable ObserverLink[] observers = new ObserverLink[1];

    /** Returns a page in which the caller may modify the row at {@code offset}. */
    long[] getPage(int index, int offset) {
        if (observers[index] != null) {
            notifyObservers(index, offset);
        }
        return pages[index];
    }

    private void notifyObservers(int index, int offset) {
        ObserverLink previous = null;
        for (ObserverLink link = observers[index]; link != null; link = link.next) {
            PageObserver observer = link.get();
            if (observer != null && (offset == NO_OFFSET || observer.onRowAccess(offset))) {
                previous = link;
            } else if (previous == null) {
                observers[index] = link.next;
            } else {
                previous.next = link.next;
            }
        }
    }

    /** Returns a page only for reading, which needs no copy of it. */
    long[] peekPage(int index) {
        return pages[index];
    }

    /** Replaces a page, or appends one after the last. The replaced array never changes again, so its observers need no call. */
    void setPage(int index, long[] page) {
        if (index == pages.length) {
            pages = Arrays.copyOf(pages, 2 * index);
            observers = Arrays.copyOf(observers, 2 * index);
        }
        pages[index] = page;
        observers[index] = null;
    }

    void removePagesFrom(int firstIndex) {
        Arrays.fill(pages, firstIndex, pages.length, null);
        Arrays.fill(observers, firstIndex, observers.length, null);
    }

    TableSnapshot takeSnapshot(int columnCount, int rowCount) {
        ArrayDeque<PageVersion> captured = new ArrayDeque<>();
        for (int index = 0; index < pages.length; index++) {
            if (pages[index] != null) {
                captured.add(new PageVersion(pages[index], columnCount));
                addObserver(index, captured.getLast());
            }
        }
        return new TableSnapshot(captured, columnCount, rowCount);
    }

    TableScan startScan(int columnCount, int rowCount, Consumer<Row> action) {
        TableScan scan = new TableScan(columnCount, action);
        long remainingLength = (long) rowCount * columnCount;
        for (int index = 0; remainingLength > 0; index++) {
            addObserver(index, scan.addPage(pages[index], (int) Math.min(remainingLength, pages[index].length)));
            remainingLength -= pages[index].length;
        }
        return scan;
    }

    private void addObserver(int index, PageObserver observer) {
        notifyObservers(index, NO_OFFSET);
        ObserverLink link = new ObserverLink(observer);
        link.next = observers[index];
        observers[index] = link;
    }
}
