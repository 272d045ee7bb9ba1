package io.sagaledger.server.adapter;

import io.sagaledger.consensus.ConsensusCommands;
import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.engine.runtime.PaymentEnvironment;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.EndpointBatch;
import io.sagaledger.replica.NodeCapacity;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.server.approval.ApprovalPoster;
import io.sagaledger.server.approval.EndpointUnavailableException;
import io.sagaledger.server.thread.Mailbox;
import io.sagaledger.server.timing.EntryTimer;
import java.util.Map;
import java.util.function.Consumer;

/** Connects one shard worker to the node's clock, threads and sockets. */
public record WorkerEnvironment(int workerIndex, Mailbox<ShardHost> mailbox, Outputs outputs)
        implements PaymentEnvironment {
    /** The destinations that all workers of a node share. */
    public record Outputs(
            ConsensusCommands consensus,
            NodeCapacity capacity,
            FrameDispatcher frames,
            EntryTimer entries,
            ApprovalPoster approvals,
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
    public void postApprovals(
            ApprovalBatch batch,
            Consumer<Map<TransferId, ApprovalBatch.Answer>> onVerdicts,
            Consumer<EndpointBatch.Failure> onFailure) {
        var _ = outputs.approvals()
                .postBatch(batch)
                .whenComplete((verdicts, failure) -> mailbox.postTask(
                        failure == null
                                ? _ -> onVerdicts.accept(verdicts)
                                : _ -> onFailure.accept(
                                        failure instanceof EndpointUnavailableException
                                                ? EndpointBatch.Failure.UNAVAILABLE
                                                : EndpointBatch.Failure.REFUSED)));
    }

    @Override
    public void onSettings(Settings settings) {
        outputs.onSettings().accept(settings);
    }
}
