package io.sagaledger.storage.archive;

import io.sagaledger.replica.ArchiveAccess;
import io.sagaledger.storage.history.HistoryLog;
import io.sagaledger.storage.task.ShardContext;
import java.util.function.Supplier;

/**
 * Keeps a replica that lacks unreleased and unexpired pages from being the uploader, whose next catalog would delete them at every site.
 * All replicas lack such pages after the retention was lengthened, so the owner proceeds if no follower offers to upload. Belongs to the worker thread.
 */
final class MissingPageGuard {
    /** A serving follower that reaches the archive offers once per second. */
    private static final int OFFER_TIMEOUT_SECONDS = 60;

    private final ShardContext context;
    private final HistoryLog history;

    /** For how long this replica has been the uploader with missing pages. It omits the seconds in which an outage can have prevented offers. */
    private int waitSeconds;

    MissingPageGuard(ShardContext context, HistoryLog history) {
        this.context = context;
        this.history = history;
    }

    /** Returns the access to report. With {@code UNREACHABLE}, a follower makes no offer and the owner accepts any. */
    ArchiveAccess limitAccess(ArchiveAccess access, long historyCutoffMillis) {
        return access.isBetterThan(ArchiveAccess.UNREACHABLE) && lacksPages(historyCutoffMillis)
                ? ArchiveAccess.UNREACHABLE
                : access;
    }

    void advanceSecond(boolean isUploader, Supplier<ArchiveAccess> storeAccess, long historyCutoffMillis) {
        if (!isUploader || !lacksPages(historyCutoffMillis)) {
            waitSeconds = 0;
        } else if (storeAccess.get() == ArchiveAccess.HEALTHY && ++waitSeconds == OFFER_TIMEOUT_SECONDS) {
            context.reportWarning(
                    "the archive omits the history before page=%d, which this replica has deleted and no other has offered to upload"
                            .formatted(history.getFirstPage()));
        }
    }

    boolean delaysUpdate(long historyCutoffMillis) {
        return waitSeconds < OFFER_TIMEOUT_SECONDS && lacksPages(historyCutoffMillis);
    }

    private boolean lacksPages(long historyCutoffMillis) {
        return history.getFirstPage() > history.getCatalog().bounds().releasedPage()
                && history.getFirstPage() > history.createLocalView().findMinPage(historyCutoffMillis);
    }
}
