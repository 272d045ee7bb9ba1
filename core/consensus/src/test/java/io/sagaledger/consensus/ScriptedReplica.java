package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import io.sagaledger.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** One real replica of group 0 whose peers, clock and sync completions a test controls message by message. */
final class ScriptedReplica implements ConsensusListener, ConsensusClock {
    static final int LOCAL_SITE = 0;

    final List<EntryId> committed = new ArrayList<>();
    final List<Long> readTokens = new ArrayList<>();
    final List<Envelope> sent = new ArrayList<>();
    TestDisk disk = new TestDisk();
    ConsensusNode consensus;
    GroupStatus status;
    /** The error of the cluster time, because every wall clock here equals the monotonic clock. */
    long clusterTimeOffsetMillis;
    /** While set, no frame of the replica reaches a peer, so the peers keep echoing an earlier one. */
    boolean outboundDelayed;
    /** The vector that the scripted peers attach to their messages. */
    Incarnations peerIncarnations = Incarnations.INITIAL;

    private final FrameId[] frameIds = new FrameId[SITE_COUNT];
    private long nowNanos;
    private long sequence;

    ScriptedReplica() {
        restartProcess(DiskState.INTACT);
        advanceTime(1_000);
    }

    void restartProcess(DiskState diskState) {
        disk = disk.copyAfterCrash(0);
        consensus = new ConsensusNode(
                ConsensusConfig.createDefault(LOCAL_SITE, ++sequence),
                new ConsensusPorts(this, this::recordFrame, this::recordFrame, disk, this));
        disk.records.forEach(consensus::replayWalRecord);
        consensus.startGroups(diskState, List.of(new GroupSpec(0, new int[] {0, 1, 2, 3, 4}, LogPosition.INITIAL)));
        syncWal();
    }

    private void recordFrame(int destination, byte[] bytes) {
        Frame frame = Frame.decode(bytes);
        if (!outboundDelayed) {
            frameIds[destination] = frame.id();
        }
        sent.addAll(frame.envelopes());
    }

    void advanceTime(long durationMillis) {
        for (long step = 0; step < durationMillis; step++) {
            nowNanos += Timeouts.MILLISECOND_NANOS;
            consensus.flushOutput();
        }
    }

    void syncWal() {
        syncWal(disk.appendedPosition);
    }

    void syncWal(long position) {
        disk.completeSync(position);
        consensus.onWalSynced(position);
        consensus.flushOutput();
    }

    void receiveMessage(int site, long term, Message message) {
        receiveMessage(site, term, message instanceof Message.Append ? Role.LEADER : Role.FOLLOWER, message);
    }

    private void receiveMessage(int site, long term, Role role, Message message) {
        sequence++;
        var summary = new ReplicaSummary(
                0, Lineage.INITIAL, term, peerIncarnations, role, false, 0, Health.HEALTHY, SITE_COUNT);
        var frame = new Frame(
                new FrameId(site, sequence, sequence),
                frameIds[site],
                0,
                getWallMillis(),
                null,
                List.of(summary),
                List.of(new Envelope(0, 0, term, peerIncarnations, message)));
        consensus.onFrame(site, frame.encode(new ByteWriter()));
        consensus.flushOutput();
    }

    static LogSlice createLog(long... entryTerms) {
        List<LogEntry> entries = IntStream.range(0, entryTerms.length)
                .mapToObj(offset -> new LogEntry(entryTerms[offset], offset + 1, 0, 1, new byte[1]))
                .toList();
        return new LogSlice(new EntryId(0, 0), entries, false);
    }

    /** Delivers a leader's log from index 1, with nothing committed. */
    void receiveLog(int site, long term, long... entryTerms) {
        receiveMessage(site, term, new Message.Append(0, 0, false, createLog(entryTerms)));
    }

    void receiveAck(int site, long term, long index) {
        receiveMessage(site, term, new Message.Ack(index, 0));
    }

    <M extends Message> List<M> getSent(Class<M> type) {
        return sent.stream()
                .map(Envelope::message)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    @Override
    public void onCommitted(int group, LogEntry entry) {
        committed.add(EntryId.of(entry));
    }

    @Override
    public void onStatusChanged(int group, GroupStatus newStatus) {
        status = newStatus;
    }

    @Override
    public void onReadBarrier(int group, long token) {
        readTokens.add(token);
    }

    @Override
    public void onSnapshotNeeded(int group, int sourceNode) {
        throw new AssertionError("unexpected snapshot request to sourceNode=" + sourceNode);
    }

    @Override
    public void onClusterTime(long offsetMillis) {
        clusterTimeOffsetMillis = offsetMillis;
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return nowNanos / Timeouts.MILLISECOND_NANOS;
    }
}
