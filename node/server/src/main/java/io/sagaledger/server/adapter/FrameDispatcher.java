package io.sagaledger.server.adapter;

import io.sagaledger.server.approval.NodeRelay;
import io.sagaledger.server.thread.Actor;
import io.sagaledger.server.thread.NodeThreads;
import io.sagaledger.server.timing.HopTimer;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.transport.FrameReceiver;
import io.sagaledger.transport.Lane;
import io.sagaledger.transport.PeerTransport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Queues each received frame for the thread that handles it. A full queue drops frames, as a congested network would. */
public final class FrameDispatcher implements FrameReceiver {
    private static final int FRAME_OVERHEAD_BYTES = 64;

    private final int node;
    private final PeerTransport transport;
    private final HopTimer hops;
    private final NodeThreads threads;
    private final NodeStorage storage;
    private final ControlDispatcher control;
    private final NodeRelay relay;
    /** Client requests share the actors' queues, but take none of the frames' memory. */
    private final Map<Actor<?>, AtomicLong> queuedBytesByActor = new ConcurrentHashMap<>();

    private volatile long maxQueuedBytes = Long.MAX_VALUE;
    private final LongAdder droppedFrameCount = new LongAdder();

    public FrameDispatcher(
            int node,
            PeerTransport transport,
            HopTimer hops,
            NodeThreads threads,
            NodeStorage storage,
            ControlDispatcher control,
            NodeRelay relay) {
        this.relay = relay;
        this.control = control;
        this.node = node;
        this.transport = transport;
        this.hops = hops;
        this.threads = threads;
        this.storage = storage;
    }

    @Override
    public void onFrame(int sourceNode, Lane lane, int worker, byte[] payload) {
        switch (lane) {
            case CONSENSUS, HEARTBEAT ->
                queueFrame(threads.consensus, payload, consensus -> consensus.onFrame(sourceNode, payload));
            case SHARD -> {
                if (worker >= HopTimer.FIRST_PROBE_ADDRESS) {
                    queueFrame(
                            threads.workers.get(worker - HopTimer.FIRST_PROBE_ADDRESS),
                            payload,
                            _ -> hops.onFrame(sourceNode, payload, this::sendShardFrame));
                } else {
                    queueFrame(threads.workers.get(worker), payload, host -> host.onFrame(sourceNode, payload));
                }
            }
            case CONTROL -> control.onFrame(sourceNode, payload);
            case PLACEMENT -> queueFrame(threads.placement, payload, agent -> agent.onFrame(sourceNode, payload));
            case RECOVERY ->
                queueFrame(
                        threads.placement, payload, agent -> agent.getRecovery().onFrame(sourceNode, payload));
            case RELAY -> relay.dispatchFrame(sourceNode, worker, payload, this::queueFrame);
            case STORAGE -> storage.onFrame(sourceNode, payload);
        }
    }

    @Override
    public void onFrameOfOtherRecovery(int sourceNode, Lane lane, byte[] payload) {
        if (lane == Lane.RECOVERY) {
            onFrame(sourceNode, lane, 0, payload);
        } else if (lane == Lane.CONTROL) {
            control.onFrameOfOtherRecovery(sourceNode, payload);
        }
    }

    /** Sends a frame of {@code sourceWorker} to {@code worker} of {@code destination}, which may be this node. */
    void sendWorkerFrame(int sourceWorker, int destination, int worker, byte[] frame) {
        sendShardFrame(destination, worker, frame);
        hops.sampleFrame(sourceWorker, destination, worker, this::sendShardFrame);
    }

    private void sendShardFrame(int destination, int address, byte[] frame) {
        if (destination == node) {
            onFrame(node, Lane.SHARD, address, frame);
        } else {
            transport.sendFrame(destination, Lane.SHARD, address, frame);
        }
    }

    public long getQueuedBytes() {
        return queuedBytesByActor.values().stream().mapToLong(AtomicLong::get).sum();
    }

    /** Drops further frames for a thread while {@code limitBytes} of them wait for it. */
    public void limitQueues(long limitBytes) {
        maxQueuedBytes = limitBytes;
    }

    public long getDroppedFrameCount() {
        return droppedFrameCount.sum();
    }

    // A frame that has a valid checksum and protocol version but cannot be decoded is a defect, and stops the node.
    private <T> void queueFrame(Actor<T> actor, byte[] payload, Consumer<T> handler) {
        AtomicLong queuedBytes = queuedBytesByActor.computeIfAbsent(actor, _ -> new AtomicLong());
        if (queuedBytes.get() >= maxQueuedBytes) {
            droppedFrameCount.increment();
            return;
        }
        int sizeBytes = payload.length + FRAME_OVERHEAD_BYTES;
        queuedBytes.addAndGet(sizeBytes);
        actor.postFrame(
                state -> {
                    queuedBytes.addAndGet(-sizeBytes);
                    handler.accept(state);
                },
                sizeBytes);
    }
}
