package io.sagaledger.storage;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.ArchiveAccess;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.machine.ArchivePolicy;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.storage.archive.ArchiveReads;
import io.sagaledger.storage.archive.ArchiveView;
import io.sagaledger.storage.archive.Archiver;
import io.sagaledger.storage.archive.NodeArchive;
import io.sagaledger.storage.backup.ShardExporter;
import io.sagaledger.storage.checkpoint.Checkpoint;
import io.sagaledger.storage.checkpoint.CheckpointFiles;
import io.sagaledger.storage.checkpoint.CheckpointMetadata;
import io.sagaledger.storage.history.ArchiveException;
import io.sagaledger.storage.history.DamagedPageException;
import io.sagaledger.storage.history.HistoryExpiry;
import io.sagaledger.storage.history.HistoryLog;
import io.sagaledger.storage.history.HistoryState;
import io.sagaledger.storage.history.HistoryView;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.history.SegmentFiles;
import io.sagaledger.storage.index.IndexUnavailableException;
import io.sagaledger.storage.index.IndexView;
import io.sagaledger.storage.index.KeyIndex;
import io.sagaledger.storage.index.RunFiles;
import io.sagaledger.storage.index.SummaryBudget;
import io.sagaledger.storage.snapshotcopy.HistoryRepair;
import io.sagaledger.storage.snapshotcopy.ShardPeers;
import io.sagaledger.storage.snapshotcopy.ShardSource;
import io.sagaledger.storage.snapshotcopy.SnapshotInstaller;
import io.sagaledger.storage.task.IoTask;
import io.sagaledger.storage.task.ShardContext;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Joins the history, key index and checkpoint of one replica, and orders their writes. */
final class FileShardStore implements ShardStore, Closeable {
    private static final byte[] NO_CONTENT = {};

    private final ShardContext context;
    private final StorageCounters counters;
    private final CheckpointFiles checkpoints;
    private final SegmentFiles segments;
    private final HistoryLog history;
    private final HistoryExpiry expiry;
    private final KeyIndex index;
    private final HistoryRepair repair;
    private final SnapshotInstaller installer;
    private final ShardExporter exporter;
    private final Scrubber scrubber;
    private final Archiver archiver;
    private final LocalReads localReads;
    private final ArchiveReads archiveReads;
    private long firstKeyOffset;
    private volatile long appliedTerm;

    /** Opens the files and discards everything after the checkpoint, which the replica applies again from the log. */
    FileShardStore(
            ShardContext context,
            CheckpointFiles checkpoints,
            ShardPeers peers,
            SummaryBudget summaryBudget,
            StorageCounters counters,
            NodeArchive archive,
            Supplier<int[]> members)
            throws IOException {
        this.context = context;
        this.checkpoints = checkpoints;
        this.counters = counters;
        CheckpointMetadata metadata = checkpoints.getMetadata();
        RunFiles runFiles = new RunFiles(context);
        segments = SegmentFiles.open(context.directory(), context.descriptors(), context.sizes(), metadata.history());
        Checkpoint latest = checkpoints.getLatest();
        history = new HistoryLog(
                context,
                segments,
                latest == null ? metadata.history() : latest.readCorrectedHistory(context.timeReader(), segments));
        history.advanceTime(metadata.position().timeMillis());
        repair = new HistoryRepair(
                context, history, this::getHistoryTerm, peers, counters.repairedRangeCount(), this::resumeIndexing);
        expiry = new HistoryExpiry(history, this::resumeIndexing);
        localReads = new LocalReads(context);
        archiveReads = new ArchiveReads(context, archive);
        archiver = new Archiver(
                context, archive, archiveReads, history, this::releaseArchivedPages, members, repair::reportDamage);
        index = new KeyIndex(context, runFiles, history, this::createIndexedView, summaryBudget, repair::reportDamage);
        installer = new SnapshotInstaller(context, peers, checkpoints, runFiles, archiver);
        exporter = new ShardExporter(getSource());
        scrubber = new Scrubber(getSource());
        // A discarded run must not reappear after a crash, once history has grown over its range again.
        context.directory().syncEntries();
    }

    /** Starts the repairs and merges that are due after opening. */
    void startBackgroundWork() throws IOException {
        List<Long> missingPages =
                segments.findMissingPages(checkpoints.getMetadata().history());
        context.postToWorker(() -> {
            missingPages.forEach(repair::reportDamage);
            resumeIndexing();
        });
    }

    private void resumeIndexing() {
        index.startMaintenance();
    }

    /** A restart reads the history of the keys that were in memory, so that history stays until a run has them. */
    private void releaseArchivedPages(long endPage) {
        if (index.tryPersistKeysBefore(Pages.getStartOffset(endPage))) {
            expiry.setArchivedPage(endPage);
        }
    }

