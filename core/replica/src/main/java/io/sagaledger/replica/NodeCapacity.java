package io.sagaledger.replica;

import io.sagaledger.consensus.LogMemory;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.memory.MemoryPlan;
import io.sagaledger.memory.MemoryPlan.Part;
import io.sagaledger.replica.machine.ShardCapacity;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Divides the state limit and the disk of a node among its replicas. All of its workers share one instance. Thread-safe. */
public final class NodeCapacity {
    private static final double RESERVED_FRACTION = 0.2;

    /** About 1,000 sagas. It keeps the shares of nearly idle shards steady. */
    private static final long MIN_WEIGHT_BYTES = 256 << 10;

    private record Usage(long tableBytes, long inFlightBytes) {
        /** Counts the unused reserve too. If it came out of the shard's share, a small share would leave no room for permanent state. */
        long getChargedBytes(long reservedBytes) {
            return tableBytes + Math.max(0, reservedBytes - inFlightBytes);
        }
    }

    private final MemoryPlan memory;
    private final LongSupplier freeDiskBytes;
    private final LogMemory logMemory = new LogMemory(this::exchangeLogUsage);
    private final Map<Integer, Usage> usageByShard = new HashMap<>();
    private long totalTableBytes;
    private long totalInFlightBytes;

    /** The sum of all shards' charged bytes at a reserve of {@code chargedReserveBytes} each. */
    private long totalChargedBytes;

    private long chargedReserveBytes;
    private final AtomicLong appliedLogBytes = new AtomicLong();
    private volatile long diskReserveBytes = ShardCapacity.UNLIMITED_BYTES;

    /**
     * Creates the capacity of a node without replicas.
     *
     * @param freeDiskBytes how much more history the node may write; must not block
     */
    public NodeCapacity(MemoryPlan memory, LongSupplier freeDiskBytes) {
        this.memory = memory;
        this.freeDiskBytes = freeDiskBytes;
    }

    /** Returns the budget for work in progress, which the replicas share with the gateway. */
    public MemoryBudget getMemoryBudget() {
        return memory.getRequestBudget();
    }

    public LogMemory getLogMemory() {
        return logMemory;
    }

    public long getMaxTableBytes() {
        return memory.getLimitBytes(Part.STATE);
    }

    public synchronized long getTableBytes() {
        return totalTableBytes;
    }

    public synchronized void recordUsage(int shard, long tableBytes, long inFlightBytes) {
        subtractUsage(shard);
        var usage = new Usage(tableBytes, inFlightBytes);
        usageByShard.put(shard, usage);
        totalChargedBytes += usage.getChargedBytes(chargedReserveBytes);
        totalTableBytes += tableBytes;
        totalInFlightBytes += inFlightBytes;
        memory.recordUsage(Part.STATE, totalTableBytes);
    }

    public synchronized void removeShard(int shard) {
        subtractUsage(shard);
        memory.recordUsage(Part.STATE, totalTableBytes);
    }

    private void subtractUsage(int shard) {
        Usage usage = usageByShard.remove(shard);
        if (usage != null) {
            totalChargedBytes -= usage.getChargedBytes(chargedReserveBytes);
            totalTableBytes -= usage.tableBytes();
            totalInFlightBytes -= usage.inFlightBytes();
        }
    }

    /**
     * Returns what {@code shard}, whose usage is recorded, uses plus its share of what is free. Half of that is shared equally and
     * half by the memory allocated for work in flight, so a hot shard gets more, and all shards together never get more than the node has.
     * One open saga can keep that memory allocated. With a weight by the count, each shard in turn could then take a third of what is free.
     */
    public synchronized ShardCapacity computeCapacity(int shard, long maxInFlightCount) {
        Usage usage = Objects.requireNonNull(usageByShard.get(shard));
        int shardCount = usageByShard.size();
        double baseWeight = MIN_WEIGHT_BYTES + (double) totalInFlightBytes / shardCount;
        double share = (baseWeight + usage.inFlightBytes()) / (baseWeight * shardCount + totalInFlightBytes);
        long reservedBytes = (long) (RESERVED_FRACTION * getMaxTableBytes() / shardCount);
        if (reservedBytes != chargedReserveBytes) {
            chargedReserveBytes = reservedBytes;
            totalChargedBytes = usageByShard.values().stream()
                    .mapToLong(other -> other.getChargedBytes(reservedBytes))
                    .sum();
        }
        long freeBytes = getMaxTableBytes() - totalChargedBytes;
        return new ShardCapacity(
                Math.max(0, usage.getChargedBytes(reservedBytes) + (long) (share * freeBytes)),
                reservedBytes,
                Math.max(0, freeDiskBytes.getAsLong() / shardCount),
                maxInFlightCount);
    }

    /** Returns how much log a replica may keep in memory before it writes a checkpoint: its share of half of what the tables leave. */
    public synchronized long getMaxLogBytes() {
        return memory.getUnusedPoolBytes() / 2 / Math.max(1, usageByShard.size());
    }

    /** Sets the part of the volume that history may not use. */
    public void setDiskReserveBytes(long reserveBytes) {
        diskReserveBytes = reserveBytes;
    }

    /** Counts an applied entry, and returns the bytes that all replicas had applied before it, which approximates its offset in the WAL. */
    public long addAppliedLogBytes(long byteCount) {
        return appliedLogBytes.getAndAdd(byteCount);
    }

    /**
     * Returns whether the WAL from {@code offset} on takes over an eighth of the reserve and the free space. Its spare files can take as much
     * again, and it grows until all due checkpoints are written.
     */
    public boolean exceedsWalLimit(long offset) {
        return appliedLogBytes.get() - offset > (diskReserveBytes + freeDiskBytes.getAsLong()) / 8;
    }

    private long exchangeLogUsage(long usedBytes) {
        return memory.exchangeUsage(Part.LOGS, usedBytes);
    }
}
