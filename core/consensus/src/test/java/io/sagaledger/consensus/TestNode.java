package io.sagaledger.consensus;

import io.sagaledger.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/** A simulated process: a consensus node with its disk and a state machine that only records its position. */
final class TestNode implements ConsensusListener, ConsensusClock {
    final int id;
    final Map<Integer, GroupStatus> statuses = new TreeMap<>();
    final Map<Integer, LogPosition> delivered = new TreeMap<>();
    /** Per group and token, the index that was committed anywhere when the read arrived. */
    final Map<Integer, TreeMap<Long, Long>> pendingReads = new TreeMap<>();

    TestDisk disk = new TestDisk();
    ConsensusNode consensus;
    long syncDelayMillis = 2;
    long diskStalledUntilMillis;
    long pausedUntilMillis;
    long wallClockErrorMillis;
    /** Set before the start. It applies to the monotonic clock and the wall clock, as a slew on Linux does. */
    long clockRateErrorPpm;
    /** Set before the start. The error of the clock that NTP does not adjust; the rest of {@code clockRateErrorPpm} is a slew. */
    long oscillatorErrorPpm;

    boolean applyPaused;
    /** By group, how long after its delivery an entry is applied. */
    IntToLongFunction applyDelayMillis = _ -> 0;

    int snapshotCount;
    final List<FencedReplica> fencedReplicas = new ArrayList<>();
    final List<TestDisk> setAsideDisks = new ArrayList<>();
    final List<AbandonedTail> savedTails = new ArrayList<>();

    /** Whether the copy of an abandoned tail never becomes durable. */
    boolean tailWritesHang;

    private final TestCluster cluster;
    private final ArrayDeque<Runnable> inputs = new ArrayDeque<>();
    private final ArrayDeque<DelayedApply> delayedApplies = new ArrayDeque<>();
    private long clockOriginNanos;
    private OptionalLong previousOffsetMillis = OptionalLong.empty();
    private long deadlineNanos;
    private long syncingPosition;
    private long syncEndMillis;
    private long readToken;

    private record DelayedApply(int group, long index, long dueMillis) {}

    TestNode(TestCluster cluster, int id) {
        this.cluster = cluster;
        this.id = id;
    }

    /** Starts a process after a reboot, which changes the monotonic clock. */
    void startProcess() {
        clockOriginNanos = cluster.random.nextLong() / 4;
        startOnSameClock(OptionalLong.empty());
    }

    void startOnSameClock(OptionalLong clockOffsetMillis) {
        previousOffsetMillis = clockOffsetMillis;
        deadlineNanos = Long.MIN_VALUE;
        consensus = new ConsensusNode(
                cluster.createConfig(id),
                new ConsensusPorts(
                        this,
                        (destination, frame) -> cluster.sendDataFrame(id, destination, frame),
                        (destination, frame) -> cluster.sendFrame(id, destination, frame),
                        disk,
                        this));
        consensus.setFenceHandler(fenced -> enqueueInput(() -> rebuildReplica(fenced)));
        consensus.setPlannedRecovery(disk.recovery);
        consensus.setTailHandler(tail -> enqueueInput(() -> saveTail(tail)));
        disk.records.forEach(consensus::replayWalRecord);
        List<GroupSpec> groups = new ArrayList<>();
        for (int group = 0; group < cluster.groupCount; group++) {
            if (cluster.members[group][NodeIds.getSite(id)] == id) {
                groups.add(openGroup(group));
            }
        }
        consensus.startGroups(disk.diskState, groups);
    }

    private void saveTail(AbandonedTail tail) {
        if (!tailWritesHang) {
            savedTails.add(tail);
            consensus.onTailSaved(tail);
        }
    }

    private void rebuildReplica(FencedReplica fenced) {
        fencedReplicas.add(fenced);
        consensus.removeGroup(fenced.group());
        disk.checkpoints.remove(fenced.group());
        consensus.addGroup(openGroup(fenced.group()));
    }

    GroupSpec openGroup(int group) {
        delivered.put(group, disk.getCheckpoint(group));
        pendingReads.put(group, new TreeMap<>());
        return new GroupSpec(group, cluster.members[group], disk.getCheckpoint(group));
    }

    void crashProcess() {
        consensus = null;
        disk = disk.copyAfterCrash(cluster.random.nextInt(3));
        syncingPosition = 0;
        pausedUntilMillis = 0;
        inputs.clear();
        delayedApplies.clear();
        statuses.clear();
        delivered.clear();
        pendingReads.clear();
    }

    void restartWithDisk(TestDisk replacement, DiskState diskState) {
        crashProcess();
        disk = replacement.copyAfterCrash(0);
        disk.diskState = diskState;
        startProcess();
    }

    void enqueueInput(Runnable input) {
        if (consensus != null) {
            inputs.add(input);
        }
    }

