package io.sagaledger.placement;

import io.sagaledger.storage.NodeStorage;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Measures this node's replicas. Results complete on the agent's thread. */
final class FootprintMeter {
    private final int node;
    private final NodeStorage storage;
    private final ControlClient control;
    private final PlacementEnvironment environment;

    FootprintMeter(int node, NodeStorage storage, ControlClient control, PlacementEnvironment environment) {
        this.node = node;
        this.storage = storage;
        this.control = control;
        this.environment = environment;
    }

    /** The result is empty unless the replica serves, because one that is being rebuilt is smaller than the shard. */
    CompletableFuture<Optional<Footprint>> measureReplica(ClusterMap map, int shard) {
        // Storage reports the memory of all key indexes together, and keys are spread evenly over the shards.
        long indexBytes = storage.getMetrics().indexMemoryBytes()
                / Math.max(1, map.listShards(node).size());
        return control.queryTableBytes(shard)
                .thenApply(result -> result.map(
                        tableBytes -> new Footprint(tableBytes + indexBytes, environment.measureDiskBytes(shard))));
    }

    /** Returns the sum over this node's replicas. A replica that does not serve counts as {@code defaultFootprint}. */
    CompletableFuture<Footprint> measureNode(ClusterMap map, Footprint defaultFootprint) {
        CompletableFuture<Footprint> total = CompletableFuture.completedFuture(Footprint.ZERO);
        for (int shard : map.listShards(node)) {
            total = total.thenCombine(
                    measureReplica(map, shard), (sum, replica) -> sum.add(replica.orElse(defaultFootprint)));
        }
        return total;
    }
}
