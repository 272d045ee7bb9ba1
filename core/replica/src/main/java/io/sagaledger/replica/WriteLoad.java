package io.sagaledger.replica;

import java.util.List;

/**
 * The client writes that one replica, or all replicas of a worker, have received and not yet applied.
 *
 * @param delayNanos how much queueing adds to their commit
 */
public record WriteLoad(long delayNanos, int writeCount) {
    public static final WriteLoad IDLE = new WriteLoad(0, 0);

    /** Takes the median delay of the replicas that have writes, so that one hot shard or one slow owner does not determine it. */
    public static WriteLoad combineLoads(List<WriteLoad> loads) {
        long[] delaysNanos = loads.stream()
                .filter(load -> load.writeCount() > 0)
                .mapToLong(WriteLoad::delayNanos)
                .sorted()
                .toArray();
        return delaysNanos.length == 0
                ? IDLE
                : new WriteLoad(
                        delaysNanos[(delaysNanos.length - 1) / 2],
                        loads.stream().mapToInt(WriteLoad::writeCount).sum());
    }
}
