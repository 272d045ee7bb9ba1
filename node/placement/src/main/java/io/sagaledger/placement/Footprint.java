package io.sagaledger.placement;

/** An amount of heap and disk: what replicas occupy, or what a node offers. */
public record Footprint(long heapBytes, long diskBytes) {
    public static final Footprint ZERO = new Footprint(0, 0);

    /** A snapshot can copy all tables, so they may fill only half of the heap. */
    private static final int HEAP_DIVISOR = 2;

    /** Free disk must remain for a quarter more data, and for the WAL. */
    private static final int DISK_GROWTH_DIVISOR = 4;

    private static final long WAL_RESERVE_BYTES = 1L << 30;

    Footprint add(Footprint other) {
        return new Footprint(heapBytes + other.heapBytes, diskBytes + other.diskBytes);
    }

    /**
     * Returns whether a node that hosts this footprint can add {@code replica}.
     *
     * @param capacity the node's maximum heap and its free disk space
     */
    boolean canAdd(Footprint replica, Footprint capacity) {
        Footprint required = computeRequiredCapacity(replica);
        return capacity.heapBytes >= required.heapBytes && capacity.diskBytes >= required.diskBytes;
    }

    /** Returns the least capacity for which {@link #canAdd} is true. */
    Footprint computeRequiredCapacity(Footprint replica) {
        Footprint total = add(replica);
        return new Footprint(
                total.heapBytes * HEAP_DIVISOR,
                replica.diskBytes + total.diskBytes / DISK_GROWTH_DIVISOR + WAL_RESERVE_BYTES);
    }
}
