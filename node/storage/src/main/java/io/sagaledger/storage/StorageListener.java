package io.sagaledger.storage;

/** Calls from storage to the node. They arrive on any thread and must not block. */
public interface StorageListener {
    /** Reports, in increasing order, that the WAL is synced and witnessed up to and including {@code position}. */
    void onWalSynced(long position);

    /** Reports, once, a failed write or sync. Storage acknowledges nothing afterwards, and the node must stop. */
    void onFatalError(Throwable error);

    /** Reports damage that was found or repaired, for the operator's log. */
    void onWarning(String message);
}
