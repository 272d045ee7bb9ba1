package io.sagaledger.storage.history;

/** The source of the pages that a replica no longer has. */
@FunctionalInterface
public interface ArchivedPages {
    /** Returns the verified pages from {@code firstPage} to {@code endPage} that are in the same segment as {@code page}. Blocks. */
    PageBuffer readPages(long page, long firstPage, long endPage);
}
