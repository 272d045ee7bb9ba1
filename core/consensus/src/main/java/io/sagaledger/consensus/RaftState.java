package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The Raft variables of one replica. Every change to a persistent one is appended to the WAL. */
final class RaftState {
    final NodeContext node;
    final int group;
    final Members members;
    final RaftLog log;
    final GenerationTracker generations;

    private long term;
    private int votedSite;
    private Incarnations incarnations;
    private DiskState diskState;
    private long checkpointIndex;
    private @Nullable Announcement announcement;

    private Role role = Role.FOLLOWER;
    private long commitIndex;
    private long voteWalPosition;
    private long diskStateWalPosition;
    private boolean drained;
    private boolean storageFault;

    RaftState(NodeContext node, HardState stored, CommitRecord commitRecord, RaftLog log) {
        this.node = node;
        this.log = log;
        group = stored.group();
        members = new Members(node, stored.members());
        term = stored.term();
        votedSite = stored.votedSite();
        incarnations = stored.incarnations();
        diskState = stored.diskState();
        checkpointIndex = stored.checkpointIndex();
        announcement = stored.announcement();
        generations = new GenerationTracker(this, commitRecord);
    }

    HardState getHardState() {
        return new HardState(
                group, members.getNodeIds(), term, votedSite, incarnations, diskState, checkpointIndex, announcement);
    }

    long persistHardState() {
        return node.wal.appendHardStates(List.of(getHardState()));
    }

    long getTerm() {
        return term;
    }

    int getVotedSite() {
        return votedSite;
    }

    void setTermAndVote(long newTerm, int newVotedSite) {
        if (newTerm != term || newVotedSite != votedSite) {
            term = newTerm;
            votedSite = newVotedSite;
            voteWalPosition = persistHardState();
        }
    }

    boolean isVoteDurable() {
        return node.wal.isDurable(voteWalPosition);
    }

    /**
     * Runs {@code action} once everything appended so far is durable, unless the term has changed by then: a later
     * leader may have overwritten the entries that the sync covered.
     */
    void runAfterSyncInTerm(Runnable action) {
        long expectedTerm = term;
        node.wal.runAfterSync(() -> {
            if (term == expectedTerm && !isRecovering()) {
                action.run();
            }
        });
    }

    Role getRole() {
        return role;
    }

    void setRole(Role newRole) {
        role = newRole;
    }

    Incarnations getIncarnations() {
        return incarnations;
    }

    /** Another node's incarnation of the local site ends the announcement. */
    void setIncarnations(Incarnations newIncarnations) {
        if (newIncarnations.get(node.site) != incarnations.get(node.site)
                && !newIncarnations.belongsTo(node.config.nodeId())) {
            announcement = null;
        }
        incarnations = newIncarnations;
        persistHardState();
    }

    /** Returns the WAL position that must be durable before a peer can learn the next incarnation. */
    long prepareAnnouncement() {
        if (diskState != DiskState.LOST) {
            return 0;
        }
        if (announcement == null) {
            announcement = new Announcement(incarnations.get(node.site), false);
        }
        return persistHardState();
    }

    @Nullable
    Announcement getAnnouncement() {
        return announcement;
    }

    DiskState getDiskState() {
        return diskState;
    }

    void setDiskState(DiskState newDiskState) {
        diskState = newDiskState;
        announcement = null;
        diskStateWalPosition = persistHardState();
    }

    boolean isDiskStateDurable() {
        return node.wal.isDurable(diskStateWalPosition);
    }

    void setDrained(boolean drained) {
        this.drained = drained;
    }

    boolean isDrained() {
        return drained;
    }

    void setStorageFault(boolean storageFault) {
        this.storageFault = storageFault;
    }

    boolean hasStorageFault() {
        return storageFault;
    }

    boolean isRecovering() {
        return diskState != DiskState.INTACT;
    }

    long getCommitIndex() {
        return commitIndex;
    }

    void advanceCommitIndex(long index) {
        if (index > commitIndex) {
            commitIndex = index;
            generations.onCommitted();
        }
    }

    long getCheckpointIndex() {
        return checkpointIndex;
    }

    /** Returns whether the node's logs are full, and a checkpoint of this group would free more than an even share of them. */
    boolean exceedsLogMemory() {
        LogMemory memory = node.config.logMemory();
        return memory.isFull()
                && log.countBytes(checkpointIndex, commitIndex) > memory.getLimitBytes() / node.groupCount;
    }

    /** Keeps {@code neededBytes} of the entries up to {@code index} in memory, but at most a third of the room that the node has for them. */
    void compactLog(long index, long neededBytes) {
        checkpointIndex = index;
        long roomBytes = node.config.logMemory().getFreeBytes() / 3 + log.countBytes(0, index) / 3;
        log.evictEntries(index, Math.max(Math.min(neededBytes, roomBytes), node.config.retainedLogBytes()));
    }

    /** Continues the log from {@code checkpoint}. Matching later entries stay, because they may be acknowledged. */
    void adoptCheckpoint(LogPosition checkpoint) {
        EntryId id = EntryId.of(checkpoint);
        if (id.index() >= log.getBaseIndex() && (!log.contains(id) || log.getBaseIndex() == log.getLastIndex())) {
            log.resetTo(id, checkpoint.timeMillis());
            node.wal.appendLogReset(group, id);
        }
        node.clusterClock.observeLogTime(Math.max(checkpoint.timeMillis(), log.getTimeMillis(log.getLastIndex())));
        advanceCommitIndex(id.index());
        compactLog(id.index(), 0);
    }

    void appendEntry(LogEntry entry) {
        node.clusterClock.observeLogTime(entry.timeMillis());
        log.appendEntry(entry, node.wal.appendEntry(group, log.getLastId(), entry));
    }

    /** Appends the new entries of a slice that connects to the log, replacing a conflicting suffix. */
    void appendSlice(LogSlice slice) {
        for (LogEntry entry : slice.entries()) {
            if (entry.index() <= log.getBaseIndex() || log.contains(EntryId.of(entry))) {
                continue;
            }
            if (entry.index() <= commitIndex) {
                throw new IllegalStateException("%s conflicts with the log below commitIndex=%d in group=%d"
                        .formatted(EntryId.of(entry), commitIndex, group));
            }
            log.truncateAfter(entry.index() - 1);
            appendEntry(entry);
        }
    }

    void sendMessage(int site, Message message) {
        members.getLink(site).enqueueMessage(createEnvelope(message));
    }

    void broadcastMessage(Message message) {
        Envelope envelope = createEnvelope(message);
        for (int site = 0; site < SITE_COUNT; site++) {
            members.getLink(site).enqueueMessage(envelope);
        }
    }

    private Envelope createEnvelope(Message message) {
        return new Envelope(group, generations.getLineage().getGeneration(), term, incarnations, message);
    }
}
