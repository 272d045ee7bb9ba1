package io.sagaledger.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster as the answering node's site sees it. */
public record ClusterStatus(
        String node, String version, boolean hasQuorum, List<Site> sites, List<Node> nodes, List<Shard> shards) {
    public record Site(String id, boolean reachable, int ownedShards) {}

    public record Node(String id, String site, boolean reachable) {}

    public record Shard(
            int id, @Nullable String owner, long epoch, boolean lease, long lag, boolean recovering, long inFlight) {}
}
