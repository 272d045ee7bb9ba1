package io.sagaledger.ledger.table;

import io.sagaledger.codec.Row;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The copy-on-write pages of one table. */
final class PageDirectory {

    private long[][] pages = new long[1][];
    /** Non-null for a page that has not been accessed since the last snapshot. */
    private @Nullable PageVersion[] versions = new PageVersion[1];

    /** Returns a page that the caller may modify. */
    long[] getPage(int index) {
        PageVersion version = versions[index];
        if (version != null) {
            version.detachFromLivePage();
            versions[index] = null;
        }
        return pages[index];
    }

    /** Returns a page only for reading, which needs no copy of it. */
    long[] peekPage(int index) {
        return pages[index];
    }

    /** Replaces a page, or appends one after the last. */
    void setPage(int index, long[] page) {
        if (index == pages.length) {
            pages = Arrays.copyOf(pages, 2 * index);
            versions = Arrays.copyOf(versions, 2 * index);
        }
        pages[index] = page;
        versions[index] = null;
    }

    void removePagesFrom(int firstIndex) {
        Arrays.fill(pages, firstIndex, pages.length, null);
        Arrays.fill(versions, firstIndex, versions.length, null);
    }

    TableSnapshot takeSnapshot(int columnCount, int rowCount) {
        ArrayDeque<PageVersion> captured = new ArrayDeque<>();
        for (int index = 0; index < pages.length; index++) {
            if (pages[index] != null) {
                captured.add(capturePage(index));
                captured.getLast().addReader();
            }
        }
        return new TableSnapshot(captured, columnCount, rowCount);
    }

    TableScan startScan(int columnCount, int rowCount, Consumer<Row> action) {
        TableScan scan = new TableScan(columnCount, action);
        long remainingLength = (long) rowCount * columnCount;
        for (int index = 0; remainingLength > 0; index++) {
            capturePage(index).addVisit(scan.addPage(pages[index], (int)
                    Math.min(remainingLength, pages[index].length)));
            remainingLength -= pages[index].length;
        }
        return scan;
    }

    private PageVersion capturePage(int index) {
        PageVersion version = versions[index];
        if (version == null) {
            version = new PageVersion(pages[index]);
            versions[index] = version;
        }
        return version;
    }
}
