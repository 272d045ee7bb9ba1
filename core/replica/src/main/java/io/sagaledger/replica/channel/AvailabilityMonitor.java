package io.sagaledger.replica.channel;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.machine.Sharding;
import java.util.function.IntPredicate;

/**
 * Tells a worker which account shards have no serving replica, also while their channels are idle. A shard that reports positions
 * needs no query. It counts rounds instead of time, so that a pause of the worker makes no shard unavailable.
 */
final class AvailabilityMonitor {
    private static final long ROUND_NANOS = 250_000_000;

    /** After this many rounds without a report, the shard's replica in this site is asked. */
    private static final int LOCAL_QUERY_ROUND_COUNT = 4;

    /** From then on, all of its replicas are asked in each round. */
    private static final int REMOTE_QUERY_ROUND_COUNT = 6;

    /** From then on, the source's other replicas are asked too. They relay its messages if only this node is cut off from the shard. */
    private static final int INDIRECT_QUERY_ROUND_COUNT = 9;

    private static final int UNAVAILABLE_ROUND_COUNT = 16;

    /** The arguments of a query and its report: whether it addresses a replica of the source, or of the shard itself. */
    private static final int INDIRECT = 0;

    private static final int DIRECT = 1;

    private final ChannelLinks links;
    private final int shardCount;

    /** By shard, the rounds since the report of a serving replica. */
    private final int[] silentRoundCounts;

    private long nextRoundNanos = Long.MIN_VALUE;

    AvailabilityMonitor(ChannelLinks links, Sharding sharding) {
        this.links = links;
        shardCount = sharding.shardCount();
        silentRoundCounts = new int[sharding.getGroupCount()];
    }

    /** Records that a replica of {@code shard} serves. */
    void recordServingReplica(int shard) {
        silentRoundCounts[shard] = 0;
    }

    boolean isUnavailable(int shard) {
        return silentRoundCounts[shard] == UNAVAILABLE_ROUND_COUNT;
    }

    /** Each serving replica calls this for its shard {@code source}, so a worker that is cut off counts no rounds. */
    void onTick(int source, long nowNanos) {
        recordServingReplica(source);
        if (nowNanos < nextRoundNanos) {
            return;
        }
        nextRoundNanos = nowNanos + ROUND_NANOS;
        for (int shard = 0; shard < shardCount; shard++) {
            int roundCount = Math.min(silentRoundCounts[shard] + 1, UNAVAILABLE_ROUND_COUNT);
            silentRoundCounts[shard] = roundCount;
            if (roundCount == LOCAL_QUERY_ROUND_COUNT) {
                links.getLocalLink(shard).addControl(RowType.AVAILABILITY_QUERY, shard, source, 0, DIRECT);
            }
            if (roundCount >= REMOTE_QUERY_ROUND_COUNT) {
                queryReplicas(shard, shard, source, DIRECT);
            }
            if (roundCount >= INDIRECT_QUERY_ROUND_COUNT) {
                queryReplicas(source, shard, source, INDIRECT);
            }
        }
    }

    private void queryReplicas(int askedShard, int shard, int source, int kind) {
        for (int site = 0; site < NodeIds.SITE_COUNT; site++) {
            links.getLinkToSite(site, askedShard).addControl(RowType.AVAILABILITY_QUERY, shard, source, 0, kind);
        }
    }

    /** {@code isServing} tells of which shards this worker has a serving replica. */
    void onQuery(ChannelLink link, int shard, int source, int kind, IntPredicate isServing) {
        boolean isAvailable = kind == DIRECT
                ? isServing.test(shard)
                : isServing.test(source) && silentRoundCounts[shard] < INDIRECT_QUERY_ROUND_COUNT - 1;
        if (isAvailable) {
            link.addControl(RowType.AVAILABILITY_REPORT, shard, source, 0, kind);
        }
    }

    /** An indirect report leaves the count too high for {@link #onQuery} to pass it on. */
    void onReport(int shard, int kind) {
        silentRoundCounts[shard] =
                kind == DIRECT ? 0 : Math.min(silentRoundCounts[shard], INDIRECT_QUERY_ROUND_COUNT - 1);
    }
}