    /** Uses the durable catalog, so that a restart finds every run that its checkpoint needs. */
    private HistoryView createIndexedView() {
        return archiver.createView(checkpoints.getMetadata().history().catalog(), true)
                .extendIndexedHistory(history.createView());
    }

    Archiver getArchiver() {
        return archiver;
    }

    ShardSource getSource() {
        return new ShardSource(
                context, checkpoints, segments, repair, this::getHistoryTerm, history::getWrittenEndPage);
    }

    /** Returns the term of the last entry that the history includes. Thread-safe. */
    private long getHistoryTerm() {
        return Math.max(appliedTerm, checkpoints.getMetadata().position().term());
    }

    CheckpointMetadata getCheckpointMetadata() {
        return checkpoints.getMetadata();
    }

    IndexView peekIndex() {
        return index.peekView();
    }

    /** Runs the periodic work of the store. Call it once per second, from any thread. */
    void runTimers(long nowNanos, boolean readsStalled) {
        checkpoints.expirePins(nowNanos);
        repair.retryFailedRepair();
        scrubber.queueStep();
        context.postToWorker(() -> {
            expiry.advanceSecond();
            index.advanceSecond();
            history.advanceSecond();
            archiver.advanceSecond();
            localReads.advanceSecond(readsStalled);
            archiveReads.advanceSecond();
        });
    }

    @Override
    public long appendRecord(ByteWriter record) {
        return history.appendContent(false, 0, record);
    }

    @Override
    public long appendIndexed(long keyHash, ByteWriter record) {
        long offset = history.appendContent(true, keyHash, record);
        index.addKey(keyHash, offset);
        return offset;
    }

    @Override
    public long appendRow(int rowType, long[] row, int rowWidth) {
        return history.appendRow(false, 0, rowType, row, rowWidth, NO_CONTENT, 0);
    }

    @Override
    public long appendIndexedRow(long keyHash, int rowType, long[] row, int rowWidth, byte[] content) {
        long storedHash = keyHash ^ context.keyHashPredictor().predictKeyHash(row);
        long offset = history.appendRow(true, storedHash, rowType, row, rowWidth, content, content.length);
        index.addKey(keyHash, offset);
        return offset;
    }

    @Override
    public long getNextOffset() {
        return history.getNextOffset();
    }

    @Override
    public List<HistoryRecord> findRecentRecords(long keyHash) {
        List<HistoryRecord> records = new ArrayList<>(1);
        LongArrayList offsets = index.findRecentOffsets(keyHash);
        for (int position = offsets.size() - 1; position >= 0 && offsets.get(position) >= firstKeyOffset; position--) {
            HistoryRecord record = history.findBufferedRecord(offsets.get(position));
            if (record == null) {
                break;
            }
            if (record.keyHash() == keyHash) {
                records.add(record);
            }
        }
        return records;
    }

    @Override
    public long prefetchKeys(long[] keyHashes) {
        return index.prefetchKeys(keyHashes);
    }

    @Override
    public boolean mightContain(long keyHash) {
        return index.mightContain(keyHash);
    }

    @Override
    public void advanceTime(long timeMillis, long keyCutoffMillis, long historyCutoffMillis) {
        history.advanceTime(timeMillis);
        expiry.setCutoff(historyCutoffMillis);
        archiver.setCutoffs(keyCutoffMillis, historyCutoffMillis);
        firstKeyOffset = archiver.createView(history.getCatalog(), false)
                .extendIndexedHistory(history.createLocalView())
                .findFirstOffsetAt(keyCutoffMillis);
        index.setFirstKeyOffset(firstKeyOffset);
    }

    @Override
    public void setAppliedTerm(long term) {
        appliedTerm = term;
    }

    @Override
    public boolean isBacklogged() {
        return history.isBacklogged() || index.isBacklogged();
    }

    @Override
    public <T> void readHistory(
            int participantId,
            Function<HistoryReader, T> task,
            Consumer<T> onResult,
            Runnable onFailure,
            Consumer<Refusal> onArchiveFailure) {
        ViewReader localReader = createReader(false);
        Supplier<Runnable> read = () -> {
            try {
                return runRead(task, localReader, onResult, onFailure);
            } catch (ArchiveView.BlockingRequiredException _) {
                return () -> archiveReads.submitRead(
                        participantId,
                        () -> {
                            ViewReader reader = createReader(true);
                            return () -> runRead(task, reader, onResult, onFailure);
                        },
                        onArchiveFailure);
            }
        };
        localReads.submitRead(read, onFailure);
    }

    @Override
    public void setArchivePolicy(ArchivePolicy policy) {
        archiver.setPolicy(policy);
    }

    @Override
    public ArchiveAccess getArchiveAccess() {
        return archiver.getAccess();
    }

    @Override
    public void maintainArchive(long nowMillis, long epoch, @Nullable Consumer<ByteWriter> log) {
        archiver.maintainArchive(nowMillis, epoch, log);
    }

    @Override
    public void applyArchiveUpdate(ByteReader update) {
        archiver.applyUpdate(update);
    }

