package io.sagaledger.replica;

import io.sagaledger.consensus.NodeIds;
import java.util.Comparator;
import java.util.List;

/**
 * The client writes that the replicas of a worker have received and not yet applied.
 *
 * @param delayNanosByIgnoredSite how much queueing adds to a commit of the shards that a site does not own. A slow owner delays its shards
 *     in every site, so ignoring that site's own measurements would not suffice.
 */
public record WriteLoad(long[] delayNanosByIgnoredSite, int writeCount) {
    public static final WriteLoad IDLE = new WriteLoad(new long[NodeIds.SITE_COUNT], 0);

    /** The load of one replica. {@code ownerSite} is {@link NodeIds#NONE} without a known owner. */
    public record ReplicaLoad(int ownerSite, long delayNanos, int writeCount) {}

    /** Takes the median delay of the replicas that have work, so that one hot shard does not determine it. */
    public static WriteLoad combineLoads(List<ReplicaLoad> loads) {
        List<ReplicaLoad> active = loads.stream()
                .filter(load -> load.writeCount() > 0 || load.delayNanos() > 0)
                .sorted(Comparator.comparingLong(ReplicaLoad::delayNanos))
                .toList();
        long[] delaysNanos = new long[NodeIds.SITE_COUNT];
        for (int site = 0; site < delaysNanos.length && !active.isEmpty(); site++) {
            delaysNanos[site] = selectMedianDelayNanos(active, site);
        }
        return new WriteLoad(
                delaysNanos, active.stream().mapToInt(ReplicaLoad::writeCount).sum());
    }

    private static long selectMedianDelayNanos(List<ReplicaLoad> sortedLoads, int ignoredSite) {
        List<ReplicaLoad> counted = sortedLoads.stream()
                .filter(load -> load.ownerSite() != ignoredSite && load.ownerSite() != NodeIds.NONE)
                .toList();
        return counted.isEmpty() ? 0 : counted.get((counted.size() - 1) / 2).delayNanos();
    }
}
