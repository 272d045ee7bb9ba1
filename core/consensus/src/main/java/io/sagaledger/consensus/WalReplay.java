package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Rebuilds each group's log and hard state from the WAL, and reconciles them with the group's checkpoint. */
final class WalReplay {
    private final Map<Integer, RaftLog> logs = new HashMap<>();
    private final Map<Integer, HardState> hardStates = new TreeMap<>();
    private final Map<Integer, CommitRecord> commitRecords = new HashMap<>();
    private final long retainedLogBytes;
    private boolean empty = true;
    private long recoveryId;

    WalReplay(long retainedLogBytes) {
        this.retainedLogBytes = retainedLogBytes;
    }

    void replayRecord(long position, byte[] record) {
        empty = false;
        var reader = new ByteReader(record);
        switch (reader.readCode(WalRecordType.CODES)) {
            case ENTRY -> replayEntry(getLog(reader.readVarInt()), position, reader);
            case HARD_STATES -> HardState.readStates(reader).forEach(this::replayHardState);
            case LOG_RESET -> getLog(reader.readVarInt()).resetTo(EntryId.readFrom(reader), 0);
            case COMMIT_RECORDS ->
                reader.readList(CommitRecord::readFrom).forEach(commit -> commitRecords.put(commit.group(), commit));
            case GROUP_REMOVAL -> removeGroup(reader.readVarInt());
            case RECOVERY_ID -> recoveryId = reader.readLong();
        }
    }

    long getRecoveryId() {
        return recoveryId;
    }

    /** One idle group keeps the shared WAL, which can then hold more checkpointed entries of the others than fit in the heap. */
    private void replayHardState(HardState state) {
        hardStates.put(state.group(), state);
        RaftLog log = getLog(state.group());
        if (state.checkpointIndex() <= log.getLastIndex()) {
            log.evictEntries(state.checkpointIndex(), retainedLogBytes);
        }
    }

    private static void replayEntry(RaftLog log, long position, ByteReader reader) {
        EntryId previous = EntryId.readFrom(reader);
        if (log.contains(previous)) {
            log.truncateAfter(previous.index());
        } else {
            // The record of the previous entry was in a released prefix of the WAL.
            log.resetTo(previous, 0);
        }
        log.appendEntry(Fields.readEntry(reader, previous), position);
    }

    private RaftLog getLog(int group) {
        return logs.computeIfAbsent(group, _ -> new RaftLog());
    }

    void removeGroup(int group) {
        logs.remove(group);
        hardStates.remove(group);
        commitRecords.remove(group);
    }

    CommitRecord getCommitRecord(int group) {
        return commitRecords.getOrDefault(group, CommitRecord.createInitial(group));
    }

    @Nullable
    RemovedReplica describeReplica(int group) {
        HardState stored = hardStates.get(group);
        return stored == null
                ? null
                : RemovedReplica.create(getCommitRecord(group), getLog(group), stored.checkpointIndex());
    }

    Map<Integer, int[]> getMembers() {
        Map<Integer, int[]> members = new TreeMap<>();
        hardStates.forEach((group, state) -> members.put(group, state.members().clone()));
        return members;
    }

    /** Returns the state with which the group of {@code spec} starts. */
    HardState resolveHardState(GroupSpec spec, DiskState startupDiskState) {
        // Only a new cluster has an empty WAL. A group that is missing from any other WAL was moved to this node.
        HardState stored = hardStates.getOrDefault(
                spec.group(), HardState.createInitial(spec, empty ? DiskState.INTACT : DiskState.LOST));
        LogPosition checkpoint = spec.checkpoint();
        DiskState diskState =
                stored.diskState().compareTo(startupDiskState) > 0 ? stored.diskState() : startupDiskState;
        if (hasGap(getLog(spec.group()), stored, checkpoint)) {
            diskState = DiskState.LOST;
        }
        long term = Math.max(stored.term(), checkpoint.term());
        int votedSite = term == stored.term() ? stored.votedSite() : NodeIds.NONE;
        return new HardState(
                spec.group(),
                spec.members(),
                term,
                votedSite,
                stored.incarnations(),
                diskState,
                checkpoint.index(),
                resolveAnnouncement(stored.announcement(), startupDiskState));
    }

    /** A WAL that may be an old copy can lack the end of the recovery, after which the replica has voted. */
    private static @Nullable Announcement resolveAnnouncement(
            @Nullable Announcement stored, DiskState startupDiskState) {
        return switch (startupDiskState) {
            case INTACT -> stored;
            case UNVERIFIED -> stored == null ? null : new Announcement(stored.previousIncarnation(), true);
            case UNWITNESSED, LOST -> null;
        };
    }

    /** Returns whether entries that this replica once held are in neither {@code checkpoint} nor {@code log}. */
    private static boolean hasGap(RaftLog log, HardState stored, LogPosition checkpoint) {
        return checkpoint.index() < log.getBaseIndex()
                || Math.max(checkpoint.index(), log.getLastIndex()) < stored.checkpointIndex();
    }

    /** Hands over the group's log. Entries after a gap are discarded, because no peer need have a checkpoint for them. */
    RaftLog takeLog(GroupSpec spec) {
        RaftLog log = getLog(spec.group());
        removeGroup(spec.group());
        return spec.checkpoint().index() < log.getBaseIndex() ? new RaftLog() : log;
    }
}
