package io.sagaledger.simulator.cluster;

import io.sagaledger.consensus.ConsensusListener;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** Checks each output of consensus, and queues it to the group's shard worker. */
final class CheckedConsensusListener implements ConsensusListener {
    private final ClusterContext context;
    private final SimulatedNode node;
    private final IntFunction<ShardWorker> workersByShard;
    private final Set<Integer> recoveringShards;
    private final Map<Integer, TracedStatus> tracedStatuses = new HashMap<>();

    /** The components of a status that do not change at every lease renewal. */
    private record TracedStatus(long term, int leaderNode, boolean hasQuorum, Health health) {}

    CheckedConsensusListener(ClusterContext context, SimulatedNode node, IntFunction<ShardWorker> workersByShard) {
        this.context = context;
        this.node = node;
        this.workersByShard = workersByShard;
        recoveringShards = new HashSet<>(context.listShards(node));
    }

    @Override
    public void onCommitted(int group, LogEntry entry) {
        context.checker().checkCommittedEntry(node, group, entry);
        workersByShard.apply(group).enqueueInput(host -> {
            host.onCommitted(group, entry);
            context.checker().checkStateHash(node, group, entry, host.getStateHash(group));
        });
    }

    @Override
    public void onStatusChanged(int group, GroupStatus status) {
        var traced = new TracedStatus(status.term(), status.leaderNode(), status.hasQuorum(), status.health());
        if (!traced.equals(tracedStatuses.put(group, traced))) {
            context.trace().recordEvent(TraceEvent.STATUS_CHANGED, node, "shard", group, traced);
            updateRecovery(group, status.recovering());
        }
        if (context.checker().checkStatus(node, group, status)) {
            context.trace().recordEvent(TraceEvent.LEADER_ELECTED, node, "shard", group, "term", status.term());
            node.onTransition();
        }
        workersByShard.apply(group).enqueueInput(host -> host.onStatusChanged(group, status));
    }

    private void updateRecovery(int group, boolean recovering) {
        if (recovering) {
            recoveringShards.add(group);
        } else {
            recoveringShards.remove(group);
        }
        node.setRecovered(recoveringShards.isEmpty());
    }

    @Override
    public void onReadBarrier(int group, long token) {
        workersByShard.apply(group).enqueueInput(host -> host.onReadBarrier(group, token));
    }

    @Override
    public void onSnapshotNeeded(int group, int sourceNode) {
        context.trace()
                .recordEvent(
                        TraceEvent.SNAPSHOT_REQUESTED,
                        node,
                        "shard",
                        group,
                        "source",
                        context.nodes().get(sourceNode));
        node.onTransition();
        workersByShard.apply(group).enqueueInput(host -> host.onSnapshotNeeded(group, sourceNode));
    }

    @Override
    public void onClusterTime(long offsetMillis) {
        // Shard k runs on worker k while k is below the worker count and the site count.
        for (int shard = 0; shard < context.config().workerCount(); shard++) {
            workersByShard.apply(shard).enqueueInput(host -> host.onClusterTime(offsetMillis));
        }
    }
}