    private ViewReader createReader(boolean awaitsArchive) {
        return new ViewReader(
                history.createView(),
                index.prepareView(),
                archiver.createView(history.getCatalog(), awaitsArchive),
                context.keyHashPredictor(),
                firstKeyOffset,
                Pages.getStartOffset(expiry.findFirstUnexpiredPage()));
    }

    /** Returns the callback for the worker, and leaves the exceptions of the archive to the caller. A read changes nothing, so none of its failures stops the node. */
    private <T> Runnable runRead(
            Function<HistoryReader, T> task, ViewReader reader, Consumer<T> onResult, Runnable onFailure) {
        try {
            T result = task.apply(reader);
            return () -> {
                reader.getLowestScannedOffset().ifPresent(expiry::recordScan);
                reader.getLowestScannedOffset().ifPresent(history::recordScan);
                onResult.accept(result);
            };
        } catch (ArchiveView.BlockingRequiredException | ArchiveException error) {
            throw error;
        } catch (RuntimeException error) {
            return () -> {
                handleReadError(error);
                onFailure.run();
            };
        }
    }

    private void handleReadError(RuntimeException error) {
        switch (error) {
            case DamagedPageException damage -> repair.reportDamage(damage.getPage());
            case IndexUnavailableException _ -> resumeIndexing();
            default -> context.reportWarning("a history read failed: " + error);
        }
    }

    @Override
    public <T> @Nullable T loadCheckpoint(Restorer<T> restorer) {
        Checkpoint checkpoint = checkpoints.getLatest();
        return checkpoint == null ? null : checkpoint.restoreState(restorer);
    }

    @Override
    public void writeCheckpoint(LogPosition position, Snapshot snapshot, Runnable onDurable) {
        index.persistRecentKeys();
        HistoryState state = history.captureState(expiry.beginCheckpoint(exporter.hasOpenExport()));
        IoTask writeTask = () -> {
            checkpoints.writeCheckpoint(position, state, snapshot);
            counters.checkpointCount().incrementAndGet();
            context.postToWorker(() -> {
                // A read in progress may start a scan in the expired pages, and has recorded it when it ends.
                context.readTracker().runAfterCurrentReads(() -> expiry.onCheckpointDurable(state.firstPage()));
                resumeIndexing();
                onDurable.run();
            });
        };
        history.submitCompletePages();
        context.submitTask(context.queues().history(), () -> {
            segments.syncPages();
            context.submitTask(context.queues().checkpoints(), writeTask);
        });
    }

    @Override
    public long countUnarchivedBytes(String url) {
        long firstPage = Math.max(expiry.findFirstKeptPage(), archiver.getUploadedEndPage(url));
        return (Pages.getPage(history.createLocalView().getStreamEndOffset()) - firstPage) * Pages.PAGE_BYTES;
    }

    @Override
    public Map<String, Long> computeFormerEndPages(String url) {
        return history.getCatalog().computeFormerEndPages(url);
    }

    @Override
    public long getCheckpointBytes() {
        return checkpoints.getMetadata().stateBytes();
    }

    @Override
    public boolean isCheckpointDamaged() {
        return scrubber.isCheckpointDamaged();
    }

    @Override
    public void createExport(
            LogPosition position, Snapshot snapshot, Consumer<ShardExport> onCreated, Runnable onFailure) {
        history.submitCompletePages();
        // Expired and released pages are left out, because a checkpoint in progress may be about to drop them.
        exporter.createExport(
                position, history.captureState(expiry.findFirstKeptPage()), snapshot, onCreated, onFailure);
    }

    @Override
    public <T> void installSnapshot(
            int sourceNode, long appliedIndex, Restorer<T> restorer, Consumer<T> onInstalled, Runnable onFailure) {
        Consumer<SnapshotInstaller.Result<T>> onDurable = result -> {
            adoptSnapshot(result);
            onInstalled.accept(result.state());
        };
        history.submitCompletePages();
        installer.installSnapshot(
                sourceNode,
                new SnapshotInstaller.Parameters<>(
                        appliedIndex, expiry.createCheckpointView(), restorer, onDurable, onFailure));
    }

    private void adoptSnapshot(SnapshotInstaller.Result<?> result) {
        long previousEndOffset = history.getNextOffset();
        history.adoptState(
                result.metadata().history(), result.metadata().position().timeMillis());
        // The cutoffs of the installed state are unknown until the next entry.
        advanceTime(result.metadata().position().timeMillis(), Long.MIN_VALUE, Long.MIN_VALUE);
        index.adoptRuns(previousEndOffset, result.runs());
        expiry.onCheckpointDurable(result.metadata().history().firstPage());
        counters.installedSnapshotCount().incrementAndGet();
    }

    @Override
    public void close() throws IOException {
        context.scope().stopTasks();
        index.releaseMemory();
        context.directory().close();
    }
}
