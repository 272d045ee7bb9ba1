package io.sagaledger.ledger.table;

/** A snapshot's or a scan's claim on the content that a page had when it began. */
interface PageObserver {
    /** Runs on the table's thread before it may modify the row at {@code offset}. Returns false if it needs no further call. */
    boolean onRowAccess(int offset);
}
