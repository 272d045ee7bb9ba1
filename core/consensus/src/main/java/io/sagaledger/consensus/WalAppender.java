package io.sagaledger.consensus;

import io.sagaledger.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.List;

/** Encodes the node's WAL records and defers actions until the records before them are durable. */
final class WalAppender {
    private static final byte[] NO_PAYLOAD = new byte[0];

    private record DeferredAction(long position, Runnable action) {}

    private final WalWriter writer;
    private final NodeTime time;
    private final ByteWriter header = new ByteWriter();

    /** Bounded by the replication windows, and because a node with a stalled disk neither leads nor replies. */
    private final ArrayDeque<DeferredAction> deferredActions = new ArrayDeque<>();

    private long appendedPosition;
    private long requestedPosition;
    private long syncedPosition;
    private long progressNanos;
    private long recoveryId;

    WalAppender(WalWriter writer, NodeTime time) {
        this.writer = writer;
        this.time = time;
    }

    /** Appends {@code id} unless it is 0, and again at each release of a prefix. */
    void appendRecoveryId(long id) {
        recoveryId = id;
        if (id != 0) {
            header.writeCode(WalRecordType.RECOVERY_ID);
            header.writeLong(id);
            appendRecord(NO_PAYLOAD);
        }
    }

    long appendEntry(int group, EntryId previous, LogEntry entry) {
        header.writeCode(WalRecordType.ENTRY);
        header.writeVarLong(group);
        previous.writeTo(header);
        Fields.writeEntryHeader(entry, header);
        return appendRecord(entry.payload());
    }

    long appendHardStates(List<HardState> states) {
        header.writeCode(WalRecordType.HARD_STATES);
        HardState.writeStates(states, header);
        return appendRecord(NO_PAYLOAD);
    }

    long appendCommitRecords(List<CommitRecord> records) {
        header.writeCode(WalRecordType.COMMIT_RECORDS);
        header.writeList(records, CommitRecord::writeTo);
        return appendRecord(NO_PAYLOAD);
    }

    void appendLogReset(int group, EntryId base) {
        header.writeCode(WalRecordType.LOG_RESET);
        header.writeVarLong(group);
        base.writeTo(header);
        appendRecord(NO_PAYLOAD);
    }

    void appendGroupRemoval(int group) {
        header.writeCode(WalRecordType.GROUP_REMOVAL);
        header.writeVarLong(group);
        appendRecord(NO_PAYLOAD);
    }

    private long appendRecord(byte[] payload) {
        if (isSynced()) {
            progressNanos = time.getNanos();
        }
        byte[] headerBytes = header.toByteArray();
        header.clear();
        appendedPosition = writer.appendRecord(headerBytes, payload);
        return appendedPosition;
    }

    /** Runs {@code action} once everything appended so far is durable, which may be at once. */
    void runAfterSync(Runnable action) {
        if (isSynced()) {
            action.run();
        } else {
            deferredActions.add(new DeferredAction(appendedPosition, action));
        }
    }

    /** Rewrites {@code states} and {@code commits} at the tail, then releases the records before them and {@code firstNeededPosition}. */
    void releasePrefix(List<HardState> states, List<CommitRecord> commits, long firstNeededPosition) {
        long position = Math.min(firstNeededPosition, appendHardStates(states));
        appendCommitRecords(commits);
        appendRecoveryId(recoveryId);
        runAfterSync(() -> writer.releaseBefore(position));
    }

    boolean needsSyncRequest() {
        return requestedPosition < appendedPosition;
    }

    void requestSync() {
        if (needsSyncRequest()) {
            requestedPosition = appendedPosition;
            writer.requestSync();
        }
    }

    void onSynced(long position) {
        if (position <= syncedPosition) {
            return;
        }
        syncedPosition = position;
        progressNanos = time.getNanos();
        while (!deferredActions.isEmpty() && deferredActions.getFirst().position() <= position) {
            deferredActions.removeFirst().action().run();
        }
    }

    boolean isDurable(long position) {
        return position <= syncedPosition;
    }

    private boolean isSynced() {
        return isDurable(appendedPosition);
    }

    boolean isStalled() {
        return !isSynced()
                && time.hasElapsed(Math.max(progressNanos, time.getResumedNanos()), Timeouts.DISK_STALL_NANOS);
    }
}
