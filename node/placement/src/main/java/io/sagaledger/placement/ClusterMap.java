package io.sagaledger.placement;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.Topology;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The replicated, immutable description of a cluster's nodes and replicas. Version 0 follows from the configuration file.
 *
 * @param nodes the ids of all nodes
 * @param addresses the addresses that override the configuration file's, by node id
 * @param moves the unfinished moves by shard
 */
public record ClusterMap(
        long version,
        Topology topology,
        Set<Integer> nodes,
        Map<Integer, Address> addresses,
        Set<Integer> drainedNodes,
        Map<Integer, Move> moves) {

    public record Address(String host, int apiPort, int peerPort) {}

    /** A replica's move between two nodes of one site. */
    public record Move(int shard, int source, int destination) {}

    /** Sorts the collections, so that encoding and iteration are deterministic. */
    public ClusterMap {
        nodes = Collections.unmodifiableSet(new TreeSet<>(nodes));
        addresses = Collections.unmodifiableMap(new TreeMap<>(addresses));
        drainedNodes = Collections.unmodifiableSet(new TreeSet<>(drainedNodes));
        moves = Collections.unmodifiableMap(new TreeMap<>(moves));
    }

    public static ClusterMap createInitial(Topology topology, int nodesPerSite) {
        Set<Integer> nodes =
                IntStream.range(0, nodesPerSite * NodeIds.SITE_COUNT).boxed().collect(Collectors.toSet());
        return new ClusterMap(0, topology, nodes, Map.of(), Set.of(), Map.of());
    }

    ClusterMap withWorkerCount(int workerCount) {
        var changed =
                new Topology(topology.sharding(), topology.initialNodesPerSite(), workerCount, topology.members());
        return new ClusterMap(version, changed, nodes, addresses, drainedNodes, moves);
    }

    public boolean hasReplica(int shard, int node) {
        return topology.getNode(shard, NodeIds.getSite(node)) == node;
    }

    /** Returns the shards with a replica on {@code node}, including the control shard. */
    public List<Integer> listShards(int node) {
        return IntStream.range(0, topology.sharding().getGroupCount())
                .filter(shard -> hasReplica(shard, node))
                .boxed()
                .toList();
    }

    /** Returns whether the destination of {@code move} has replaced its source as the site's voter. */
    public boolean isSwitched(Move move) {
        return hasReplica(move.shard(), move.destination());
    }

    /** Returns whether {@code node} must not delete a replica of {@code shard}: it is the voter, or its replacement has not recovered. */
    public boolean retainsReplica(int shard, int node) {
        Move move = moves.get(shard);
        return hasReplica(shard, node) || (move != null && move.source() == node);
    }

    boolean hasUndrainedMajorityWithout(int shard, int site) {
        return Arrays.stream(topology.members()[shard])
                        .filter(node -> NodeIds.getSite(node) != site && !drainedNodes.contains(node))
                        .count()
                >= NodeIds.QUORUM_SIZE;
    }

    /** Returns the node whose new replica of {@code shard} has not finished its copy, or {@link NodeIds#NONE}. */
    int getCopyingNode(int shard) {
        Move move = moves.get(shard);
        return move != null && isSwitched(move) ? move.destination() : NodeIds.NONE;
    }

    public boolean isMovingTo(int shard, int node) {
        Move move = moves.get(shard);
        return move != null && move.destination() == node;
    }
}
