package io.sagaledger.storage.index;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.storage.history.ArchiveException;
import io.sagaledger.storage.history.DamagedPageException;
import io.sagaledger.storage.history.HistoryLog;
import io.sagaledger.storage.history.HistoryView;
import io.sagaledger.storage.task.ShardContext;
import io.sagaledger.storage.task.TaskQueues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Maps key hashes to history offsets, and schedules the writes, merges and rebuilds of runs. Every retained offset belongs to
 * exactly one table, run or unindexed range. Belongs to the worker thread.
 */
public final class KeyIndex {
    private static final int MAX_TABLES_BEING_WRITTEN = 16;
    /** Fewer keys are quick to index again, and would give a nearly idle shard a run per checkpoint. */
    private static final int TABLE_TO_PERSISTED_RUN_RATIO = 8;

    /** Only a shard's owner probes, so the summaries of the other replicas leave the cache after this long. */
    private static final int SUMMARY_CACHE_SECONDS = 60;

    /** Background work that produces runs. */
    @FunctionalInterface
    private interface RunTask {
        List<Run> writeRuns() throws IOException;
    }

    private final ShardContext context;
    private final RunFiles files;
    private final HistoryLog history;
    private final Supplier<HistoryView> indexedHistory;
    private final LongConsumer onDamagedPage;
    private final SummaryCache summaries;

    /** The tables that are being written, followed by {@code fullTables} and {@code activeTable}. */
    private final List<RecentKeys> tables = new ArrayList<>();

    private final List<Run> runs = new ArrayList<>();
    private final List<OffsetRange> unindexedRanges = new ArrayList<>();
    private RecentKeys activeTable;

    private final LongArrayList recentOffsets = new LongArrayList();
    private final LongConsumer recentOffsetCollector = recentOffsets::add;

    /** The tables that wait to be written together. Fewer and larger runs need fewer merges. */
    private final List<RecentKeys> fullTables = new ArrayList<>();

    private volatile IndexView view = new IndexView(List.of(), List.of(), 0, 0);

    /** The offset below which all keys have expired. */
    private long firstKeyOffset;

    /** The end of the history of the last installed snapshot, whose runs can have newer records than the tables before it. */
    private long installedEndOffset;

    /** For how much longer summaries are cached if no probe arrives. */
    private int remainingCacheSeconds;

    /** Whether a merge or rebuild is in progress. Only one may be, because it replaces its input runs. */
    private boolean replacingRuns;

    /** Whether a rebuild failed to read the archive. */
    private boolean retryDue;

    /** Opens the runs and indexes what they do not cover of {@code indexedHistory}, which can start in the archive. Blocks. */
    public KeyIndex(
            ShardContext context,
            RunFiles files,
            HistoryLog history,
            Supplier<HistoryView> indexedHistory,
            SummaryBudget budget,
            LongConsumer onDamagedPage)
            throws IOException {
        this.context = context;
        this.files = files;
        this.history = history;
        this.indexedHistory = indexedHistory;
        this.onDamagedPage = onDamagedPage;
        summaries = new SummaryCache(context, budget, () -> {
            publishView();
            startMaintenance();
        });
        startTable();
        HistoryView historyView = indexedHistory.get();
        long gapStart = historyView.getFirstOffset();
        for (Run run : files.openRuns(new OffsetRange(gapStart, historyView.endOffset()))) {
            long gapEnd = run.getRange().start();
            indexRange(historyView, new OffsetRange(gapStart, gapEnd));
            runs.add(run);
            gapStart = run.getRange().end();
        }
        indexRange(historyView, new OffsetRange(gapStart, historyView.endOffset()));
        publishView();
    }

    private void indexRange(HistoryView historyView, OffsetRange range) throws IOException {
        try {
            runs.addAll(files.buildRuns(historyView, range));
        } catch (DamagedPageException | ArchiveException _) {
            unindexedRanges.add(range);
        }
    }

    /** Adds the key of the record that was appended last. */
    public void addKey(long keyHash, long offset) {
        activeTable.addEntry(Fingerprints.computeFingerprint(keyHash), offset);
        if (activeTable.isFull()) {
            boolean waits = fullTables.size() + 1 < context.sizes().tablesPerRun()
                    && summaries.tryReserveTable(activeTable.getHeapBytes());
            fullTables.add(activeTable);
            if (!waits) {
                writeFullTables(history.getNextOffset());
            }
            startTable();
            publishView();
        }
    }

