package io.sagaledger.ledger.table;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The copy-on-write pages of one table. */
final class PageDirectory {
    private static final int LONGS_PER_CACHE_LINE = 8;

    private long[][] pages;
    /** Non-null for a page that has not been accessed since the last snapshot. */
    private @Nullable PageVersion[] versions;

    PageDirectory(int initialLength) {
        pages = new long[initialLength][];
        versions = new PageVersion[initialLength];
    }

    /** Returns a page that the caller may modify. */
    long[] getPage(int index) {
        PageVersion version = versions[index];
        if (version != null) {
            version.detachFromLivePage();
            versions[index] = null;
        }
        return pages[index];
    }

    /** Reads what {@link #getPage} needs to find a page. */
    long prefetchEntry(int index) {
        return (versions[index] == null ? 0L : 1L) + (pages[index] == null ? 0 : 1);
    }

    /** Reads every cache line that accessing the elements {@code first} to {@code last} needs, five at most. */
    long prefetchRange(int index, int first, int last) {
        long[] page = pages[index];
        // Unrolled, because a loop with a variable trip count ends in a mispredicted branch.
        return page[first]
                + page[Math.min(last, first + LONGS_PER_CACHE_LINE)]
                + page[Math.min(last, first + 2 * LONGS_PER_CACHE_LINE)]
                + page[Math.min(last, first + 3 * LONGS_PER_CACHE_LINE)]
                + page[last];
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

    TableSnapshot takeSnapshot(int columnCount, int rowCount, boolean sparse) {
        ArrayDeque<PageVersion> captured = new ArrayDeque<>();
        for (int index = 0; index < pages.length; index++) {
            if (pages[index] != null) {
                captured.add(capturePage(index));
            }
        }
        return new TableSnapshot(captured, columnCount, rowCount, sparse);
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
