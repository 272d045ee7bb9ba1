package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as the answering node's site sees it.
 *
 * @param version the answering node's build version
 * @param featureLevel the lowest one of {@code shards}, or null if there are none
 */
public record ClusterStatus(
        String node,
        String site,
        String version,
        @JsonInclude @Nullable Integer featureLevel,
        boolean hasQuorum,
        List<Site> sites,
        List<Node> nodes,
        List<Shard> shards) {
    public record Site(String id, boolean reachable, int ownedShards) {}

    /** {@code version} and {@code maxFeatureLevel} are null if the node is unreachable. */
    public record Node(
            String id,
            String site,
            boolean reachable,
            @JsonInclude @Nullable String version,
            @JsonInclude @Nullable Integer maxFeatureLevel) {}

    /**
     * A shard as its replica in the answering site sees it.
     *
     * @param replica the node of that replica
     * @param lag committed entries that the replica has not applied
     * @param inherited undecided sagas that began under an earlier epoch
     */
    public record Shard(
            int id,
            String replica,
            @JsonInclude @Nullable String owner,
            long epoch,
            boolean lease,
            long lag,
            boolean recovering,
            boolean serving,
            long accounts,
            long inFlight,
            long approving,
            long held,
            long inherited,
            long completed,
            long compensated,
            long fencedDecisions) {}
}