    /** Lets {@link #mightContain} ignore the keys below {@code offset}, which may also decrease. */
    public void setFirstKeyOffset(long offset) {
        if (offset != firstKeyOffset) {
            firstKeyOffset = offset;
            publishView();
        }
    }

    /** Reads the memory that {@link #mightContain} needs for {@code keyHashes}. The result has no meaning. */
    public long prefetchKeys(long[] keyHashes) {
        return view.prefetchKeys(keyHashes);
    }

    /** Returns false if no unexpired key has {@code keyHash}. Never waits for a file: it returns true while a filter is not cached. */
    public boolean mightContain(long keyHash) {
        boolean wasCaching = remainingCacheSeconds > 0;
        remainingCacheSeconds = SUMMARY_CACHE_SECONDS;
        if (!wasCaching) {
            publishView();
        }
        return prepareView().mightContain(keyHash);
    }

    /** Releases unused summaries, and loads those for which the budget had no room. Call it once per second. */
    public void advanceSecond() {
        if (retryDue) {
            retryDue = false;
            startMaintenance();
        }
        if (summaries.isScarce()) {
            writeFullTables(activeTable.getStartOffset());
        }
        if (remainingCacheSeconds > 0) {
            remainingCacheSeconds--;
            publishView();
        }
    }

    /** Returns the cached summaries to the node's budget. Thread-safe. */
    public void releaseMemory() {
        summaries.close();
    }

    /** Returns a view with every key added so far, which may be handed to another thread. */
    public IndexView prepareView() {
        for (int index = 0; index < tables.size(); index++) {
            tables.get(index).linkEntries();
        }
        return view;
    }

    /**
     * Returns, in ascending order, the candidate offsets of {@code keyHash} in the newest table, or else in the one before it, because the
     * newest may have just started. The result is valid until the next call.
     */
    public LongArrayList findRecentOffsets(long keyHash) {
        long fingerprint = Fingerprints.computeFingerprint(keyHash);
        recentOffsets.elementsCount = 0;
        collectOffsets(activeTable, fingerprint);
        if (recentOffsets.isEmpty()
                && tables.size() > 1
                && tables.get(tables.size() - 2).getStartOffset() >= installedEndOffset) {
            collectOffsets(tables.get(tables.size() - 2), fingerprint);
        }
        Arrays.sort(recentOffsets.buffer, 0, recentOffsets.size());
        return recentOffsets;
    }

    private void collectOffsets(RecentKeys table, long fingerprint) {
        table.linkEntries();
        table.findOffsets(fingerprint, recentOffsetCollector);
    }

    /** Returns a view for statistics only. Thread-safe. */
    public IndexView peekView() {
        return view;
    }

    public boolean isBacklogged() {
        return tables.size() - fullTables.size() > MAX_TABLES_BEING_WRITTEN;
    }

    /** Adds the runs of an installed snapshot, which has extended the history from {@code previousEndOffset}. */
    public void adoptRuns(long previousEndOffset, List<Run> installedRuns) {
        installedEndOffset = history.getNextOffset();
        writeAllTables(previousEndOffset);
        replaceRuns(List.of(), installedRuns);
        startMaintenance();
    }

    /** Returns whether no table has keys before {@code offset}. Otherwise it starts to write the tables as a run. */
    public boolean tryPersistKeysBefore(long offset) {
        RecentKeys oldestWaitingTable = fullTables.isEmpty() ? activeTable : fullTables.getFirst();
        if (oldestWaitingTable.getStartOffset() < offset) {
            writeAllTables(history.getNextOffset());
            publishView();
        }
        return tables.getFirst().getStartOffset() >= offset;
    }

    /** Starts to write the tables as a run, so that a restart from a checkpoint of this instant need not read their history. */
    public void persistRecentKeys() {
        if (!fullTables.isEmpty()
                || activeTable.getCount() > context.sizes().recentKeyCount() / TABLE_TO_PERSISTED_RUN_RATIO) {
            writeAllTables(history.getNextOffset());
            publishView();
        }
    }

    private void writeAllTables(long endOffset) {
        if (endOffset > activeTable.getStartOffset()) {
            fullTables.add(activeTable);
        } else {
            tables.remove(activeTable);
        }
        writeFullTables(endOffset);
        startTable();
    }

    private void writeFullTables(long endOffset) {
        if (fullTables.isEmpty()) {
            return;
        }
        List<RecentKeys> written = List.copyOf(fullTables);
        fullTables.clear();
        summaries.releaseTables();
        context.submitTask(context.queues().index(), () -> {
            Run run = files.writeTables(written, endOffset);
            context.postToWorker(() -> {
                tables.removeAll(written);
                replaceRuns(List.of(), List.of(run));
                startMaintenance();
            });
        });
    }

