package io.sagaledger.simulator.cluster;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.Topology;
import io.sagaledger.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * Delays the frames from the workers of one shard to those of another, in all sites. Both shards keep committing, so a credit stays in transit
 * while responses, barriers and settings overtake it. Two shards that share their workers have no such delay.
 */
public final class ChannelStalls {
    private record Stall(int sourceShard, int destinationShard, long endNanos) {}

    private final Topology topology;
    private final Scheduler scheduler;
    private final List<Stall> stalls = new ArrayList<>();

    ChannelStalls(Topology topology, Scheduler scheduler) {
        this.topology = topology;
        this.scheduler = scheduler;
    }

    public void stallChannel(int sourceShard, int destinationShard, long durationNanos) {
        stalls.removeIf(stall -> stall.endNanos() <= scheduler.getNowNanos());
        if (!sharesWorkers(sourceShard, destinationShard)) {
            stalls.add(new Stall(sourceShard, destinationShard, scheduler.getNowNanos() + durationNanos));
        }
    }

    public boolean sharesWorkers(int shard, int otherShard) {
        return hostsShard(topology.getNode(shard, 0), topology.getWorker(shard), otherShard);
    }

    /** Returns how long a frame that arrives now must wait, or 0. */
    long getDelayNanos(int sourceNode, int sourceWorker, int destinationNode, int destinationWorker) {
        long delayNanos = 0;
        for (Stall stall : stalls) {
            if (hostsShard(sourceNode, sourceWorker, stall.sourceShard())
                    && hostsShard(destinationNode, destinationWorker, stall.destinationShard())) {
                delayNanos = Math.max(delayNanos, stall.endNanos() - scheduler.getNowNanos());
            }
        }
        return delayNanos;
    }

    /** Uses the initial placement, which a run changes for few replicas. */
    private boolean hostsShard(int node, int worker, int shard) {
        return topology.getNode(shard, NodeIds.getSite(node)) == node && topology.getWorker(shard) == worker;
    }
}
