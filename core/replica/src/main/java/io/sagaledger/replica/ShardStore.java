package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.machine.ArchivePolicy;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryWriter;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Refusal;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The files of one replica: history, key index and checkpoints. All methods are called on the replica's worker thread, callbacks
 * run later on that thread, and only {@link #loadCheckpoint} blocks.
 */
public interface ShardStore extends HistoryWriter {
    /** Rebuilds state from the chunks that its {@link Snapshot} wrote. */
    @FunctionalInterface
    interface Restorer<T> {
        T restore(LogPosition position, Supplier<ByteReader> chunks);

        /**
         * Frees the state that an installation replaces, because the heap may not hold both. It runs on the worker thread before
         * {@link #restore}. If the installation still fails, only another one can give the replica a state.
         */
        default void releaseState() {}
    }

    /** Restores the checkpoint at which the store was opened, or returns null if there is none. */
    <T> @Nullable T loadCheckpoint(Restorer<T> restorer);

    /** Reads the memory that {@link #mightContain} needs for {@code keyHashes}. The result has no meaning. */
    long prefetchKeys(long[] keyHashes);

    /** Returns false if no record from the key cutoff on has {@code keyHash}. Uses memory only. */
    boolean mightContain(long keyHash);

    /**
     * Sets the log time of the records that follow. Call it before each log entry. Either cutoff may move backwards, and
     * {@code Long.MIN_VALUE} means that nothing expires.
     *
     * @param keyCutoffMillis lookups of idempotency keys may ignore older records
     * @param historyCutoffMillis a file may be deleted if all its records are older
     */
    void advanceTime(long timeMillis, long keyCutoffMillis, long historyCutoffMillis);

    /** Sets the term of the records that follow. Call it before the first log entry of each term. */
    void setAppliedTerm(long term);

    /** Returns whether background writes are so far behind that the shard must admit no new work. */
    boolean isBacklogged();

    /**
     * Runs {@code task} in the background on at least the records appended so far. A task that needs the archive is interrupted by an exception and run again on another thread.
     *
     * @param participantId identifies the queue in which the task waits for the archive
     * @param onFailure runs if it meets damaged local data, or times out because local reads are stalled
     * @param onArchiveFailure runs if it cannot read the archive, or too many reads wait for that
     */
    <T> void readHistory(
            int participantId,
            Function<HistoryReader, T> task,
            Consumer<T> onResult,
            Runnable onFailure,
            Consumer<Refusal> onArchiveFailure);

    default <T> void readHistory(Function<HistoryReader, T> task, Consumer<T> onResult, Runnable onFailure) {
        readHistory(Principal.OPERATOR.participantId(), task, onResult, onFailure, _ -> onFailure.run());
    }

    void setArchivePolicy(ArchivePolicy policy);

    /** Does not block. Call it once per second. */
    ArchiveAccess getArchiveAccess();

    /** Starts the archive's background work, if any is due. The uploader in {@code epoch} passes {@code log}, which proposes an update. */
    void maintainArchive(long nowMillis, long epoch, @Nullable Consumer<ByteWriter> log);

    /** Applies a committed update of {@link #maintainArchive}. */
    void applyArchiveUpdate(ByteReader update);

    /** Makes the history so far and {@code snapshot} durable. The caller starts one checkpoint or installation at a time. */
    void writeCheckpoint(LogPosition position, Snapshot snapshot, Runnable onDurable);

    /** Exports {@code snapshot} with the history so far, which retention keeps until the export is closed. */
    void createExport(LogPosition position, Snapshot snapshot, Consumer<ShardExport> onCreated, Runnable onFailure);

    /** Returns the size of the newest history pages, which this cluster has not archived at {@code url}. */
    long countUnarchivedBytes(String url);

    /** Maps the URL of each archive that the shard has used, except {@code url}, to the end page of its history there, or to 0. */
    Map<String, Long> computeFormerEndPages(String url);

    /** Returns the size of the state in the latest checkpoint, or 0 if there is none. */
    long getCheckpointBytes();

    /** Returns whether the latest checkpoint no longer verifies, so that the replica must write another. */
    boolean isCheckpointDamaged();

    /**
     * Copies the checkpoint and missing history of {@code sourceNode}, makes them durable and restores them in the background.
     * The caller appends nothing meanwhile. Fails, leaving the store as it was, if the source stalls or its checkpoint is not
     * after {@code appliedIndex}.
     */
    <T> void installSnapshot(
            int sourceNode, long appliedIndex, Restorer<T> restorer, Consumer<T> onInstalled, Runnable onFailure);
}