    private void startTable() {
        // Shards fill at the same rate, so equal capacities would make every replica write its table at the same
        // instant.
        int maxCount = context.sizes().recentKeyCount();
        int capacity = maxCount - Math.floorMod(context.directory().getSalt(), maxCount / 2 + 1);
        activeTable = new RecentKeys(capacity, history.getNextOffset());
        tables.add(activeTable);
    }

    /** Deletes the runs of dropped history and starts a rebuild or merge if one is due. Call it after retention, repairs and failed lookups. */
    public void startMaintenance() {
        if (replacingRuns || retryDue) {
            return;
        }
        HistoryView historyView = indexedHistory.get();
        dropExpiredRuns(historyView.getFirstOffset());
        Optional<Run> damagedRun = runs.stream().filter(Run::isDamaged).findFirst();
        if (!unindexedRanges.isEmpty()) {
            rebuildRange(historyView, unindexedRanges.getFirst(), List.of());
        } else if (damagedRun.isPresent()) {
            rebuildRange(historyView, damagedRun.get().getRange(), List.of(damagedRun.get()));
        } else {
            startMerge(historyView.getFirstOffset());
        }
    }

    private void dropExpiredRuns(long firstOffset) {
        List<Run> expiredRuns =
                runs.stream().filter(run -> run.getRange().end() <= firstOffset).toList();
        if (!expiredRuns.isEmpty()) {
            replaceRuns(expiredRuns, List.of());
        }
    }

    private void rebuildRange(HistoryView historyView, OffsetRange range, List<Run> damagedRuns) {
        startReplacement(
                files.selectBuildQueue(historyView, range), () -> files.buildRuns(historyView, range), rebuiltRuns -> {
                    context.reportWarning(
                            "rebuilt the key index from offset=%d to offset=%d".formatted(range.start(), range.end()));
                    unindexedRanges.remove(range);
                    replaceRuns(damagedRuns, rebuiltRuns);
                });
    }

    private void startMerge(long firstOffset) {
        int largeRunKeyCount = context.sizes().largeRunKeyCount();
        List<Run> inputs = MergePolicy.selectRuns(runs, context.sizes().sealedRunKeyCount());
        if (!inputs.isEmpty()) {
            TaskQueues queues = context.queues();
            Executor queue = MergePolicy.countKeys(inputs) < largeRunKeyCount ? queues.index() : queues.bulk();
            startReplacement(
                    queue, () -> List.of(files.mergeRuns(inputs, firstOffset)), merged -> replaceRuns(inputs, merged));
        }
    }

    private void startReplacement(Executor queue, RunTask task, Consumer<List<Run>> onWritten) {
        replacingRuns = true;
        context.submitTask(queue, () -> {
            try {
                List<Run> writtenRuns = task.writeRuns();
                finishReplacement(() -> {
                    onWritten.accept(writtenRuns);
                    startMaintenance();
                });
            } catch (IndexUnavailableException _) {
                // An input is now marked as damaged, and is rebuilt before the merge is tried again.
                finishReplacement(this::startMaintenance);
            } catch (DamagedPageException damage) {
                // Maintenance resumes when the page is repaired.
                finishReplacement(() -> onDamagedPage.accept(damage.getPage()));
            } catch (ArchiveException error) {
                context.reportWarning("cannot rebuild the key index: " + error.getMessage());
                finishReplacement(() -> retryDue = true);
            }
        });
    }

    private void finishReplacement(Runnable nextStep) {
        context.postToWorker(() -> {
            replacingRuns = false;
            nextStep.run();
        });
    }

    private void replaceRuns(List<Run> removedRuns, List<Run> addedRuns) {
        runs.removeAll(removedRuns);
        runs.addAll(addedRuns);
        runs.sort(Comparator.comparingLong(run -> run.getRange().start()));
        publishView();
        if (!removedRuns.isEmpty()) {
            context.submitAfterReads(context.queues().index(), () -> files.deleteRuns(removedRuns));
        }
    }

    private void publishView() {
        summaries.selectRuns(
                runs, remainingCacheSeconds > 0 ? IndexView.selectRunsAfter(runs, firstKeyOffset) : List.of());
        long unindexedEndOffset =
                unindexedRanges.isEmpty() ? 0 : unindexedRanges.getLast().end();
        view = new IndexView(tables, runs, unindexedEndOffset, firstKeyOffset);
    }
}
