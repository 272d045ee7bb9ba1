package io.sagaledger.bench.cluster;

import java.util.HashMap;
import java.util.Map;

/** Counts changes of owner from samples of the shards' epochs. Thread-safe. */
final class OwnerChangeCounter {
    /** A recovery without all sites raises the epoch by at least this much in one change. */
    private static final long MIN_EPOCH_JUMP = 10_000;

    private final Map<Integer, Long> epochsByShard = new HashMap<>();
    private long changeCount;

    synchronized void recordEpoch(int shard, long epoch) {
        long increase = epoch - epochsByShard.getOrDefault(shard, epoch);
        changeCount += increase >= MIN_EPOCH_JUMP ? 1 : Math.max(0, increase);
        epochsByShard.merge(shard, epoch, Math::max);
    }

    synchronized long getChangeCount() {
        return changeCount;
    }
}
