package io.sagaledger.storage.history;

/** Consecutive pages in memory. Bytes are only appended and the array is never reused, so readers need no lock. */
public record PageBuffer(long firstPage, byte[] bytes) {
    long getEndPage() {
        return firstPage + bytes.length / Pages.PAGE_BYTES;
    }

    boolean containsPage(long page) {
        return page >= firstPage && page < getEndPage();
    }

    int getPageStart(long page) {
        return (int) (page - firstPage) * Pages.PAGE_BYTES;
    }
}
