package io.sagaledger.storage.history;

/**
 * Deletes the local segments that are before the history cutoff or released to the archive: a checkpoint omits them, and their files go once it is durable and no scan
 * needs them. Belongs to the worker thread.
 */
public final class HistoryExpiry {
    private final HistoryLog history;
    private final ScanLeases leases;
    private final Runnable onDropped;
    private long cutoffMillis = Long.MIN_VALUE;

    /** The first page of the latest checkpoint that was begun. Earlier pages stay expired if the cutoff moves backwards. */
    private long checkpointFirstPage;

    /** The first page of the latest durable checkpoint. */
    private long durableFirstPage;

    /** The page before which this replica may rely on the archive. */
    private long archivedPage;

    public HistoryExpiry(HistoryLog history, Runnable onDropped) {
        this.history = history;
        this.leases = new ScanLeases(history.getFiles());
        this.onDropped = onDropped;
    }

    public void setCutoff(long historyCutoffMillis) {
        cutoffMillis = historyCutoffMillis;
    }

    public void setArchivedPage(long page) {
        archivedPage = page;
    }

    /** Returns the first page, local or archived, that is not waiting for its deletion. */
    public long findFirstUnexpiredPage() {
        ArchiveBounds bounds = history.getCatalog().bounds();
        long firstKeptPage = findFirstKeptPage();
        return firstKeptPage <= bounds.releasedPage() ? bounds.firstPage() : firstKeptPage;
    }

    /** Returns the first page that a new checkpoint includes. */
    public long findFirstKeptPage() {
        return Math.max(
                Math.max(checkpointFirstPage, archivedPage),
                history.createLocalView().findFirstPageAt(cutoffMillis));
    }

    /** Returns the first page that the checkpoint includes. With {@code keepsExpired} it omits no further pages. */
    public long beginCheckpoint(boolean keepsExpired) {
        if (!keepsExpired) {
            checkpointFirstPage = findFirstKeptPage();
        }
        return checkpointFirstPage;
    }

    /** Returns the history that a checkpoint may still include, without the pages that only scans keep. */
    public HistoryView createCheckpointView() {
        return history.createView().dropPagesBefore(checkpointFirstPage);
    }

    /** Reports a written or installed checkpoint. */
    public void onCheckpointDurable(long firstPage) {
        checkpointFirstPage = Math.max(checkpointFirstPage, firstPage);
        durableFirstPage = Math.max(durableFirstPage, firstPage);
        dropExpiredPages();
    }

    public void recordScan(long offset) {
        leases.renewLease(offset);
    }

    /** Call it once per second. */
    public void advanceSecond() {
        leases.advanceSecond();
        dropExpiredPages();
    }

    private void dropExpiredPages() {
        ArchiveBounds bounds = history.getCatalog().bounds();
        // A scan continues in the archive if that has all the pages.
        boolean archived = bounds.firstPage() <= history.getFirstPage() && durableFirstPage <= bounds.releasedPage();
        long firstKeptPage =
                archived ? durableFirstPage : leases.findFirstKeptPage(history.createLocalView(), durableFirstPage);
        if (firstKeptPage > history.getFirstPage()) {
            history.dropPagesBefore(firstKeptPage);
            onDropped.run();
        }
    }
}
