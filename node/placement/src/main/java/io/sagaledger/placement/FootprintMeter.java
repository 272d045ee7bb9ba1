package io.sagaledger.placement;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Measures this node's replicas. Results complete on the agent's thread. */
final class FootprintMeter {
    private final int node;
    private final ControlClient control;
    private final PlacementEnvironment environment;

    FootprintMeter(int node, ControlClient control, PlacementEnvironment environment) {
        this.node = node;
        this.control = control;
        this.environment = environment;
    }

    /** The result is empty unless the replica serves, because one that is being rebuilt is smaller than the shard. */
    CompletableFuture<Optional<Footprint>> measureReplica(int shard) {
        return control.queryTableBytes(shard)
                .thenApply(result ->
                        result.map(tableBytes -> new Footprint(tableBytes, environment.measureDiskBytes(shard))));
    }

    /** Returns the sum over this node's replicas. A replica that does not serve counts as {@code defaultFootprint}. */
    CompletableFuture<Footprint> measureNode(ClusterMap map, Footprint defaultFootprint) {
        CompletableFuture<Footprint> total = CompletableFuture.completedFuture(Footprint.ZERO);
        for (int shard : map.listShards(node)) {
            total = total.thenCombine(
                    measureReplica(shard), (sum, replica) -> sum.add(replica.orElse(defaultFootprint)));
        }
        return total;
    }
}
