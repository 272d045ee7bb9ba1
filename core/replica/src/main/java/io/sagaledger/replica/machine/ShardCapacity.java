package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * How far a shard's state may grow. The owner logs the least capacity among the replicas, so all of them refuse the same writes.
 *
 * @param heapBytes the limit on {@link ReplicatedStateMachine#estimateTableBytes}
 * @param reservedHeapBytes what work in flight may use even if permanent state has reached or passed {@code heapBytes}
 * @param diskBytes how much more history the shard may write
 */
public record ShardCapacity(long heapBytes, long reservedHeapBytes, long diskBytes, long maxInFlightCount) {
    /** Far above any machine, and far below an overflow. */
    public static final long UNLIMITED_BYTES = 1L << 50;

    public static final ShardCapacity UNLIMITED =
            new ShardCapacity(UNLIMITED_BYTES, 0, UNLIMITED_BYTES, UNLIMITED_BYTES);

    /** A change of less than this fraction of the remaining room is not worth a message or a log entry. */
    private static final int TOLERANCE_DIVISOR = 8;

    private static final long MIN_HEAP_CHANGE_BYTES = 16 << 10;

    public ShardCapacity intersect(ShardCapacity other) {
        return new ShardCapacity(
                Math.min(heapBytes, other.heapBytes),
                Math.min(reservedHeapBytes, other.reservedHeapBytes),
                Math.min(diskBytes, other.diskBytes),
                Math.min(maxInFlightCount, other.maxInFlightCount));
    }

    public ShardCapacity withUnlimitedDisk() {
        return new ShardCapacity(heapBytes, reservedHeapBytes, UNLIMITED_BYTES, maxInFlightCount);
    }

    /** Returns whether {@code previous} is close enough to stay in force for a shard whose tables take {@code usedBytes}. */
    public boolean isCloseTo(ShardCapacity previous, long usedBytes) {
        long heapToleranceBytes = MIN_HEAP_CHANGE_BYTES + Math.abs(heapBytes - usedBytes) / TOLERANCE_DIVISOR;
        return Math.abs(heapBytes - previous.heapBytes) <= heapToleranceBytes
                && Math.abs(diskBytes - previous.diskBytes) <= diskBytes / TOLERANCE_DIVISOR
                && reservedHeapBytes == previous.reservedHeapBytes
                && maxInFlightCount == previous.maxInFlightCount;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(heapBytes);
        writer.writeVarLong(reservedHeapBytes);
        writer.writeVarLong(diskBytes);
        writer.writeVarLong(maxInFlightCount);
    }

    public static ShardCapacity readFrom(ByteReader reader) {
        return new ShardCapacity(
                reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
    }
}
