package io.sagaledger.storage.index;

import io.sagaledger.storage.task.ShardContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the summaries of selected runs of one shard in memory, as far as the node's budget allows. A run without a cached summary
 * answers lookups from its file. Belongs to the worker thread, except for {@link #close}.
 */
final class SummaryCache {
    private final ShardContext context;
    private final SummaryBudget budget;
    private final Runnable onLoadFinished;

    /** The runs whose summaries are cached or being loaded. */
    private final List<Run> reservedRuns = new ArrayList<>();

    private long tableBytes;
    private boolean closed;

    /** {@code onLoadFinished} runs after a background load, which may have marked its run as damaged. */
    SummaryCache(ShardContext context, SummaryBudget budget, Runnable onLoadFinished) {
        this.context = context;
        this.budget = budget;
        this.onLoadFinished = onLoadFinished;
    }

    /** Caches the summaries of {@code selectedRuns}, the earlier ones first, and releases those of the other {@code runs}. */
    synchronized void selectRuns(List<Run> runs, List<Run> selectedRuns) {
        if (closed) {
            return;
        }
        releaseRunsExcept(selectedRuns);
        for (Run run : selectedRuns) {
            if (!reservedRuns.contains(run) && !run.isDamaged() && budget.tryReserve(run.getSummaryBytes())) {
                reservedRuns.add(run);
                if (run.getCachedSummary() == null) {
                    loadSummary(run);
                }
            }
        }
        // A run that was just written still has the summary of its writer.
        runs.stream().filter(run -> !reservedRuns.contains(run)).forEach(run -> run.setCachedSummary(null));
    }

    /** Returns whether a full table of {@code byteCount} bytes may wait for further ones. */
    synchronized boolean tryReserveTable(long byteCount) {
        boolean reserved = !closed && budget.tryReserveTable(byteCount);
        tableBytes += reserved ? byteCount : 0;
        return reserved;
    }

    synchronized void releaseTables() {
        budget.releaseTables(tableBytes);
        tableBytes = 0;
    }

    boolean isScarce() {
        return budget.isScarce();
    }

    /** Returns all reserved bytes to the budget. */
    synchronized void close() {
        closed = true;
        releaseTables();
        releaseRunsExcept(List.of());
    }

    private void releaseRunsExcept(List<Run> keptRuns) {
        for (Run run : List.copyOf(reservedRuns)) {
            if (!keptRuns.contains(run)) {
                reservedRuns.remove(run);
                budget.releaseBytes(run.getSummaryBytes());
            }
        }
    }

    private void loadSummary(Run run) {
        context.submitRead(() -> {
            try {
                RunSummary summary = run.readSummary();
                return () -> finishLoad(run, summary);
            } catch (IndexUnavailableException _) {
                return onLoadFinished;
            }
        });
    }

    private synchronized void finishLoad(Run run, RunSummary summary) {
        if (reservedRuns.contains(run)) {
            run.setCachedSummary(summary);
            onLoadFinished.run();
        }
    }
}