    void runStep() {
        if (consensus == null || cluster.nowMillis < pausedUntilMillis) {
            return;
        }
        if (syncingPosition != 0 && cluster.nowMillis >= Math.max(syncEndMillis, diskStalledUntilMillis)) {
            disk.completeSync(syncingPosition);
            syncingPosition = 0;
            inputs.add(() -> consensus.onWalSynced(disk.syncedPosition));
        }
        if (!inputs.isEmpty() || getMonotonicNanos() >= deadlineNanos) {
            while (!inputs.isEmpty()) {
                inputs.remove().run();
            }
            if (!applyPaused) {
                applyEntries();
            }
            deadlineNanos = consensus.flushOutput();
        }
        if (syncingPosition == 0 && disk.requestedPosition > disk.syncedPosition) {
            syncingPosition = disk.requestedPosition;
            syncEndMillis = cluster.nowMillis + syncDelayMillis;
        }
    }

    private void applyEntries() {
        delivered.forEach((group, position) -> {
            long delayMillis = applyDelayMillis.applyAsLong(group);
            if (delayMillis == 0) {
                consensus.onApplied(group, position.index());
            } else {
                delayedApplies.add(new DelayedApply(group, position.index(), cluster.nowMillis + delayMillis));
            }
        });
        while (!delayedApplies.isEmpty() && delayedApplies.element().dueMillis() <= cluster.nowMillis) {
            DelayedApply apply = delayedApplies.remove();
            consensus.onApplied(apply.group(), apply.index());
        }
    }

    boolean hasLease(int group) {
        return statuses.containsKey(group) && statuses.get(group).leaseExpiryNanos() > getMonotonicNanos();
    }

    /** Returns whether this node has the lease and has delivered the first entry of its term. */
    boolean ownsGroup(int group) {
        return hasLease(group)
                && delivered.get(group).term() == statuses.get(group).term();
    }

    void proposeEntry(int group) {
        var payload = new ByteWriter();
        payload.writeLong(cluster.random.nextLong());
        long term = statuses.get(group).term();
        enqueueInput(
                () -> consensus.proposeEntry(group, term, Arrays.copyOf(payload.toByteArray(), cluster.payloadBytes)));
    }

    void requestRead(int group) {
        long token = ++readToken;
        pendingReads.get(group).put(token, cluster.checker.getCommitIndex(group));
        enqueueInput(() -> consensus.requestReadBarrier(group, token));
    }

    void writeCheckpoint(int group) {
        LogPosition position = delivered.get(group);
        disk.checkpoints.put(group, position);
        enqueueInput(() -> consensus.compactLog(group, position.index()));
    }

    @Override
    public void onCommitted(int group, LogEntry entry) {
        cluster.checker.checkCommitted(group, delivered.get(group), entry);
        delivered.put(group, new LogPosition(entry.index(), entry.term(), entry.timeMillis()));
    }

    @Override
    public void onStatusChanged(int group, GroupStatus status) {
        statuses.put(group, status);
        cluster.checker.checkStatus(group, status);
        if (cluster.nodes.stream().filter(node -> node.hasLease(group)).count() > 1) {
            throw new AssertionError("two nodes hold the lease of group=" + group);
        }
    }

    @Override
    public void onReadBarrier(int group, long token) {
        Map<Long, Long> covered = pendingReads.get(group).headMap(token, true);
        for (long requiredIndex : covered.values()) {
            if (delivered.get(group).index() < requiredIndex) {
                throw new AssertionError("read at %s misses index=%d".formatted(delivered.get(group), requiredIndex));
            }
        }
        covered.clear();
    }

    @Override
    public void onSnapshotNeeded(int group, int sourceNode) {
        long requestingProcess = clockOriginNanos;
        TestNode source = cluster.getNode(sourceNode);
        LogPosition checkpoint = source.disk.getCheckpoint(group);
        cluster.scheduleEvent(
                200,
                () -> enqueueInput(() -> {
                    if (clockOriginNanos == requestingProcess) {
                        installSnapshot(group, source, checkpoint);
                    }
                }));
    }

    private void installSnapshot(int group, TestNode source, LogPosition checkpoint) {
        if (source.consensus == null || checkpoint.index() == 0) {
            consensus.onSnapshotFailed(group);
            return;
        }
        snapshotCount++;
        disk.checkpoints.put(group, checkpoint);
        delivered.put(group, checkpoint);
        consensus.onSnapshotInstalled(group, checkpoint.index(), checkpoint.term(), checkpoint.timeMillis());
    }

    @Override
    public void onClusterTime(long offsetMillis) {}

    @Override
    public OptionalLong getPreviousOffsetMillis() {
        return previousOffsetMillis;
    }

    @Override
    public long getMonotonicNanos() {
        return clockOriginNanos + cluster.nowMillis * (Timeouts.MILLISECOND_NANOS + clockRateErrorPpm);
    }

    @Override
    public long getSlewNanos() {
        return cluster.nowMillis * (clockRateErrorPpm - oscillatorErrorPpm);
    }

    @Override
    public long getWallMillis() {
        return cluster.getWallMillis() + wallClockErrorMillis + cluster.nowMillis * clockRateErrorPpm / 1_000_000;
    }
}
