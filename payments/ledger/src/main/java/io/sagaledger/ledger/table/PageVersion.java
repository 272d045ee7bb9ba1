package io.sagaledger.ledger.table;

import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of a page at the time of one or more snapshots.
 *
 * <p>It shares the live array until the table is about to modify it. Then the version takes the copy, so the live page
 * stays in the old generation and the copy dies young. A page that every snapshot has already read is not copied.
 */
final class PageVersion {
    private final PageCopier copier = PageCopier.getCurrent();
    private final long[] livePage;
    private PageCopier.@Nullable Copy copy;
    private int readerCount;

    /** Used only by the table's thread. Weak, because a page that never changes would keep every scan. */
    private final List<WeakReference<TableScan.PageVisit>> visits = new ArrayList<>();

    PageVersion(long[] livePage) {
        this.livePage = livePage;
    }

    synchronized void addReader() {
        readerCount++;
    }

    void addVisit(TableScan.PageVisit visit) {
        visits.removeIf(reference -> reference.refersTo(null));
        visits.add(new WeakReference<>(visit));
    }

    synchronized void detachFromLivePage() {
        for (WeakReference<TableScan.PageVisit> reference : visits) {
            TableScan.PageVisit visit = reference.get();
            if (visit != null) {
                visit.visitRows();
            }
        }
        if (readerCount > 0) {
            copy = copier.copyPage(livePage, this);
        }
    }

    /** Returns a private copy of the content, in {@code buffer} if that has the same length, and removes one reader. */
    synchronized long[] readOnce(long[] buffer) {
        long[] target = buffer.length == livePage.length ? buffer : new long[livePage.length];
        MemorySegment.ofArray(target).copyFrom(copy == null ? MemorySegment.ofArray(livePage) : copy.content());
        if (--readerCount == 0 && copy != null) {
            copy.cleanable().clean();
        }
        return target;
    }
}
