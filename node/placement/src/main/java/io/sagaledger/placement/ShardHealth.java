package io.sagaledger.placement;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.ShardStatus;
import java.util.List;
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
