package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster as the answering node's site sees it. {@code version} is that node's build version. */
public record ClusterStatus(
        String node,
        String site,
        String version,
        boolean hasQuorum,
        List<Site> sites,
        List<Node> nodes,
        List<Shard> shards) {
    public record Site(String id, boolean reachable, int ownedShards) {}

    public record Node(String id, String site, boolean reachable) {}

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
