package io.sagaledger.server.adapter;

import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.server.control.ControlSender;
import io.sagaledger.server.wire.ControlMessage;
import io.sagaledger.server.wire.LogLeadReport;
import java.time.Duration;
import java.util.Collection;

/**
 * Tells every node this node's log time while that is ahead of the wall time. Deadlines pass between gateways and shards, and consensus learns a lead only
 * from the logs on its own node. Methods run on the consensus thread.
 */
public record LogLeadReporter(int localNode, ControlSender sender) {
    public static final Duration INTERVAL = Duration.ofMillis(500);

    public void reportLead(ConsensusNode consensus, Collection<Integer> nodes) {
        consensus.findLeadingLogMillis().ifPresent(timeMillis -> {
            var report = ControlMessage.newBuilder()
                    .setLogLeadReport(LogLeadReport.newBuilder().setLogTimeMillis(timeMillis));
            nodes.stream().filter(node -> node != localNode).forEach(node -> sender.sendMessage(node, report));
        });
    }
}
