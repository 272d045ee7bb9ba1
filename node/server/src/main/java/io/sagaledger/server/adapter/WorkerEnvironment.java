package io.sagaledger.server.adapter;

import io.sagaledger.consensus.ConsensusCommands;
import io.sagaledger.engine.runtime.ApprovalSender;
import io.sagaledger.engine.runtime.PaymentEnvironment;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.CutClock;
import io.sagaledger.replica.NodeCapacity;
import io.sagaledger.server.approval.NodeRelay;
import io.sagaledger.server.timing.EntryTimer;
import java.util.function.Consumer;

/** Connects one shard worker to the node's clock, threads and sockets. */
public record WorkerEnvironment(int workerIndex, Outputs outputs) implements PaymentEnvironment {
    /** The destinations that all workers of a node share. */
    public record Outputs(
            ConsensusCommands consensus,
            NodeCapacity capacity,
            CutClock cutClock,
            FrameDispatcher frames,
            EntryTimer entries,
            NodeRelay relay,
            Consumer<Settings> onSettings) {}

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public ConsensusCommands getConsensus() {
        return outputs.consensus();
    }

    @Override
    public CutClock getCutClock() {
        return outputs.cutClock();
    }

    @Override
    public NodeCapacity getCapacity() {
        return outputs.capacity();
    }

    @Override
    public void sendFrame(int node, int worker, byte[] frame) {
        outputs.frames().sendWorkerFrame(workerIndex, node, worker, frame);
    }

    @Override
    public void onEntryDeferred(int shard) {
        outputs.entries().recordDeferral(shard);
    }

    @Override
    public ApprovalSender getEndpointSender() {
        return outputs.relay().getClient(workerIndex);
    }

    @Override
    public void onSettings(Settings settings) {
        outputs.onSettings().accept(settings);
    }
}
