package io.sagaledger.relay;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Settings;
import io.sagaledger.relay.wire.RelayState;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * One node's relay: it takes encoded lines from the owners of the cluster, and posts them to the participants' endpoints or writes them
 * to their streams. It stores nothing, because an owner repeats whatever it gets no result for. It owns no thread, clock or socket. One
 * thread passes it inputs and then calls {@link #flushOutput}.
 */
public final class Relay {
    static final long TICK_NANOS = 100_000_000;

    /** A line is dropped this long after its owner checked the lease, so that a deposed owner soon calls no participant (promise P7). */
    static final long MAX_WAIT_NANOS = 1_000_000_000;

    /** Lines are repeated once their stream or endpoint has made no progress toward them for this time, or later if it is usually slow. */
    static final long REPEAT_DELAY_NANOS = 1_000_000_000;

    /** No payment waits for a notice, so it waits up to this long to share a post or a write with other lines. */
    static final long MAX_NOTICE_DELAY_NANOS = TICK_NANOS;

    static final long OFFLINE_DELAY_NANOS = 5_000_000_000L;

    private static final int CONFIRMATION_INTERVAL_TICKS = 2;

    /** A frame of lines whose header has been read. */
    private record ReceivedFrame(OutgoingFrame.Header header, ResultFrames.OpenFrame frame, ByteReader batches) {}

    private final int node;
    private final long processId;
    private final RelayEnvironment environment;
    private final ResultFrames results;
    private final DeliveryStatistics statistics = new DeliveryStatistics();
    private final RelayDirectory directory;
    private final PushDelivery push;
    private final PullDelivery pull;

    /** The frames of owners whose settings are newer than this node's, which may lack a participant or have a retired secret. */
    private final ArrayDeque<ReceivedFrame> deferredFrames = new ArrayDeque<>();

    private final Map<Integer, ByteWriter> acknowledgementsByNode = new LinkedHashMap<>();
    private long nextTickNanos = Long.MIN_VALUE;
    private long tickCount;

    public Relay(int node, long processId, RelayLimits limits, RelayEnvironment environment) {
        this.node = node;
        this.processId = processId;
        this.environment = environment;
        results = new ResultFrames(environment);
        directory = new RelayDirectory(node, processId, environment);
        push = new PushDelivery(limits, environment, results, statistics);
        pull = new PullDelivery(node, processId, limits, environment, results, statistics);
    }

    /** Thread-safe. */
    public Routes getRoutes() {
        return directory.getRoutes();
    }

    /** Thread-safe. */
    public DeliveryStatistics getStatistics() {
        return statistics;
    }

    /** Processes a frame of a {@link RelayClient} or of another relay. */
    public void onFrame(int fromNode, byte[] frame) {
        var reader = new ByteReader(frame);
        switch (reader.readCode(FrameType.CODES)) {
            case LINES -> receiveLines(fromNode, reader);
            case HEARTBEAT -> directory.onHeartbeat(fromNode, reader);
            case ACKNOWLEDGEMENTS -> {
                while (reader.hasRemaining()) {
                    pull.acknowledgeLines(reader.readVarInt(), reader.readLong(), reader.readLong());
                }
            }
        }
    }

    private void receiveLines(int fromNode, ByteReader reader) {
        var header = OutgoingFrame.Header.readFrom(reader);
        long nowNanos = environment.getNanoTime();
        var frame = new ReceivedFrame(
                header,
                results.addFrame(
                        fromNode,
                        header.worker(),
                        header.frameId(),
                        Math.min(nowNanos, header.sentNanos()),
                        header.batchCount()),
                reader);
        if (!tryDeliverFrame(frame, nowNanos)) {
            deferredFrames.add(frame);
        }
    }

    private boolean tryDeliverFrame(ReceivedFrame received, long nowNanos) {
        Settings settings = environment.getSettings();
        // The age of a frame for an earlier process is unknown.
        boolean isExpired = received.header().relayProcessId() != processId
                || nowNanos - received.frame().sentNanos >= MAX_WAIT_NANOS;
        if (!isExpired && settings.version() < received.header().settingsVersion()) {
            return false;
        }
        ByteReader reader = received.batches();
        for (int index = 0; index < received.header().batchCount(); index++) {
            var batch = new RelayedBatch(received.frame(), index, reader);
            int textBytes = reader.readInt();
            var text = new ByteReader(reader.getArray(), reader.skipBytes(textBytes), textBytes);
            if (isExpired) {
                results.reportResult(batch, ResultType.UNAVAILABLE);
            } else if (batch.isPulled) {
                pull.addBatch(batch, text, nowNanos);
            } else {
                push.addBatch(batch, text);
            }
        }
        return true;
    }

    /** Opens a stream and returns its id, or returns 0 after telling {@code listener} why not. */
    public long openStream(int participantId, StreamListener listener) {
        return pull.openStream(participantId, listener, isServing(), getRoutes());
    }

    /** The lines of a stream that is not writable wait, until they expire and their owners send them another way. */
    public void setStreamWritable(long streamId, boolean isWritable) {
        pull.setWritable(streamId, isWritable);
    }

    public void closeStream(long streamId) {
        pull.closeStream(streamId);
    }

    /** Acknowledges the lines up to {@code sequence} of a stream at any node. An unknown or foreign {@code streamId} has no effect. */
    public void acknowledgeLines(int participantId, long streamId, long sequence) {
        int streamNode = PullDelivery.getNode(streamId);
        if (streamNode == node) {
            pull.acknowledgeLines(participantId, streamId, sequence);
        } else if (environment.listNodes().contains(streamNode)) {
            ByteWriter frame = acknowledgementsByNode.computeIfAbsent(streamNode, _ -> new ByteWriter());
            if (frame.isEmpty()) {
                frame.writeCode(FrameType.ACKNOWLEDGEMENTS);
            }
            frame.writeVarLong(participantId);
            frame.writeLong(streamId);
            frame.writeLong(sequence);
        }
    }

    private boolean isServing() {
        return environment.isHealthy() && directory.hasQuorum();
    }

    /** Runs due timers, starts posts and sends lines and frames. Returns the monotonic time at which to call again without input. */
    public long flushOutput() {
        long nowNanos = environment.getNanoTime();
        for (int remaining = deferredFrames.size(); remaining > 0; remaining--) {
            ReceivedFrame frame = deferredFrames.remove();
            if (!tryDeliverFrame(frame, nowNanos)) {
                deferredFrames.add(frame);
            }
        }
        if (nowNanos >= nextTickNanos) {
            nextTickNanos = nowNanos + TICK_NANOS;
            onTick(nowNanos);
        }
        pull.writeLines(nowNanos);
        long deadlineNanos = Math.min(nextTickNanos, push.startPosts(nowNanos));
        deadlineNanos = Math.min(deadlineNanos, results.sendFrames(nowNanos));
        acknowledgementsByNode.forEach((peer, frame) -> environment.sendToRelay(peer, frame.toByteArray()));
        acknowledgementsByNode.clear();
        return deadlineNanos;
    }

    private void onTick(long nowNanos) {
        RelayState.Builder state = RelayState.newBuilder().setServing(isServing());
        pull.onTick(state, getRoutes(), nowNanos);
        push.reportOverduePosts(nowNanos);
        if (state.getServing()) {
            push.probeEndpoints(getRoutes(), nowNanos);
        }
        push.describeEndpoints(state, nowNanos);
        directory.onTick(state.build());
        if (++tickCount % CONFIRMATION_INTERVAL_TICKS == 0) {
            results.confirmOpenFrames();
        }
    }
}
