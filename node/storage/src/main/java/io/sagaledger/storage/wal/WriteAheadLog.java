package io.sagaledger.storage.wal;

import io.sagaledger.consensus.DiskState;
import io.sagaledger.consensus.WalWriter;
import io.sagaledger.storage.StorageConfig;
import io.sagaledger.storage.StorageCounters;
import io.sagaledger.storage.StoragePorts;
import io.sagaledger.storage.StorageSizes;
import io.sagaledger.storage.file.Directory;
import io.sagaledger.storage.file.StorageFileSystem;
import io.sagaledger.storage.file.Witness;
import io.sagaledger.storage.task.SerialExecutor;
import io.sagaledger.storage.task.TaskScope;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The node's WAL. A position is a record number. The appending thread only collects references; the WAL executor copies,
 * checksums and syncs all waiting requests as one batch. The records of one {@link #requestSync} survive a crash together
 * or not at all.
 */
public final class WriteAheadLog implements WalWriter, Closeable {
    public static final String DIRECTORY = "wal";

    /** Exists from the detection of a loss until the WAL itself records the pending recovery. */
    private static final String LOST_MARKER = "lost";

    private record PendingRecord(byte[] header, byte[] payload) {}

    private record SyncRequest(List<PendingRecord> records, long releasePosition) {}

    private final Directory directory;
    private final StorageSizes sizes;
    private final StoragePorts ports;
    private final TaskScope scope;
    private final StorageCounters counters;
    private final Executor commitQueue;
    private final WalFilePool pool;
    private final BatchWriter writer;
    private final DiskWitnessWriter diskWitness;

    /** Bounded by the flow control of consensus, which holds the same arrays until they are synced. */
    private final Queue<SyncRequest> requests = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean commitScheduled = new AtomicBoolean();

    // State of the appending thread.
    private List<PendingRecord> pendingRecords = new ArrayList<>();
    private long appendedPosition;
    private long releasePosition;

    // State of the commit tasks.
    private boolean lostMarkerPresent;
    private boolean hasCommitted;

    public WriteAheadLog(StorageConfig config, StoragePorts ports, TaskScope scope, StorageCounters counters)
            throws IOException {
        this.directory = openDirectory(ports.fileSystem(), config.clusterId(), config.node());
        this.sizes = config.sizes();
        this.ports = ports;
        this.scope = scope;
        this.counters = counters;
        this.commitQueue = new SerialExecutor(ports.walExecutor());
        Executor poolQueue = new SerialExecutor(ports.writeExecutor());
        this.pool = new WalFilePool(directory, config.bootNonce(), sizes, task -> scope.submitTask(poolQueue, task));
        this.writer = new BatchWriter(pool, config.bootNonce(), sizes, ports.monotonicNanos());
        this.diskWitness = new DiskWitnessWriter(ports.diskWitness(), scope, ports.writeExecutor());
    }

    /** Writes and witnesses the empty batch that distinguishes a new member's WAL from a lost one. */
    public static void createEmptyLog(String clusterId, int node, StorageFileSystem fileSystem, Witness witness)
            throws IOException {
        try (Directory directory = openDirectory(fileSystem, clusterId, node)) {
            WalFilePool pool = new WalFilePool(directory, 0, StorageSizes.SMALL, _ -> {});
            BatchWriter writer = new BatchWriter(pool, 0, StorageSizes.SMALL, () -> 0);
            witness.writeMark(writer.commitBatch(0).getMark());
        }
    }

    private static Directory openDirectory(StorageFileSystem fileSystem, String clusterId, int node)
            throws IOException {
        return Directory.open(fileSystem, DIRECTORY, clusterId + "/" + node);
    }

    /** Makes the surviving records durable and passes each, with its position, to {@code consumer}. */
    public DiskState replayRecords(ObjLongConsumer<byte[]> consumer) throws IOException {
        Witness.Mark mark = ports.witness().readMark();
        WalScan scan = WalScan.scanDirectory(directory);
        DiskState diskState = recordDiskState(scan, mark);
        scan.discardUnverified(mark);
        List<WalSegment> segments = scan.getSegments();
        if (diskState == DiskState.INTACT) {
            // Consensus may acknowledge a replayed batch that the previous run synced but did not witness.
            ports.witness().writeMark(segments.getLast().lastBatch().getMark());
        }
        appendedPosition = writer.resumeAfter(segments);
        pool.preallocateFile(sizes.walInitialSegmentBytes());
        counters.walDiskBytes().set(directory.getOpenFileBytes());
        scan.replayRecords(consumer);
        return diskState;
    }

    private DiskState recordDiskState(WalScan scan, Witness.@Nullable Mark mark) throws IOException {
        Witness.Mark diskMark = mark == null ? ports.diskWitness().readMark() : null;
        String loss = directory.listFiles().contains(LOST_MARKER)
                ? "an earlier start found the WAL incomplete"
                : scan.findLoss(mark, diskMark);
        if (loss == null) {
            if (mark != null) {
                return DiskState.INTACT;
            }
            return diskMark != null ? DiskState.UNVERIFIED : DiskState.UNWITNESSED;
        }
        ports.listener().onWarning(loss + "; the node recovers from its peers");
        directory.closeFile(directory.createFile(LOST_MARKER));
        directory.syncEntries();
        lostMarkerPresent = true;
        return DiskState.LOST;
    }

    @Override
    public long appendRecord(byte[] header, byte[] payload) {
        pendingRecords.add(new PendingRecord(header, payload));
        return ++appendedPosition;
    }

    @Override
    public void requestSync() {
        if (!pendingRecords.isEmpty()) {
            submitRequest();
        }
    }

    @Override
    public void releaseBefore(long position) {
        if (position > releasePosition) {
            releasePosition = position;
            // Pending records may supersede the released ones, so the release waits for their sync request.
            if (pendingRecords.isEmpty()) {
                submitRequest();
            }
        }
    }

    /** Brings the disk witness up to date in the background. Thread-safe. */
    public void updateDiskWitness() {
        diskWitness.startWrite();
    }

    private void submitRequest() {
        requests.add(new SyncRequest(pendingRecords, releasePosition));
        pendingRecords = new ArrayList<>();
        scheduleCommit();
    }

    private void scheduleCommit() {
        if (!requests.isEmpty() && commitScheduled.compareAndSet(false, true)) {
            scope.submitTask(commitQueue, this::commitRequests);
        }
    }

    private void commitRequests() throws IOException {
        long batchReleasePosition = 0;
        while (!requests.isEmpty() && !writer.isBatchFull()) {
            SyncRequest request = requests.remove();
            for (PendingRecord record : request.records()) {
                writer.addRecord(record.header(), record.payload());
            }
            batchReleasePosition = request.releasePosition();
        }
        // The first commit ends any other than an INTACT disk state, so it must contain the records that start the
        // recovery.
        if (writer.hasRecords() || (hasCommitted && writer.canReleaseSegment(batchReleasePosition))) {
            commitBatch(batchReleasePosition);
        }
        commitScheduled.set(false);
        scheduleCommit();
    }

    private void commitBatch(long batchReleasePosition) throws IOException {
        long startNanos = ports.monotonicNanos().getAsLong();
        BatchHeader batch = writer.commitBatch(batchReleasePosition);
        hasCommitted = true;
        if (!scope.isActive()) {
            return;
        }
        diskWitness.recordMark(batch.getMark());
        if (lostMarkerPresent) {
            directory.deleteFile(LOST_MARKER);
            directory.syncEntries();
            lostMarkerPresent = false;
        }
        if (!scope.isActive()) {
            return;
        }
        ports.witness().writeMark(batch.getMark());
        if (batch.recordCount() > 0) {
            ports.listener().onWalSynced(batch.lastPosition());
        }
        updateCounters(batch, ports.monotonicNanos().getAsLong() - startNanos);
    }

    private void updateCounters(BatchHeader batch, long elapsedNanos) throws IOException {
        counters.walSyncCount().incrementAndGet();
        counters.walSyncNanos().addAndGet(elapsedNanos);
        counters.walWrittenBytes().addAndGet(batch.payloadBytes());
        if (batch.offset() == 0 || batch.recordCount() == 0) {
            counters.walDiskBytes().set(directory.getOpenFileBytes());
        }
    }

    @Override
    public void close() throws IOException {
        directory.close();
    }
}
