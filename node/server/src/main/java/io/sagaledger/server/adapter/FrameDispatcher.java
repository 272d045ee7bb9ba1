package io.sagaledger.server.adapter;

import io.sagaledger.server.admission.AdmissionController;
import io.sagaledger.server.admission.LoadReporter;
import io.sagaledger.server.console.LatencyCollector;
import io.sagaledger.server.placement.NodePlacement;
import io.sagaledger.server.thread.Actor;
import io.sagaledger.server.thread.NodeThreads;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.transport.FrameReceiver;
import io.sagaledger.transport.Lane;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Queues each received frame for the thread that handles it. A full queue drops frames, as a congested network would. */
public final class FrameDispatcher implements FrameReceiver {
    /** Far above the limit for client requests, so a worker refuses new work long before it loses admitted work. */
    private static final long MAX_QUEUED_BYTES = 128L << 20;

    private static final int FRAME_OVERHEAD_BYTES = 64;

    private final NodeThreads threads;
    private final NodeStorage storage;
    private final LatencyCollector latencies;
    private final AdmissionController admission;
    private final LongAdder droppedFrameCount = new LongAdder();

    public FrameDispatcher(
            NodeThreads threads, NodeStorage storage, LatencyCollector latencies, AdmissionController admission) {
        this.threads = threads;
        this.storage = storage;
        this.latencies = latencies;
        this.admission = admission;
    }

    @Override
    public void onFrame(int sourceNode, Lane lane, int worker, byte[] payload) {
        switch (lane) {
            case CONSENSUS, HEARTBEAT ->
                queueFrame(threads.consensus, payload, node -> node.onFrame(sourceNode, payload));
            case SHARD -> {
                if (worker == NodePlacement.GOSSIP_WORKER) {
                    queueFrame(threads.placement, payload, agent -> agent.onFrame(sourceNode, payload));
                } else {
                    queueFrame(threads.workers.get(worker), payload, host -> host.onFrame(sourceNode, payload));
                }
            }
            case CONSOLE -> {
                if (worker == LoadReporter.REPORT_WORKER) {
                    admission.recordReport(sourceNode, payload, System.nanoTime());
                } else {
                    latencies.onFrame(sourceNode, payload);
                }
            }
            case STORAGE -> storage.onFrame(sourceNode, payload);
        }
    }

    public long getDroppedFrameCount() {
        return droppedFrameCount.sum();
    }

    // A frame that has a valid checksum and protocol version but cannot be decoded is a defect, and stops the node.
    private <T> void queueFrame(Actor<T> actor, byte[] payload, Consumer<T> handler) {
        if (actor.offerTask(handler, payload.length + FRAME_OVERHEAD_BYTES, MAX_QUEUED_BYTES)) {
            actor.wakeThread();
        } else {
            droppedFrameCount.increment();
        }
    }
}
