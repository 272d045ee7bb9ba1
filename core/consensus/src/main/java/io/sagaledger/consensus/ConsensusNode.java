package io.sagaledger.consensus;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All Raft replicas of one node. Single-threaded and deterministic.
 *
 * <p>Call {@link #replayWalRecord} for each surviving record, then {@link #startGroups}. From then on pass any batch of
 * inputs and call {@link #flushOutput}, at the latest by the time that the previous call returned.
 */
public final class ConsensusNode implements ConsensusCommands {
    public static final long TICK_INTERVAL_NANOS = 10 * Timeouts.MILLISECOND_NANOS;

    private static final long READ_ROUND_INTERVAL_NANOS = 5 * Timeouts.MILLISECOND_NANOS;

    /** While the node is {@linkplain #isSteady steady}, the replicas' timers only renew leases, which they do at this interval. */
    private static final long STEADY_TICK_INTERVAL_NANOS = 3 * TICK_INTERVAL_NANOS;

    private static final long COMMIT_RECORD_INTERVAL_NANOS = 200 * Timeouts.MILLISECOND_NANOS;

    private final NodeContext node;
    private final WalReplay replay;
    private final ReplicaMap replicas = new ReplicaMap();
    private final TickRotation ticks;

    /** The groups that may have a read round to start or to repeat. */
    private final BitSet readingGroups = new BitSet();

    private final LeadershipBalancer balancer;

    /** Groups that are no longer in {@code replicas}, and whose records stay in the WAL until {@link #removeGroup}. */
    private final Set<Integer> stoppedGroups = new HashSet<>();

    private Consumer<FencedReplica> fenceHandler = _ -> {};
    private long commitRecordNanos;
    private long tickNanos;
    private long replicaTickNanos;
    private long readRoundId;
    private long readRoundNanos;
    private boolean readRequested;
    private boolean walReleaseNeeded;
    private boolean ignoresFrames;

    public ConsensusNode(ConsensusConfig config, ConsensusPorts ports) {
        node = new NodeContext(config, ports);
        replay = new WalReplay(config.retainedLogBytes());
        balancer = new LeadershipBalancer(node);
        ticks = new TickRotation(TICK_INTERVAL_NANOS, 0);
        // A random start keeps replies to an earlier process outside the range of ids that this process uses.
        readRoundId = node.random.nextLong(Long.MAX_VALUE / 2);
    }

    /** Replays one record. The records must be durable and gap-free: after damage, replay only the prefix before it. */
    public void replayWalRecord(long position, byte[] record) {
        replay.replayRecord(position, record);
    }

    /** Returns the members of each group that the replayed WAL holds. Valid before {@link #startGroups}. */
    public Map<Integer, int[]> getReplayedMembers() {
        return replay.getMembers();
    }

    /** Returns what the replayed WAL holds of {@code group}, or null if it has no entry. Valid before {@link #startGroups}. */
    public @Nullable RemovedReplica describeReplayedReplica(int group) {
        return replay.describeReplica(group);
    }

    /** Returns the {@link PlannedRecovery#id} under which the replayed WAL was written. */
    public long getReplayedRecoveryId() {
        return replay.getRecoveryId();
    }

    /** Call before {@link #startGroups}. If the WAL has another id, every replica enters the generation of {@code plan}. */
    public void setPlannedRecovery(PlannedRecovery plan) {
        node.plannedRecovery = plan;
    }

    /** Starts {@code groups}. Replayed groups that are not listed are removed. */
    public void startGroups(DiskState diskState, List<GroupSpec> groups) {
        node.time.readClock();
        groups.forEach(spec -> Members.checkNodeIds(spec.members(), node.config.nodeId()));
        PlannedRecovery plan = node.plannedRecovery;
        List<HardState> states = groups.stream()
                .map(spec -> replay.resolveHardState(spec, diskState))
                .map(state -> plan.id() == replay.getRecoveryId() ? state : state.enterGeneration(plan.generation()))
                .toList();
        // One record, and the first: storage stops reporting the disk state as soon as any new record is synced.
        node.wal.appendHardStates(states);
        node.wal.appendRecoveryId(plan.id());
        for (int index = 0; index < groups.size(); index++) {
            GroupSpec spec = groups.get(index);
            var state =
                    new RaftState(node, states.get(index), replay.getCommitRecord(spec.group()), replay.takeLog(spec));
            replicas.put(spec.group(), new RaftReplica(state, spec.checkpoint()));
        }
        for (int unlistedGroup : replay.getMembers().keySet()) {
            replay.removeGroup(unlistedGroup);
            node.wal.appendGroupRemoval(unlistedGroup);
        }
        node.clusterClock.publishInitialOffset();
    }

    /** Handles a peer's frame. Throws MalformedDataException, with no state changed, if it cannot be decoded. */
    public void onFrame(int sourceNode, byte[] frame) {
        Frame decoded = Frame.decode(frame);
        ConsensusLink link = node.links.findLink(sourceNode);
        if (link == null || ignoresFrames) {
            return;
        }
        node.time.readClock();
        if (link.isFromUnconnectedProcess(decoded, node.config.bootNonce())) {
            return;
        }
        if (link.recordArrival(decoded)) {
            observePeer(sourceNode, link, decoded);
        }
        for (Envelope envelope : decoded.envelopes()) {
            RaftReplica replica = replicas.get(envelope.group());
            if (replica != null && replica.hasPeer(sourceNode)) {
                replica.onEnvelope(NodeIds.getSite(sourceNode), envelope);
            }
        }
    }

    private void observePeer(int sourceNode, ConsensusLink link, Frame frame) {
        int site = NodeIds.getSite(sourceNode);
        if (link.recordFrame(frame, node.config.bootNonce())) {
            node.markUnsteady();
            replicas.values().forEach(replica -> replica.observePeer(site));
        }
        if (link.isConnected()) {
            node.clusterClock.recordFrame(site, frame);
        }
    }

    /** Reports that all records up to and including {@code position} are synced and witnessed. */
    public void onWalSynced(long position) {
        node.time.readClock();
        node.wal.onSynced(position);
    }

    /** Runs due timers and emits all output. Returns the monotonic time by which it must be called again. */
    public long flushOutput() {
        flushLog();
        return sendFrames();
    }

    /** The first half of {@link #flushOutput}: runs due timers, delivers committed entries and starts a WAL sync. */
    public void flushLog() {
        node.time.readClock();
        if (node.time.hasElapsed(tickNanos, TICK_INTERVAL_NANOS)) {
            runTimers();
        }
        flushReplicas();
        if (walReleaseNeeded) {
            releaseWalPrefix();
        }
        node.wal.requestSync();
    }

    /** The second half of {@link #flushOutput}. Entries that were proposed since {@link #flushLog} are sent, and synced by its next call. */
    public long flushFrames() {
        node.time.readClock();
        flushReplicas();
        long deadlineNanos = sendFrames();
        return node.wal.needsSyncRequest() ? node.time.toClockNanos(node.time.getNanos()) : deadlineNanos;
    }

    private void flushReplicas() {
        if (node.time.hasElapsed(readRoundNanos, READ_ROUND_INTERVAL_NANOS)) {
            startReadRound();
        }
        BitSet groups = node.unflushedGroups;
        for (int group = groups.nextSetBit(0); group >= 0; group = groups.nextSetBit(group + 1)) {
            groups.clear(group);
            RaftReplica replica = replicas.get(group);
            if (replica != null && replica.getState().generations.isFenced()) {
                stopFencedReplica(group, replica);
            } else if (replica != null) {
                replica.flushOutput();
            }
        }
    }

    private long sendFrames() {
        long frameDueNanos = node.links.sendFrames(replicas.values());
        long deadlineNanos = Math.min(tickNanos + TICK_INTERVAL_NANOS, frameDueNanos);
        if (readRequested) {
            deadlineNanos = Math.min(deadlineNanos, readRoundNanos + READ_ROUND_INTERVAL_NANOS);
        }
        return node.time.toClockNanos(deadlineNanos);
    }

    private void runTimers() {
        tickNanos = node.time.getNanos();
        node.clusterClock.onTick();
        node.links.onTick(replicas.values());
        if (isSteady() && !node.time.hasElapsed(replicaTickNanos, STEADY_TICK_INTERVAL_NANOS)) {
            return;
        }
        replicaTickNanos = tickNanos;
        List<RaftReplica> dueReplicas = ticks.selectDueReplicas(replicas.values(), tickNanos);
        if (ticks.isRoundComplete()) {
            recordLogMemory();
        }
        dueReplicas.forEach(RaftReplica::onTick);
        balancer.onTick(replicas.values());
        if (ticks.isRoundComplete() && node.time.hasElapsed(commitRecordNanos, COMMIT_RECORD_INTERVAL_NANOS)) {
            persistCommitRecords();
        }
    }

    /** Returns whether no timeout can expire before the next steady tick, and no election, transfer or catch-up is in progress. */
    private boolean isSteady() {
        return node.time.hasElapsed(node.unsteadyNanos, Timeouts.RETRY_NANOS)
                && node.getHealth().isSteady()
                && node.links.areAllSteady();
    }

    private void recordLogMemory() {
        node.groupCount = Math.max(1, replicas.values().size());
        long usedBytes = 0;
        for (RaftReplica replica : replicas.values()) {
            RaftLog log = replica.getState().log;
            usedBytes += log.countBytes(0, log.getLastIndex());
        }
        node.config.logMemory().recordUsage(usedBytes);
    }

    private void persistCommitRecords() {
        List<CommitRecord> records = replicas.values().stream()
                .map(replica -> replica.getState().generations)
                .filter(GenerationTracker::hasUnpersistedChange)
                .map(GenerationTracker::takeCommitRecord)
                .toList();
        if (!records.isEmpty()) {
            commitRecordNanos = node.time.getNanos();
            node.wal.appendCommitRecords(records);
        }
    }

    private void stopFencedReplica(int group, RaftReplica replica) {
        replicas.remove(group);
        stoppedGroups.add(group);
        fenceHandler.accept(replica.stopFencedReplica());
    }

    private void startReadRound() {
        readRequested = false;
        readRoundId++;
        for (int group = readingGroups.nextSetBit(0); group >= 0; group = readingGroups.nextSetBit(group + 1)) {
            RaftReplica replica = replicas.get(group);
            if (replica == null || replica.getReadBarriers().isIdle()) {
                readingGroups.clear(group);
            } else if (replica.getReadBarriers().tryStartRound(readRoundId)) {
                readRoundNanos = node.time.getNanos();
            }
        }
    }

    private void releaseWalPrefix() {
        if (!stoppedGroups.isEmpty()) {
            return;
        }
        walReleaseNeeded = false;
        List<HardState> states = new ArrayList<>();
        List<CommitRecord> commits = new ArrayList<>();
        long firstNeededPosition = Long.MAX_VALUE;
        for (RaftReplica replica : replicas.values()) {
            RaftState state = replica.getState();
            states.add(state.getHardState());
            commits.add(state.generations.takeCommitRecord());
            firstNeededPosition =
                    Math.min(firstNeededPosition, state.log.getWalPositionAfter(state.getCheckpointIndex()));
        }
        node.wal.releasePrefix(states, commits, firstNeededPosition);
    }

    /** Adds a replica, which recovers from its peers as if its disk were lost. */
    public void addGroup(GroupSpec spec) {
        Members.checkNodeIds(spec.members(), node.config.nodeId());
        if (replicas.containsKey(spec.group())) {
            throw new IllegalArgumentException("group=%d is already hosted".formatted(spec.group()));
        }
        node.time.readClock();
        var state = new RaftState(
                node,
                HardState.createInitial(spec, DiskState.LOST),
                CommitRecord.createInitial(spec.group()),
                new RaftLog());
        state.setTermAndVote(Math.max(spec.checkpoint().term(), node.plannedRecovery.generation()), node.site);
        replicas.put(spec.group(), new RaftReplica(state, spec.checkpoint()));
        node.links.onMembershipChanged(replicas.values());
    }

    /** Stops the local replica of {@code group}, and keeps its WAL records until {@link #removeGroup}. Returns null if it has no entry or was fenced. */
    public @Nullable RemovedReplica stopGroup(int group) {
        RaftReplica replica = replicas.remove(group);
        if (replica == null) {
            return null;
        }
        RaftState state = replica.getState();
        stoppedGroups.add(group);
        return RemovedReplica.create(state.generations.takeCommitRecord(), state.log, state.getCheckpointIndex());
    }

    /** Deletes the local replica of {@code group}. Later commands for the group are ignored. */
    public void removeGroup(int group) {
        if (replicas.remove(group) != null || stoppedGroups.remove(group)) {
            node.wal.appendGroupRemoval(group);
            node.links.onMembershipChanged(replicas.values());
            walReleaseNeeded = true;
        }
    }

    /** Sets who learns of a fenced replica. It must set the replica's files aside, and then remove and add the group. */
    public void setFenceHandler(Consumer<FencedReplica> handler) {
        fenceHandler = handler;
    }

    /** Sets who saves an abandoned tail. Its replica joins the new generation only after {@link #onTailSaved}. The handler must not re-enter. */
    public void setTailHandler(Consumer<AbandonedTail> handler) {
        node.tailHandler = handler;
    }

    /** Reports that {@code tail} has a durable copy. */
    public void onTailSaved(AbandonedTail tail) {
        runIfHosted(tail.group(), replica -> replica.getState().generations.onTailSaved(tail));
    }

    /** Changes the member nodes at other sites. If the local replica has moved, call {@link #removeGroup} instead. */
    public void setMembers(int group, int[] members) {
        RaftReplica replica = replicas.get(group);
        if (replica != null) {
            Members.checkNodeIds(members, node.config.nodeId());
            replica.setMembers(members);
            node.links.onMembershipChanged(replicas.values());
        }
    }

    /** Replaces the set of nodes that should lead no group. To drain a site, list its nodes. */
    public void setDrained(Set<Integer> nodes) {
        node.setDrained(nodes);
    }

    /** Keeps this node from requesting its groups back for a second. Repeated calls extend that to at most two minutes. */
    public void deferLeadershipRequests() {
        node.time.readClock();
        balancer.deferRequests();
    }

    /** Sets a fault that consensus cannot observe itself, such as a full disk or a stalled thread, or {@code HEALTHY} for none. */
    public void setProcessHealth(Health health) {
        node.setProcessHealth(health);
    }

    public void setTransportStatus(TransportStatus status) {
        node.links.setTransportStatus(status);
    }

    /** Drains this node until it stops, whatever {@link #setDrained} is given. */
    public void prepareShutdown() {
        node.markStopping();
    }

    /** Sets whether the local replica of {@code group} alone resigns and refuses leadership. */
    public void setGroupDrained(int group, boolean drained) {
        runIfHosted(group, replica -> replica.getState().setDrained(drained));
    }

    /** Returns the groups whose recovery lacks a quorum, and so waits for absent sites or a forced recovery. */
    public List<Integer> listBlockedRecoveries() {
        return replicas.values().stream()
                .filter(RaftReplica::isRecoveryBlocked)
                .map(replica -> replica.getState().group)
                .toList();
    }

    /**
     * Prepares the return of the site's vote to {@code predecessorNode}. Returns true once the recovery is blocked, the predecessor's disk would
     * complete its quorum, and the peers know that this replica's incarnations are void, if they can be voided. Until then the caller repeats the call.
     */
    public boolean tryAbandonRecovery(int group, int predecessorNode) {
        RaftReplica replica = replicas.get(group);
        return replica != null && replica.tryAbandonRecovery(predecessorNode);
    }

    public List<ReplicaInventory> listInventories() {
        return replicas.values().stream().map(RaftReplica::getInventory).toList();
    }

    /** Returns the peers that run, as far as this node can tell: those that dial it, and those that it has heard within {@code durationNanos}. */
    public Set<Integer> listActivePeers(long durationNanos) {
        node.time.readClock();
        return node.links.listActivePeers(durationNanos);
    }

    /** Returns, for each node with which this one shares a group, the time since the last frame that showed it to work. */
    public Map<Integer, Long> getSilenceNanosByPeer() {
        node.time.readClock();
        return node.links.getSilenceNanosByPeer();
    }

    /** Returns this node's estimate of the wall time of the majority of the sites. */
    public long getWallMillis() {
        node.time.readClock();
        return node.clusterClock.getWallMillis();
    }

    /** Drops all later frames, so that no replica learns another term or entry. For a node that is about to restart under another recovery id. */
    public void ignoreFrames() {
        ignoresFrames = true;
    }

    /** Returns the id of the newest generation of any local replica: 0 at first, and later the Unix time of its start in milliseconds. */
    public long getGeneration() {
        return replicas.values().stream()
                .mapToLong(
                        replica -> replica.getState().generations.getLineage().getGeneration())
                .max()
                .orElse(0);
    }

    /**
     * Returns the committed entries of {@code group} after {@code afterIndex} within {@code maxBytes}, but at least one if any exists. Returns null
     * if the first of them is no longer in memory.
     */
    public @Nullable List<LogEntry> findCommittedEntries(int group, long afterIndex, long maxBytes) {
        RaftReplica replica = replicas.get(group);
        if (replica == null || afterIndex < replica.getState().log.getBaseIndex()) {
            return null;
        }
        RaftState state = replica.getState();
        List<LogEntry> entries = state.log.getSlice(afterIndex, maxBytes).entries();
        return entries.subList(0, Math.clamp(state.getCommitIndex() - afterIndex, 0, entries.size()));
    }

    /** Returns the size of the committed entries of {@code group} after {@code afterIndex} that are in memory. */
    public long countCommittedBytes(int group, long afterIndex) {
        RaftReplica replica = replicas.get(group);
        return replica == null || afterIndex >= replica.getState().getCommitIndex()
                ? 0
                : replica.getState()
                        .log
                        .countBytes(afterIndex, replica.getState().getCommitIndex());
    }

    /** Returns this node's log time while a log keeps it ahead of the wall time. No wall clock affects the value, except through an entry. */
    public OptionalLong findLeadingLogMillis() {
        node.time.readClock();
        return node.clusterClock.findLeadingLogMillis();
    }

    /** Continues log time from {@link #findLeadingLogMillis} of another node, if that is later. */
    public void observeLogTime(long timeMillis) {
        node.time.readClock();
        node.clusterClock.observeLogTime(timeMillis);
    }

    public ClockStatus getClockStatus() {
        return node.clusterClock.getStatus();
    }

    /** Returns whether this node gives its groups away, because it or its network is slow or lossy, or it stalled recently. */
    public boolean isDegraded() {
        return node.links.isNodeDegraded();
    }

    public LocalDelay getLocalDelay() {
        return node.links.getStragglerDetector().getSustainedDelay();
    }

    /**
     * Returns how long new entries wait for this node's links. The worst site does not count while a majority remains, nor does a peer that is
     * degraded or catching up, so a lasting backlog means that the cluster admits more than its links carry.
     */
    public long getLinkBacklogNanos() {
        return node.links.getOverloadNanos();
    }

    /** Returns the worst state of this node and its replicas. */
    public Health getHealth() {
        return replicas.values().stream()
                .map(replica -> replica.getSummary().health())
                .reduce(node.getHealth(), Health::selectWorse);
    }

    public List<GroupMetrics> getMetrics() {
        return replicas.values().stream().map(RaftReplica::getMetrics).toList();
    }

    @Override
    public void proposeEntry(int group, long term, byte[] payload) {
        if (payload.length == 0) {
            throw new IllegalArgumentException(
                    "payload for group=%d is empty, which is reserved for a term's first entry".formatted(group));
        }
        node.time.readClock();
        runIfHosted(group, replica -> replica.proposeEntry(term, payload));
    }

    @Override
    public void requestReadBarrier(int group, long token) {
        readRequested = true;
        readingGroups.set(group);
        runIfHosted(group, replica -> replica.getReadBarriers().requestBarrier(token));
    }

    @Override
    public void compactLog(int group, long index) {
        walReleaseNeeded = true;
        runIfHosted(group, replica -> replica.compactLog(index));
    }

    @Override
    public void onSnapshotInstalled(int group, long index, long term, long timeMillis) {
        walReleaseNeeded = true;
        runIfHosted(group, replica -> replica.onSnapshotInstalled(new LogPosition(index, term, timeMillis)));
    }

    @Override
    public void onSnapshotFailed(int group) {
        runIfHosted(group, RaftReplica::onSnapshotFailed);
    }

    @Override
    public void setStorageFault(int group, boolean faulty) {
        runIfHosted(group, replica -> replica.getState().setStorageFault(faulty));
    }

    @Override
    public void onApplied(int group, long index) {
        runIfHosted(group, replica -> replica.onApplied(index));
    }

    /** Commands are queued, so they can arrive after their group was removed. */
    private void runIfHosted(int group, Consumer<RaftReplica> command) {
        RaftReplica replica = replicas.get(group);
        if (replica != null) {
            command.accept(replica);
        }
    }
}
