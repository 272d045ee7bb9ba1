package io.sagaledger.ledger.table;

/**
 * The content of a page at the time of one or more snapshots.
 *
 * <p>It shares the live array until the table is about to modify it. Then the version takes the copy, so the live page
 * stays in the old generation and the copy dies young. A page that every snapshot has already read is not copied.
 */
final class PageVersion {
    private long[] content;
    private int readerCount;

    PageVersion(long[] livePage) {
        content = livePage;
    }

    synchronized void addReader() {
        readerCount++;
    }

    synchronized void detachFromLivePage() {
        if (readerCount > 0) {
            content = content.clone();
        }
    }

    /** Returns a private copy of the content, in {@code buffer} if that has the same length, and removes one reader. */
    synchronized long[] readOnce(long[] buffer) {
        readerCount--;
        if (buffer.length != content.length) {
            return content.clone();
        }
        System.arraycopy(content, 0, buffer, 0, content.length);
        return buffer;
    }
}
