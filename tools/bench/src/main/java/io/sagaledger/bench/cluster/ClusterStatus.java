package io.sagaledger.bench.cluster;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The parts of {@code GET /v1/status} that the generator uses. */
record ClusterStatus(String site, boolean hasQuorum, List<Site> sites, List<Member> nodes, List<Shard> shards) {
    private static final int MAJORITY_SITE_COUNT = 3;

    record Member(String site, boolean reachable) {}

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

    /** Returns true if the answering node reaches every node of a majority of sites, whatever the state of their replicas. */
    boolean reachesMajority() {
        Map<String, Boolean> reachableBySite =
                nodes.stream().collect(Collectors.toMap(Member::site, Member::reachable, Boolean::logicalAnd));
        return Collections.frequency(reachableBySite.values(), true) >= MAJORITY_SITE_COUNT;
    }

    /** Returns true if the answering site has a majority and a recovered replica of every shard. */
    boolean isAuthoritative() {
        return hasQuorum && shards.stream().noneMatch(Shard::recovering);
    }
}
