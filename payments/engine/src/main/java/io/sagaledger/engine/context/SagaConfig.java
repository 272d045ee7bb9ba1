package io.sagaledger.engine.context;

import io.sagaledger.ledger.table.PageCopier;
import io.sagaledger.ledger.table.ScratchSpace;
import io.sagaledger.model.Retention;
import io.sagaledger.replica.machine.Sharding;

/**
 * The parameters of one shard's state machine. The first three are equal on all its replicas for its whole life.
 *
 * @param keyHashSeed a cluster secret, so that clients cannot choose colliding keys
 * @param defaultRetention applies until the replicated one is set; no replicated state depends on it
 * @param scratchSpace holds the tables that only a loss of data fills, and that have no size limit
 */
public record SagaConfig(
        int shard,
        Sharding sharding,
        long keyHashSeed,
        Retention defaultRetention,
        ScratchSpace scratchSpace,
        PageCopier pageCopier) {
    public SagaConfig(int shard, Sharding sharding, long keyHashSeed) {
        this(shard, sharding, keyHashSeed, Retention.DEFAULT, ScratchSpace.HEAP, PageCopier.UNLIMITED);
    }
}
