package io.sagaledger.storage.checkpoint;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.storage.file.ChunkWriter;
import io.sagaledger.storage.file.Directory;
import io.sagaledger.storage.file.StorageFile;
import io.sagaledger.storage.history.HistoryState;
import io.sagaledger.storage.task.ShardContext;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint of a shard. One rename replaces the state, its log position and the extent of history together. A replaced
 * file stays open while a peer is copying it. Thread-safe, with one replacement in progress at a time.
 */
public final class CheckpointFiles {
    public static final String FILE_NAME = "checkpoint";

    private static final String TEMPORARY_NAME = "checkpoint.tmp";
    private static final long PIN_DURATION_NANOS = Duration.ofSeconds(15).toNanos();

    private record Pin(Checkpoint checkpoint, long lastUseNanos) {}

    private final ShardContext context;
    private final Directory directory;
    private final LongSupplier idGenerator;
    private final Map<Long, Pin> pinsById = new LinkedHashMap<>();
    private volatile @Nullable Checkpoint latest;

    /** Opens and verifies the checkpoint. A damaged one is deleted, which returns the shard to its initial state. */
    public CheckpointFiles(ShardContext context, LongSupplier idGenerator) throws IOException {
        this.context = context;
        this.directory = context.directory();
        this.idGenerator = idGenerator;
        directory.deleteFile(TEMPORARY_NAME);
        if (directory.listFiles().contains(FILE_NAME)) {
            latest = openVerified();
        }
        // The previous run may have ended between a rename and its sync. History is trimmed only to a durable
        // checkpoint.
        directory.syncEntries();
    }

    private @Nullable Checkpoint openVerified() throws IOException {
        StorageFile file = directory.openFile(FILE_NAME);
        try {
            Checkpoint checkpoint = Checkpoint.open(idGenerator.getAsLong(), file, directory.getSalt());
            checkpoint.verifyChunks();
            return checkpoint;
        } catch (MalformedDataException damage) {
            // The error can be temporary and common to all sites, whose copies would then all be deleted.
            if (damage.getCause() instanceof IOException error) {
                directory.closeFile(file);
                throw new IOException(
                        "the checkpoint of shard=%d is kept, and the start fails: %s"
                                .formatted(context.shard(), damage.getMessage()),
                        error);
            }
            context.reportWarning("discarding the damaged checkpoint: " + damage.getMessage());
            directory.deleteFile(FILE_NAME);
            directory.closeFile(file);
            return null;
        }
    }

    public @Nullable Checkpoint getLatest() {
        return latest;
    }

    /** Returns the metadata of the latest checkpoint, or that of the initial state. */
    public CheckpointMetadata getMetadata() {
        Checkpoint checkpoint = latest;
        return checkpoint != null
                ? checkpoint.metadata()
                : new CheckpointMetadata(LogPosition.INITIAL, HistoryState.createEmpty(), 0);
    }

    /** Writes and commits a checkpoint. The pages of {@code history} must be durable. */
    public void writeCheckpoint(LogPosition position, HistoryState history, Snapshot snapshot) throws IOException {
        Checkpoint checkpoint = writeFile(createTemporaryFile(), position, history, snapshot);
        checkpoint.file().evictFromCache(0, checkpoint.file().getSize());
        commitCheckpoint(checkpoint);
    }

    /** Fills and syncs the empty {@code file} without making it the latest checkpoint. */
    public Checkpoint writeFile(StorageFile file, LogPosition position, HistoryState history, Snapshot snapshot)
            throws IOException {
        ChunkWriter chunks = createWriter(file, 0);
        chunks.writeSnapshot(snapshot);
        return writeFooter(file, chunks, new CheckpointMetadata(position, history, chunks.getPosition()));
    }

    public StorageFile createTemporaryFile() throws IOException {
        return directory.createFile(TEMPORARY_NAME);
    }

    public void discardTemporaryFile(StorageFile file) throws IOException {
        directory.deleteFile(TEMPORARY_NAME);
        directory.closeFile(file);
    }

    /** Completes and syncs the temporary file, into which a peer's state chunks were copied. */
    public Checkpoint completeCopy(StorageFile file, CheckpointMetadata metadata) throws IOException {
        return writeFooter(file, createWriter(file, metadata.stateBytes()), metadata);
    }

    /** Durably makes the completed temporary file the latest checkpoint. */
    public void commitCheckpoint(Checkpoint checkpoint) throws IOException {
        directory.renameFile(TEMPORARY_NAME, FILE_NAME);
        directory.syncEntries();
        synchronized (this) {
            Checkpoint replaced = latest;
            latest = checkpoint;
            if (replaced != null) {
                closeIfUnused(replaced);
            }
        }
    }

    /** Returns the latest checkpoint, and keeps it readable by {@link #renewPin} even if it is replaced. */
    public synchronized @Nullable Checkpoint pinLatest(long nowNanos) {
        Checkpoint checkpoint = latest;
        if (checkpoint != null) {
            pinsById.put(checkpoint.id(), new Pin(checkpoint, nowNanos));
        }
        return checkpoint;
    }

    /** Returns a pinned checkpoint, or null if its pin has expired. */
    public synchronized @Nullable Checkpoint renewPin(long id, long nowNanos) {
        Pin pin = pinsById.computeIfPresent(id, (_, previous) -> new Pin(previous.checkpoint(), nowNanos));
        return pin == null ? null : pin.checkpoint();
    }

    public synchronized void expirePins(long nowNanos) {
        for (Pin pin : List.copyOf(pinsById.values())) {
            if (nowNanos - pin.lastUseNanos() > PIN_DURATION_NANOS) {
                pinsById.remove(pin.checkpoint().id());
                closeIfUnused(pin.checkpoint());
            }
        }
    }

    private void closeIfUnused(Checkpoint checkpoint) {
        if (!checkpoint.equals(latest) && !pinsById.containsKey(checkpoint.id())) {
            context.submitTask(context.queues().checkpoints(), () -> directory.closeFile(checkpoint.file()));
        }
    }

    private ChunkWriter createWriter(StorageFile file, long position) {
        return new ChunkWriter(
                file, directory.getSalt(), position, context.sizes().syncIntervalBytes());
    }

    private Checkpoint writeFooter(StorageFile file, ChunkWriter chunks, CheckpointMetadata metadata)
            throws IOException {
        ByteWriter footer = new ByteWriter();
        metadata.writeTo(footer);
        chunks.writeFooter(footer);
        return new Checkpoint(idGenerator.getAsLong(), file, directory.getSalt(), metadata);
    }
}
