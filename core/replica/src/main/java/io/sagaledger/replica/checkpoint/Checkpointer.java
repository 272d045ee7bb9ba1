package io.sagaledger.replica.checkpoint;

import io.sagaledger.codec.Snapshot;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides when a replica writes a checkpoint, and keeps that from overlapping a snapshot installation. */
public final class Checkpointer {
    /** A nearly idle shard also checkpoints, because its entries keep the node's shared WAL segments. */
    private static final long MIN_IDLE_INTERVAL_NANOS = 15_000_000_000L;

    /** At 60,000 transfers/s, twice this interval left 15 s of replay after a power loss (journal/long-cycles.md). */
    private static final long IDLE_INTERVAL_NANOS_PER_BYTE = 6_000;

    /** Bounds the share of checkpoints in the bytes written. A higher ratio lengthens the replay at a restart (journal/columnar-history.md). */
    private static final int LOG_BYTES_PER_CHECKPOINT_BYTE = 6;
    /** Bounds that replay for a large shard, whose checkpoints then take a greater share (journal/restart-time.md). */
    private static final long MAX_PROPORTIONAL_LOG_BYTES = 64 << 20;
    /** Approximates what an entry costs in memory and in the WAL beyond its payload. */
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    private final HostContext context;
    private final ReplicaView replica;
    private final Supplier<ShardState> state;
    private final ShardStore store;
    /** From 1 to 1.5, different for each replica, so that their checkpoints do not coincide. */
    private final double staggerFactor;

    private long logBytes;
    private long firstEntryNanos;
    private long firstEntryWalOffset;
    private boolean writing;
    private boolean closed;
    private @Nullable Runnable deferredAction;

    public Checkpointer(HostContext context, ReplicaView replica, Supplier<ShardState> state, ShardStore store) {
        this.context = context;
        this.replica = replica;
        this.state = state;
        this.store = store;
        staggerFactor = 1 + (context.createIdOrigin() & 0xFF) / 512.0;
    }

    public void onEntryApplied(LogEntry entry) {
        int entryBytes = entry.payload().length + ENTRY_OVERHEAD_BYTES;
        long walOffset = context.getEnvironment().getCapacity().addAppliedLogBytes(entryBytes);
        if (logBytes == 0) {
            firstEntryNanos = context.getNowNanos();
            firstEntryWalOffset = walOffset;
        }
        logBytes += entryBytes;
    }

    /**
     * Starts the due checkpoint with the oldest log entry, and returns its checkpointer, if any. A worker writes one at a time: a snapshot that
     * waits for the disk soon holds a copy of every page of its shard, so simultaneous ones would double the worker's memory.
     */
    public static @Nullable Checkpointer writeNextCheckpoint(List<Checkpointer> checkpointers) {
        Checkpointer next = null;
        for (Checkpointer candidate : checkpointers) {
            if (candidate.writing) {
                return candidate;
            }
            if (candidate.isDue() && (next == null || candidate.firstEntryNanos < next.firstEntryNanos)) {
                next = candidate;
            }
        }
        if (next != null) {
            next.writeCheckpoint();
        }
        return next;
    }

    /** Returns whether a checkpoint is being written for a replica that is still hosted. */
    public boolean isWriting() {
        return writing && !closed;
    }

    public boolean isPending() {
        return writing || isDue();
    }

    private boolean isDue() {
        long checkpointBytes = store.getCheckpointBytes();
        long preferredLogBytes = Math.max(
                context.getConfig().checkpointLogBytes(),
                Math.min(LOG_BYTES_PER_CHECKPOINT_BYTE * checkpointBytes, MAX_PROPORTIONAL_LOG_BYTES));
        boolean logFull = logBytes
                >= staggerFactor
                        * Math.min(
                                preferredLogBytes,
                                context.getEnvironment().getCapacity().getMaxLogBytes());
        long intervalNanos = MIN_IDLE_INTERVAL_NANOS + checkpointBytes * IDLE_INTERVAL_NANOS_PER_BYTE;
        boolean logOld = logBytes > 0
                && (context.getNowNanos() - firstEntryNanos >= staggerFactor * intervalNanos
                        || context.getEnvironment().getCapacity().exceedsWalLimit(firstEntryWalOffset));
        return !replica.isInstallingSnapshot() && (logFull || logOld || store.isCheckpointDamaged());
    }

    /** Runs {@code action} as soon as no checkpoint is being written. */
    public void runWhenIdle(Runnable action) {
        if (writing) {
            deferredAction = action;
        } else {
            action.run();
        }
    }

    /** Ignores the completion of a checkpoint that is being written. */
    public void close() {
        closed = true;
    }

    private void writeCheckpoint() {
        LogPosition position = state.get().getPosition();
        Snapshot snapshot = state.get().takeSnapshot();
        writing = true;
        logBytes = 0;
        store.writeCheckpoint(position, snapshot, () -> onDurable(position));
    }

    private void onDurable(LogPosition position) {
        writing = false;
        if (closed) {
            return;
        }
        context.getConsensus().compactLog(replica.getShard(), position.index());
        Runnable action = deferredAction;
        deferredAction = null;
        if (action != null) {
            action.run();
        }
    }
}
