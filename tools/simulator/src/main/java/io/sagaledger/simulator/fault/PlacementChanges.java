package io.sagaledger.simulator.fault;

import io.sagaledger.placement.ClusterMap;
import io.sagaledger.placement.ClusterMapBuilder;
import io.sagaledger.placement.PlacementAgent;
import io.sagaledger.simulator.cluster.NodeProcess;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.Nanos;
import io.sagaledger.simulator.runtime.Randoms;
import io.sagaledger.simulator.runtime.TaskGroup;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * An operator who moves replicas and drains nodes at random while the faults run. A moving replica counts as a lost one, so a
 * run either moves and damages replicas in the same two sites, or moves them in all sites and damages one. Nodes have room for
 * re-replication only in the sites that move.
 */
final class PlacementChanges {
    private static final long MAX_INTERVAL_NANOS = 600 * Nanos.MILLISECOND;
    private static final long MAX_OUTAGE_NANOS = 25 * Nanos.SECOND;
    private static final int CHANGES_PER_DRAIN = 6;
    private static final int REQUESTS_PER_INTERRUPTION = 8;

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final TaskGroup timers;
    private final List<Integer> damageableSites;
    private final List<Integer> movingSites;

    /** With few shards, replicas often move back to a node that has not learned of their departure. */
    private final List<Integer> shards;

    PlacementChanges(SimulatedCluster cluster, SplittableRandom random, TaskGroup timers) {
        this.cluster = cluster;
        this.random = random;
        this.timers = timers;
        boolean movesInAllSites = random.nextBoolean();
        damageableSites = Randoms.chooseElements(random, SimulatedCluster.SITES, movesInAllSites ? 1 : 2);
        movingSites = movesInAllSites ? SimulatedCluster.SITES : damageableSites;
        cluster.getNodesOfSites(movingSites).forEach(node -> node.setCapacity(SimulatedNode.AMPLE_CAPACITY));
        int groupCount = cluster.getTopology().sharding().getGroupCount();
        shards = Randoms.chooseElements(
                random, IntStream.range(0, groupCount).boxed().toList(), random.nextInt(groupCount) + 1);
    }

    List<Integer> getDamageableSites() {
        return damageableSites;
    }

    List<Integer> getMovingSites() {
        return movingSites;
    }

    /** In half of the runs, cuts one node off for so long that its site may re-replicate its shards. */
    void startLongOutage() {
        if (random.nextBoolean()) {
            SimulatedNode node = Randoms.chooseElement(random, cluster.getNodesOfSites(movingSites));
            cluster.getTrace().recordEvent(TraceEvent.FAULT_INJECTED, "long outage", node);
            timers.scheduleTask(
                    random.nextLong(MAX_OUTAGE_NANOS),
                    cluster.getNetwork().cutLinks(cluster.listBoundaryLinks(List.of(node))));
        }
    }

    /** Requests a change at a random node, and schedules the next. Refusals are expected. */
    void requestChanges() {
        NodeProcess process = Randoms.chooseElement(random, cluster.getNodes()).findProcess();
        // A request during a move cancels or redirects it, so most wait.
        if (process != null
                && (process.getClusterMap().moves().size() * 2 < shards.size()
                        || random.nextInt(REQUESTS_PER_INTERRUPTION) == 0)) {
            process.changePlacement(generateChange(process.getClusterMap()));
        }
        timers.scheduleTask(random.nextLong(MAX_INTERVAL_NANOS), this::requestChanges);
    }

    private Function<PlacementAgent, CompletableFuture<ClusterMap>> generateChange(ClusterMap map) {
        int shard = Randoms.chooseElement(random, shards);
        int node = Randoms.chooseElement(
                random,
                cluster.getNodesOfSites(movingSites).stream()
                        .map(SimulatedNode::getId)
                        .filter(id -> !map.hasReplica(shard, id))
                        .toList());
        return random.nextInt(CHANGES_PER_DRAIN) == 0
                ? agent -> agent.changeMap(builder -> toggleDrain(builder, node))
                : agent -> agent.startMove(shard, node);
    }

    private static void toggleDrain(ClusterMapBuilder builder, int node) {
        if (builder.getBase().drainedNodes().contains(node)) {
            builder.undrainNodes(List.of(node));
        } else {
            builder.drainNodes(List.of(node));
        }
    }
}
