package io.sagaledger.storage.history;

import java.util.Objects;

/**
 * Loads the pages of a view for one reader. A point read costs one read. While accesses stay close together the window
 * grows in their direction: forward for scans, backward for the entry chain of a busy account.
 */
final class PageLoader {
    /** The block of a record starts in its page or in the previous one, and usually ends within these. */
    private static final int MIN_WINDOW_PAGES = 14;

    private static final int MAX_WINDOW_PAGES = 64;

    /** Beyond this distance between accesses, copying the pages in between costs more than another system call. */
    private static final int MAX_SEQUENTIAL_GAP_PAGES = 4;

    // A request to the archive takes as long as transferring about 1 MiB.
    private static final int MAX_ARCHIVE_WINDOW_PAGES = 512;
    private static final int MAX_ARCHIVE_GAP_PAGES = 256;

    private final HistoryView view;
    private PageBuffer window = new PageBuffer(Integer.MIN_VALUE, new byte[0]);

    /** A backward walk reads each record forward, so the rest of a long record is in the window just left. */
    private PageBuffer previousWindow = window;

    private int windowPages = MIN_WINDOW_PAGES;

    PageLoader(HistoryView view) {
        this.view = view;
    }

    /** Returns a buffer in which {@code page} is valid, or throws {@link DamagedPageException}. */
    PageBuffer loadPage(long page) {
        for (PageBuffer buffer : view.buffers()) {
            if (buffer.containsPage(page)) {
                return buffer;
            }
        }
        if (!window.containsPage(page) && !previousWindow.containsPage(page)) {
            moveWindow(page);
        }
        PageBuffer buffer = window.containsPage(page) ? window : previousWindow;
        if (!isArchived(page)) {
            view.files().verifyPage(buffer, page);
        }
        return buffer;
    }

    private boolean isArchived(long page) {
        return view.archive() != null && page < view.firstLocalPage();
    }

    private void moveWindow(long page) {
        PageBuffer nearest = getGapPages(window, page) <= getGapPages(previousWindow, page) ? window : previousWindow;
        boolean backward = page < nearest.firstPage();
        long gapPages = getGapPages(nearest, page);
        boolean archived = isArchived(page);
        windowPages = gapPages <= (archived ? MAX_ARCHIVE_GAP_PAGES : MAX_SEQUENTIAL_GAP_PAGES)
                ? Math.min(2 * windowPages, archived ? MAX_ARCHIVE_WINDOW_PAGES : MAX_WINDOW_PAGES)
                : MIN_WINDOW_PAGES;
        // A backward window also includes the following pages, into which the frame may extend. No window spans two
        // files.
        long firstPage = page - 1 - (backward ? windowPages - MIN_WINDOW_PAGES : 0);
        previousWindow = window;
        if (archived) {
            // One record can continue in a second window, so only a third suggests a scan.
            window = readArchivedPages(
                    page, firstPage, page == nearest.getEndPage() && windowPages > 2 * MIN_WINDOW_PAGES);
            return;
        }
        long endPage = Math.min(firstPage + windowPages, view.files().getSegmentEnd(page));
        firstPage = Math.max(
                firstPage, Math.max(view.files().getSegmentStart(page), Math.min(page, view.firstLocalPage())));
        window = view.files().readPages(firstPage, (int) (endPage - firstPage));
    }

    private PageBuffer readArchivedPages(long page, long firstPage, boolean startsScan) {
        ArchivedPages archive = Objects.requireNonNull(view.archive());
        PageBuffer scanned = archive.findScannedPages(page, view.firstLocalPage(), startsScan);
        return scanned != null
                ? scanned
                : archive.readPages(page, firstPage, Math.min(firstPage + windowPages, view.firstLocalPage()));
    }

    private static long getGapPages(PageBuffer buffer, long page) {
        return Math.max(buffer.firstPage() - page, page - buffer.getEndPage());
    }
}
