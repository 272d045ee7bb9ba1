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
import io.sagaledger.transport.FrameReceiver;
import io.sagaledger.transport.Lane;
import io.sagaledger.transport.PeerTransport;
import java.util.Map;
import java.util.function.Consumer;

/** Connects one shard worker to the node's clock, threads and sockets. */
public record WorkerEnvironment(Mailbox<ShardHost> mailbox, Outputs outputs) implements PaymentEnvironment {
    /** The destinations that all workers of {@code node} share. */
    public record Outputs(
            int node,
            ConsensusCommands consensus,
            NodeCapacity capacity,
            PeerTransport transport,
            FrameReceiver localReceiver,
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
        if (node == outputs.node()) {
            outputs.localReceiver().onFrame(node, Lane.SHARD, worker, frame);
        } else {
            outputs.transport().sendFrame(node, Lane.SHARD, worker, frame);
        }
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
