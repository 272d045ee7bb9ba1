package io.sagaledger.placement;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.replica.ShardStatus;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The statuses of those replicas of {@code shard} that answered. */
record ShardHealth(int shard, List<ShardStatus> replicas) {
    /** Returns the sites, other than that of {@code node}, whose replica is absent, recovering or behind. */
    List<String> listOtherUnhealthySites(int node) {
        return IntStream.range(0, NodeIds.SITE_COUNT)
                .filter(site -> site != NodeIds.getSite(node))
                .filter(site -> replicas.stream()
                        .noneMatch(replica -> NodeIds.getSite(replica.node()) == site && isHealthy(replica)))
                .mapToObj(NodeIds::formatSite)
                .toList();
    }

    /** Returns whether the replica in {@code site} shows no sign of life, and enough others serve for a new one to recover. */
    boolean canRebuildSite(int site) {
        return replicas.stream().noneMatch(replica -> NodeIds.getSite(replica.node()) == site)
                && !isOwnedBySite(site)
                && replicas.stream().filter(ShardHealth::isHealthy).count() >= NodeIds.QUORUM_SIZE;
    }

    /** Returns whether three healthy replicas that are neither drained nor moving reach each other without the site of {@code node}. */
    boolean hasMajorityWithout(int node, ClusterMap map) {
        return hasConnectedSubset(listRemainingReplicas(node, map, ShardHealth::isHealthy), NodeIds.QUORUM_SIZE);
    }

    void checkMajorityWithout(int node, ClusterMap map) {
        if (!hasMajorityWithout(node, map)) {
            if (hasConnectedSubset(listRemainingReplicas(node, map, ShardStatus::serving), NodeIds.QUORUM_SIZE)) {
                throw new PlacementException(
                        ErrorCode.NO_QUORUM,
                        "shard=%d is changing owners, so its health is unknown. The request had no effect."
                                .formatted(shard));
            }
            List<String> remainingNodes = listRemainingReplicas(node, map, ShardHealth::isHealthy).stream()
                    .map(replica -> NodeIds.format(replica.node()))
                    .toList();
            throw new PlacementException(
                    ErrorCode.INVALID_STATE,
                    "taking node=%s out of service would leave shard=%d without a working majority: three replicas must reach each other, and only nodes=%s serve and are neither drained nor moving"
                            .formatted(NodeIds.format(node), shard, remainingNodes));
        }
    }

    private List<ShardStatus> listRemainingReplicas(int node, ClusterMap map, Predicate<ShardStatus> isUsable) {
        ClusterMap.Move move = map.moves().get(shard);
        return replicas.stream()
                .filter(replica -> isUsable.test(replica) && NodeIds.getSite(replica.node()) != NodeIds.getSite(node))
                .filter(replica -> map.hasReplica(shard, replica.node())
                        && !map.drainedNodes().contains(replica.node()))
                .filter(replica -> move == null || move.source() != replica.node())
                .toList();
    }

    private static boolean hasConnectedSubset(List<ShardStatus> candidates, int size) {
        return size == 0
                || candidates.stream()
                        .anyMatch(first -> hasConnectedSubset(
                                candidates.stream()
                                        .filter(other -> areConnected(first, other))
                                        .toList(),
                                size - 1));
    }

    private static boolean areConnected(ShardStatus first, ShardStatus second) {
        int siteMask = (1 << NodeIds.getSite(first.node())) | (1 << NodeIds.getSite(second.node()));
        return first.node() != second.node()
                && (first.servingSiteMask() & second.servingSiteMask() & siteMask) == siteMask;
    }

    /** Returns the highest epoch among the replicas that serve. */
    OptionalLong findServingEpoch() {
        return replicas.stream()
                .filter(ShardHealth::isHealthy)
                .mapToLong(ShardStatus::epoch)
                .max();
    }

    boolean isHealthyOn(int node) {
        return replicas.stream().anyMatch(replica -> replica.node() == node && isHealthy(replica));
    }

    boolean isOwnedBySite(int site) {
        return replicas.stream().anyMatch(replica -> replica.ownerSite() == site);
    }

    private static boolean isHealthy(ShardStatus replica) {
        return replica.serving() && replica.ownerSite() != NodeIds.NONE;
    }
}
