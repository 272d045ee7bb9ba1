package io.sagaledger.placement;

/** An amount of heap and disk: what replicas occupy, or what a node offers. */
public record Footprint(long heapBytes, long diskBytes) {
    public static final Footprint ZERO = new Footprint(0, 0);

    /**
     * A shard refuses writes by the room of its fullest replica, in every site. A fifth of the state limit is reserved and a participant
     * may use half of the rest, so refusals can start at 40%. The margin is that of the alert {@code SagaledgerStateFilling}.
     */
    private static final int MAX_STATE_PERCENT = 35;

    /** Free disk must remain for a quarter more data, and for the WAL. */
    private static final int DISK_GROWTH_DIVISOR = 4;

    private static final long WAL_RESERVE_BYTES = 1L << 30;

    Footprint add(Footprint other) {
        return new Footprint(heapBytes + other.heapBytes, diskBytes + other.diskBytes);
    }

    /**
     * Returns whether a node that hosts this footprint can add {@code replica}.
     *
     * @param capacity the node's state limit and its free disk space
     */
    boolean canAdd(Footprint replica, Footprint capacity) {
        Footprint required = computeRequiredCapacity(replica);
        return capacity.heapBytes >= required.heapBytes && capacity.diskBytes >= required.diskBytes;
    }

    /** Returns the least capacity for which {@link #canAdd} is true. */
    Footprint computeRequiredCapacity(Footprint replica) {
        Footprint total = add(replica);
        return new Footprint(
                Math.ceilDiv(total.heapBytes * 100, MAX_STATE_PERCENT),
                replica.diskBytes + total.diskBytes / DISK_GROWTH_DIVISOR + WAL_RESERVE_BYTES);
    }
}
