package io.sagaledger.ledger.table;

import java.util.ArrayDeque;
import java.util.Arrays;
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
            }
        }
        return new TableSnapshot(captured, columnCount, rowCount);
    }

    private PageVersion capturePage(int index) {
        PageVersion version = versions[index];
        if (version == null) {
            version = new PageVersion(pages[index]);
            versions[index] = version;
        }
        version.addReader();
        return version;
    }
}
