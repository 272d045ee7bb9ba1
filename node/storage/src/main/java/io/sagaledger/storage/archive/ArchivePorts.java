package io.sagaledger.storage.archive;

import io.sagaledger.archive.ObjectStore;
import io.sagaledger.replica.ArchiveAccess;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What tiered history needs from its node. An archive can block the threads of these executors indefinitely, so they run nothing else.
 *
 * @param uploadExecutor runs uploads, merges, checks and deletions; one thread
 * @param readExecutor runs the reads that need the archive
 * @param requestExecutor runs the simultaneous requests of one read, which waits for them. It may run them inline.
 * @param deletionDelayMillis how long an object outlives its expiry in the catalog
 * @param localHistoryMillis replaces the replicated period of local history, unless it is null
 */
public record ArchivePorts(
        StoreProvider stores,
        Executor uploadExecutor,
        Executor readExecutor,
        Executor requestExecutor,
        ArchiveLimits limits,
        long deletionDelayMillis,
        @Nullable Long localHistoryMillis) {
    /** Reads in progress and lagging replicas use an earlier catalog, and can search an expired segment for unexpired records. */
    public static final long DELETION_DELAY_MILLIS = 60_000;

    /** Owns the stores that it returns. Thread-safe. */
    @FunctionalInterface
    public interface StoreProvider {
        ObjectStore getStore(String url) throws IOException;

        /** Like {@link #getStore}, but failed requests do not affect {@link #getAccess}. */
        default ObjectStore getUnmonitoredStore(String url) throws IOException {
            return getStore(url);
        }

        /** Returns how well this node reaches the store that a shard's {@code members} have at {@code url}. Does not block. */
        default ArchiveAccess getAccess(String url, int[] members) {
            return ArchiveAccess.HEALTHY;
        }

        default boolean isWritable(String url) {
            return true;
        }
    }

    /** For storage that never gets an archive policy. */
    public static final ArchivePorts NONE = createInline(url -> {
        throw new IOException("this process cannot open url=" + url);
    });

    static ArchivePorts createInline(StoreProvider stores) {
        return new ArchivePorts(
                stores, Runnable::run, Runnable::run, Runnable::run, ArchiveLimits.MAX, DELETION_DELAY_MILLIS, null);
    }
}
