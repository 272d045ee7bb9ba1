package io.sagaledger.placement;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.replica.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Plans the moves that give the nodes of each site equal shares of its replicas and of its leaders. Sites with equal nodes and
 * placement get equal plans, so a node keeps replicating with only four remote peers.
 */
public final class RebalancePlanner {
    private RebalancePlanner() {}

    /** Returns the moves, ordered by site, after which {@code excludedNodes} host nothing. */
    public static List<ClusterMap.Move> planMoves(ClusterMap map, Set<Integer> excludedNodes) {
        List<ClusterMap.Move> moves = new ArrayList<>();
        for (int site = 0; site < NodeIds.SITE_COUNT; site++) {
            moves.addAll(planSite(map, site, excludedNodes));
        }
        return moves;
    }

    private static List<ClusterMap.Move> planSite(ClusterMap map, int site, Set<Integer> excludedNodes) {
        List<Integer> nodes = map.nodes().stream()
                .filter(node -> NodeIds.getSite(node) == site && !excludedNodes.contains(node))
                .toList();
        if (nodes.isEmpty()) {
            throw new PlacementException(
                    ErrorCode.INVALID_STATE, "site=%s would have no node".formatted(NodeIds.formatSite(site)));
        }
        Topology topology = map.topology();
        List<ClusterMap.Move> moves = new ArrayList<>();
        int slotCount = 0;
        // Shards that are congruent modulo the site count prefer the same leader site, so each such class is spread by
        // itself.
        for (int leaderSite = 0; leaderSite < NodeIds.SITE_COUNT; leaderSite++) {
            List<Integer> shards = new ArrayList<>();
            List<Integer> slots = new ArrayList<>();
            for (int shard = leaderSite; shard < topology.sharding().shardCount(); shard += NodeIds.SITE_COUNT) {
                shards.add(shard);
                slots.add(nodes.get(slotCount++ % nodes.size()));
            }
            moves.addAll(assignSlots(topology, site, shards, slots));
        }
        moves.addAll(assignSlots(topology, site, List.of(topology.sharding().getControlShard()), nodes));
        return moves;
    }

    /** Gives each shard one of {@code slots}, which are node ids, and prefers the node that it is on. */
    private static List<ClusterMap.Move> assignSlots(
            Topology topology, int site, List<Integer> shards, List<Integer> slots) {
        ArrayDeque<Integer> freeSlots = new ArrayDeque<>(slots);
        List<Integer> displacedShards = new ArrayList<>();
        for (int shard : shards) {
            if (!freeSlots.removeFirstOccurrence(topology.getNode(shard, site))) {
                displacedShards.add(shard);
            }
        }
        List<ClusterMap.Move> moves = new ArrayList<>();
        for (int shard : displacedShards) {
            moves.add(new ClusterMap.Move(shard, topology.getNode(shard, site), freeSlots.removeFirst()));
        }
        return moves;
    }
}
