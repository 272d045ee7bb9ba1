package io.sagaledger.storage.history;

import org.jspecify.annotations.Nullable;

/** The source of the pages that a replica no longer has. */
public interface ArchivedPages {
    /** Returns the verified pages from {@code firstPage} to {@code endPage} that are in the same segment as {@code page}. Blocks. */
    PageBuffer readPages(long page, long firstPage, long endPage);

    /**
     * Returns verified pages that include {@code page} if they were read ahead, and reads further ahead, up to {@code limitPage}. Otherwise returns null. Blocks.
     *
     * @param startsScan begins to read ahead at {@code page}
     */
    @Nullable
    PageBuffer findScannedPages(long page, long limitPage, boolean startsScan);
}
