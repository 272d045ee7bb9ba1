package io.sagaledger.model;

/**
 * One replica's view of its shard.
 *
 * @param ownerSite the site index of the owner, or -1 if it is unknown
 * @param lag committed entries that the replica has not applied
 */
public record ShardStatus(
        int shard,
        int node,
        int ownerSite,
        long epoch,
        boolean lease,
        long lag,
        boolean recovering,
        boolean serving,
        SagaStatistics sagas) {}
