package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import java.util.function.LongSupplier;

/** Supplies the state machine with committed entries, under flow control, or with a snapshot. */
final class EntryDelivery {
    private static final long SNAPSHOT_RETRY_NANOS = 500 * Timeouts.MILLISECOND_NANOS;

    /** The committed but unapplied bytes at which a replica stops accepting entries, in delivery windows. */
    private static final int MAX_BACKLOG_WINDOWS = 16;

    private final RaftState state;
    private final NodeContext node;
    private final ApplyTimer applyTimer;
    private EntryId delivered;
    private long appliedIndex;
    private long appliedAgeMillis;
    private long appliedNanos;
    private boolean snapshotPending;
    private long snapshotEndNanos;

    /** A bit for each site that has been asked since the last installed snapshot. */
    private int requestedSiteMask;

    EntryDelivery(RaftState state, LogPosition checkpoint) {
        this.state = state;
        this.node = state.node;
        applyTimer = new ApplyTimer(node.time);
        delivered = EntryId.of(checkpoint);
        appliedIndex = checkpoint.index();
    }

    EntryId getDelivered() {
        return delivered;
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    /** {@code windowBytes} limits the entries that are delivered and not applied. */
    void deliverEntries(LongSupplier windowBytes) {
        applyTimer.recordProgress(appliedIndex, state.getCommitIndex());
        if (delivered.index() < state.log.getBaseIndex()) {
            // The installed snapshot predates the local log, so only a newer one can close the gap.
            requestSnapshot(node.random.nextInt(SITE_COUNT));
        }
        while (!isAwaitingSnapshot()
                && delivered.index() < state.getCommitIndex()
                && state.log.countBytes(appliedIndex, delivered.index()) < windowBytes.getAsLong()) {
            LogEntry entry = state.log.getEntry(delivered.index() + 1);
            delivered = EntryId.of(entry);
            node.listener.onCommitted(state.group, entry);
        }
    }

    /** Returns the age of the next entry to deliver. */
    long getDeliveryAgeMillis() {
        return node.clusterClock.getTimeMillis()
                - state.log.getEntry(delivered.index() + 1).timeMillis();
    }

    void onApplied(long index) {
        long previousIndex = appliedIndex;
        appliedIndex = Math.clamp(index, appliedIndex, delivered.index());
        applyTimer.recordProgress(appliedIndex, state.getCommitIndex());
        if (appliedIndex > Math.max(previousIndex, state.log.getBaseIndex())) {
            appliedAgeMillis = node.clusterClock.getTimeMillis() - state.log.getTimeMillis(appliedIndex);
            appliedNanos = node.time.getNanos();
        }
    }

    /** Returns how old the latest entry was when it was applied, or 0 if the log has been idle since. */
    long getAppliedAgeMillis() {
        return appliedIndex >= state.log.getLastIndex() && node.time.hasElapsed(appliedNanos, Timeouts.FAILURE_NANOS)
                ? 0
                : appliedAgeMillis;
    }

    void requestSnapshot(int preferredSite) {
        if (!snapshotPending
                && state.members.isConnected(preferredSite)
                && node.time.hasElapsed(snapshotEndNanos, SNAPSHOT_RETRY_NANOS)) {
            int sourceSite = selectSource(preferredSite);
            requestedSiteMask |= 1 << sourceSite;
            snapshotPending = true;
            node.listener.onSnapshotNeeded(state.group, state.members.getNodeId(sourceSite));
        }
    }

    /** The peers take turns after a failure, because a connected one can be unable to read its files. */
    private int selectSource(int preferredSite) {
        for (int offset = 0; offset < SITE_COUNT; offset++) {
            int site = (preferredSite + offset) % SITE_COUNT;
            if ((requestedSiteMask & (1 << site)) == 0 && state.members.isConnected(site)) {
                return site;
            }
        }
        requestedSiteMask = 0;
        return preferredSite;
    }

    void onSnapshotInstalled(LogPosition checkpoint) {
        requestedSiteMask = 0;
        delivered = EntryId.of(checkpoint);
        appliedIndex = checkpoint.index();
        endSnapshotRequest();
    }

    void endSnapshotRequest() {
        snapshotPending = false;
        snapshotEndNanos = node.time.getNanos();
    }

    boolean isAwaitingSnapshot() {
        return snapshotPending || delivered.index() < state.log.getBaseIndex();
    }

    /** Returns the longest time from a commit to its apply since the previous call. */
    int takeApplyDelayMillis() {
        return Math.clamp(applyTimer.takePeakNanos() / Timeouts.MILLISECOND_NANOS, 0, Integer.MAX_VALUE);
    }

    long getApplyLagMillis() {
        return state.log.getTimeSpanMillis(appliedIndex, state.getCommitIndex());
    }

    boolean isBacklogFull() {
        return getBacklogBytes() / MAX_BACKLOG_WINDOWS > node.config.unappliedBytes() || state.exceedsLogMemory();
    }

    long getBacklogBytes() {
        return state.log.countBytes(appliedIndex, state.getCommitIndex());
    }
}
