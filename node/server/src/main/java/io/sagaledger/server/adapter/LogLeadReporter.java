package io.sagaledger.server.adapter;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.consensus.FrameSender;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.replica.machine.FeatureLevel;
import java.time.Duration;
import java.util.Collection;

/**
 * Tells every node this node's log time while that is ahead of the wall time. Deadlines pass between gateways and shards, and consensus learns a lead only
 * from the logs on its own node. Methods run on the consensus thread.
 */
public record LogLeadReporter(int localNode, FrameSender sender) {
    public static final Duration INTERVAL = Duration.ofMillis(500);

    /** The worker address that marks a frame on the console lane as such a report. */
    public static final int REPORT_WORKER = 5;

    /** Skips the nodes of older releases, which would take the frame for a histogram. */
    public void reportLead(ConsensusNode consensus, Collection<ClusterView.Node> nodes) {
        consensus.findLeadingLogMillis().ifPresent(timeMillis -> {
            ByteWriter report = new ByteWriter();
            report.writeVarLong(timeMillis);
            nodes.stream()
                    .filter(node -> node.supportsLevel(FeatureLevel.LEVEL_4))
                    .map(ClusterView.Node::id)
                    .filter(node -> node != localNode)
                    .forEach(node -> sender.sendFrame(node, report.toByteArray()));
        });
    }

    static void applyReport(ConsensusNode consensus, byte[] report) {
        consensus.observeLogTime(new ByteReader(report).readVarLong());
    }
}
