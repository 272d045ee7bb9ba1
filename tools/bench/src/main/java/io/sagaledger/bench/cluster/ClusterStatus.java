package io.sagaledger.bench.cluster;

import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The parts of {@code GET /v1/status} that the generator uses. */
record ClusterStatus(String site, boolean hasQuorum, List<Site> sites, List<Shard> shards) {
    record Site(String id, boolean reachable) {}

    record Shard(
            int id,
            String replica,
            @Nullable String owner,
            long epoch,
            boolean recovering,
            long inFlight,
            long approving,
            long inherited,
            long completed,
            long fencedDecisions) {}

    long sumShards(ToLongFunction<Shard> field) {
        return shards.stream().mapToLong(field).sum();
    }

    /** Returns true if the answering site has a majority and a recovered replica of every shard. */
    boolean isAuthoritative() {
        return hasQuorum && shards.stream().noneMatch(Shard::recovering);
    }
}
