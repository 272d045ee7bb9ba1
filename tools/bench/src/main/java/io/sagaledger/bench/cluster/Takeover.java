package io.sagaledger.bench.cluster;

import org.jspecify.annotations.Nullable;

/**
 * The loss of one site. Durations are measured from the fault, and are null if the run ended first.
 *
 * @param faultInferred true if another process injected the fault, so that {@code atS} is the site's last observed progress
 * @param sagaCount sagas in flight on the site's shards before the fault
 * @param approvingCount those that were waiting for the approval endpoint
 * @param ownedMs until every one of those shards had another owner
 * @param finishedMs until no inherited saga was approving or crediting
 */
public record Takeover(
        String site,
        double atS,
        boolean faultInferred,
        int shardCount,
        long sagaCount,
        long approvingCount,
        @Nullable Long ownedMs,
        @Nullable Long finishedMs) {}
