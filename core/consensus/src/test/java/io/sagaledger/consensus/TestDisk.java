package io.sagaledger.consensus;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** An in-memory WAL with the checkpoints of its groups. */
final class TestDisk implements WalWriter {
    final TreeMap<Long, byte[]> records = new TreeMap<>();
    final Map<Integer, LogPosition> checkpoints = new TreeMap<>();
    PlannedRecovery recovery = PlannedRecovery.NONE;
    DiskState diskState = DiskState.INTACT;
    long appendedPosition;
    long requestedPosition;
    long syncedPosition;

    @Override
    public long appendRecord(byte[] header, byte[] payload) {
        byte[] record = Arrays.copyOf(header, header.length + payload.length);
        System.arraycopy(payload, 0, record, header.length, payload.length);
        records.put(++appendedPosition, record);
        return appendedPosition;
    }

    @Override
    public void requestSync() {
        requestedPosition = appendedPosition;
    }

    @Override
    public void releaseBefore(long position) {
        // Whole segments of 8 records, so that replay also starts at records that are obsolete.
        records.headMap(position - position % 8).clear();
    }

    void completeSync(long position) {
        syncedPosition = position;
        diskState = DiskState.INTACT;
    }

    /** Returns what a crash leaves: the synced records and up to {@code unsyncedCount} more. */
    TestDisk copyAfterCrash(int unsyncedCount) {
        var copy = new TestDisk();
        copy.appendedPosition = Math.min(appendedPosition, syncedPosition + unsyncedCount);
        copy.syncedPosition = copy.appendedPosition;
        copy.records.putAll(records.headMap(copy.appendedPosition, true));
        copy.checkpoints.putAll(checkpoints);
        copy.diskState = diskState;
        copy.recovery = recovery;
        return copy;
    }

    LogPosition getCheckpoint(int group) {
        return checkpoints.getOrDefault(group, LogPosition.INITIAL);
    }
}
