package io.sagaledger.bench.cluster;

import org.jspecify.annotations.Nullable;

/**
 * The end of a time without a majority. The last two durations are null if the run ended first.
 *
 * @param atS the restart, resume or heal that preceded the majority
 * @param majorityMs from that action until a node reported a majority
 * @param finishedMs from that action until every shard had a new owner, and no inherited saga was approving or crediting
 * @param finishedAfterMajorityMs the same, from the first report of a majority
 */
public record Resumption(
        double atS,
        long majorityMs,
        @Nullable Long finishedMs,
        @Nullable Long finishedAfterMajorityMs) {}
