package io.sagaledger.placement;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.replica.Topology;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Derives the next version of a cluster map. Each change is idempotent, and throws {@link PlacementException} if invalid. */
public final class ClusterMapBuilder {
    private static final int MAX_DRAINED_REPLICAS = NodeIds.SITE_COUNT - NodeIds.QUORUM_SIZE;

    private final ClusterMap base;
    private final int[][] members;
    private final Set<Integer> nodes;
    private final Map<Integer, ClusterMap.Address> addresses;
    private final Set<Integer> drainedNodes;
    private final Map<Integer, ClusterMap.Move> moves;

    /** The nodes that this change drains, including those that were drained before. */
    private final Set<Integer> drainTargets = new HashSet<>();

    private final Set<Integer> readdressedNodes = new HashSet<>();

    ClusterMapBuilder(ClusterMap base) {
        this.base = base;
        members = Arrays.stream(base.topology().members()).map(int[]::clone).toArray(int[][]::new);
        nodes = new HashSet<>(base.nodes());
        addresses = new HashMap<>(base.addresses());
        drainedNodes = new HashSet<>(base.drainedNodes());
        moves = new HashMap<>(base.moves());
    }

    /** Returns the map before the changes. */
    public ClusterMap getBase() {
        return base;
    }

    /** Adds {@code node} without replicas, or changes its address. */
    public void putNode(int node, ClusterMap.Address address) {
        nodes.add(node);
        if (!address.equals(addresses.put(node, address))) {
            readdressedNodes.add(node);
        }
    }

    public void removeNode(int node) {
        List<Integer> shards = IntStream.range(0, members.length)
                .filter(shard -> base.retainsReplica(shard, node) || base.isMovingTo(shard, node))
                .boxed()
                .toList();
        if (!shards.isEmpty()) {
            throw new PlacementException(
                    ErrorCode.INVALID_STATE,
                    "node=%s still hosts or receives shards=%s".formatted(NodeIds.format(node), shards));
        }
        nodes.remove(node);
        addresses.remove(node);
        drainedNodes.remove(node);
    }

    public void drainNodes(Collection<Integer> targets) {
        targets.forEach(this::checkNodeExists);
        drainedNodes.addAll(targets);
        drainTargets.addAll(targets);
        for (int shard = 0; shard < members.length; shard++) {
            if (Arrays.stream(members[shard]).filter(drainedNodes::contains).count() > MAX_DRAINED_REPLICAS) {
                throw new PlacementException(
                        ErrorCode.INVALID_STATE,
                        "shard=%d would have more than %d drained replicas".formatted(shard, MAX_DRAINED_REPLICAS));
            }
        }
    }

    public void undrainNodes(Collection<Integer> targets) {
        targets.forEach(this::checkNodeExists);
        drainedNodes.removeAll(targets);
    }

    /**
     * Records a move, which excludes moves of {@code shard} in other sites until it finishes. It replaces an unfinished move
     * in the same site, so a move to a node that has died can be redirected or cancelled. The source of that move becomes the voter
     * again, because it may have the site's only complete replica.
     *
     * @return whether the change takes a replica from the site's voter
     */
    boolean startMove(int shard, int destination) {
        checkNodeExists(destination);
        int site = NodeIds.getSite(destination);
        ClusterMap.Move unfinished = moves.get(shard);
        if (unfinished != null && NodeIds.getSite(unfinished.destination()) != site) {
            throw new PlacementException(
                    ErrorCode.CONFLICT,
                    "shard=%d is still moving to node=%s".formatted(shard, NodeIds.format(unfinished.destination())));
        }
        if (base.isMovingTo(shard, destination)) {
            return false;
        }
        int voter = members[shard][site];
        if (unfinished != null) {
            revertMove(unfinished);
        }
        if (members[shard][site] == destination) {
            moves.remove(shard);
            return voter != destination;
        }
        moves.put(shard, new ClusterMap.Move(shard, members[shard][site], destination));
        return true;
    }

    /** Starts a move of {@code shard} and makes {@code destination} the voter at once. It cancels a move that waits to switch. */
    void replaceVoter(int shard, int destination) {
        if (base.getCopyingNode(shard) == NodeIds.NONE) {
            moves.remove(shard);
        }
        if (startMove(shard, destination)) {
            members[shard][NodeIds.getSite(destination)] = destination;
        }
    }

    void switchVoter(ClusterMap.Move move) {
        if (move.equals(moves.get(move.shard()))) {
            members[move.shard()][NodeIds.getSite(move.destination())] = move.destination();
        }
    }

    /** Ends {@code move} with its source as the voter. */
    void revertMove(ClusterMap.Move move) {
        if (nodes.contains(move.source()) && moves.remove(move.shard(), move)) {
            members[move.shard()][NodeIds.getSite(move.source())] = move.source();
        }
    }

    void finishMove(ClusterMap.Move move) {
        if (base.isSwitched(move)) {
            moves.remove(move.shard(), move);
        }
    }

    /** Returns the shards from which this change takes a replica, or prepares to take one. */
    List<Integer> listAffectedShards() {
        return IntStream.range(0, members.length)
                .filter(shard -> Arrays.stream(members[shard])
                        .anyMatch(node -> drainTargets.contains(node) || readdressedNodes.contains(node)))
                .boxed()
                .toList();
    }

    /** A new address for a node that does not work is a repair, which a shard without a majority needs most. */
    void checkMajority(ShardHealth health) {
        for (int node : members[health.shard()]) {
            if (drainTargets.contains(node) || (readdressedNodes.contains(node) && health.isHealthyOn(node))) {
                health.checkMajorityWithout(node, build());
            }
        }
    }

    ClusterMap build() {
        Topology topology = base.topology().withMembers(members);
        return new ClusterMap(base.version() + 1, topology, nodes, addresses, drainedNodes, moves);
    }

    private void checkNodeExists(int node) {
        if (!nodes.contains(node)) {
            throw new PlacementException(
                    ErrorCode.INVALID_REQUEST, "node=%s is not in the cluster".formatted(NodeIds.format(node)));
        }
    }
}
