package io.sagaledger.memory;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Divides a node's heap, so that no mix of requests exhausts it. The state, the key filters and the archive have fixed limits within a pool. The
 * parts that drain by themselves may have a reserve outside the pool, and borrow what the others leave of it. Thread-safe.
 */
public final class MemoryPlan {
    private static final long MEBIBYTE = 1 << 20;

    /** The reserves of all parts, and the JVM's own objects. */
    private static final long FIXED_BYTES = 160 * MEBIBYTE;

    /** A replica's table of recent keys, and its history and channel buffers. */
    private static final long BYTES_PER_REPLICA = 2 * MEBIBYTE;

    private static final long MAX_YOUNG_BYTES = 384 * MEBIBYTE;

    /** Keeps the healthy links open while stalled ones hold the rest. */
    private static final long MIN_PEER_QUEUE_BYTES = 4 * MEBIBYTE;

    public enum Part {
        /** The replicas' tables. */
        STATE(0, 0.7),
        KEY_FILTERS(0, 0.125),
        /** Uploads of history and reads from the archive. */
        ARCHIVE(0, 0.175),
        LOGS(48, 1),
        /** Clients' connections, requests and results, and the posts to approval endpoints. */
        REQUESTS(64, 0.375),
        /** The frames that wait for a link to a peer, or for a thread of this node. */
        PEER_FRAMES(24, 0.25),
        /** The pages that checkpoints and backups have not read yet, and that the tables have since changed. */
        SNAPSHOTS(0, 0.25);

        private final long reserveBytes;

        /** Of the pool for a part with a fixed limit, and for a borrower of what those leave. */
        private final double maxFraction;

        Part(long reserveMebibytes, double maxFraction) {
            this.reserveBytes = reserveMebibytes * MEBIBYTE;
            this.maxFraction = maxFraction;
        }
    }

    private static final List<Part> BORROWERS = List.of(Part.LOGS, Part.REQUESTS, Part.PEER_FRAMES, Part.SNAPSHOTS);

    private final long poolBytes;
    private final double reserveFraction;
    private final MemoryBudget requestBudget;
    private final AtomicLongArray usedBytes = new AtomicLongArray(Part.values().length);

    /** Creates the plan for a heap of {@code poolBytes} plus all reserves. */
    public MemoryPlan(long poolBytes, long maxRequestBytes) {
        this(poolBytes, 1, maxRequestBytes);
    }

    private MemoryPlan(long poolBytes, double reserveFraction, long maxRequestBytes) {
        this.poolBytes = poolBytes;
        this.reserveFraction = reserveFraction;
        requestBudget = new MemoryBudget(maxRequestBytes);
    }

    /** {@code replicaCount} is the number that the node hosts when the shards are spread evenly. */
    public static MemoryPlan createFromJvmLimits(int replicaCount) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        long directBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
        // MaxDirectMemorySize=0, the default, stands for the size of the heap.
        return create(heapBytes, directBytes == 0 ? heapBytes : directBytes, replicaCount);
    }

    static MemoryPlan create(long heapBytes, long directBytes, int replicaCount) {
        long oldBytes = heapBytes - Math.min(MAX_YOUNG_BYTES, heapBytes / 8) - replicaCount * BYTES_PER_REPLICA;
        long poolBytes = Math.max(heapBytes / 4, oldBytes - FIXED_BYTES);
        // A request's bytes may be in the heap or in direct memory.
        return new MemoryPlan(
                poolBytes,
                Math.clamp((double) (oldBytes - poolBytes) / FIXED_BYTES, 0.25, 1),
                Math.min(heapBytes, directBytes) / 4);
    }

    public long getPoolBytes() {
        return poolBytes;
    }

    /** Returns the budget from which work reserves the bytes of {@link Part#REQUESTS}. */
    public MemoryBudget getRequestBudget() {
        return requestBudget;
    }

    public void recordUsage(Part part, long byteCount) {
        usedBytes.set(part.ordinal(), byteCount);
    }

    /** Records the usage of {@code part}, and returns its limit. */
    public long exchangeUsage(Part part, long byteCount) {
        recordUsage(part, byteCount);
        return getLimitBytes(part);
    }

    /** Exchanges the usage and the limit with the request budget. Call it several times per second. */
    public void updateRequestBudget() {
        recordUsage(Part.REQUESTS, requestBudget.getReservedBytes());
        requestBudget.limitCapacity(getLimitBytes(Part.REQUESTS));
    }

    /** Returns how much {@code part} may use, given what the others use now. */
    public long getLimitBytes(Part part) {
        if (!BORROWERS.contains(part)) {
            return (long) (part.maxFraction * poolBytes);
        }
        long unusedBytes = getUnusedPoolBytes();
        long freeBytes = unusedBytes;
        for (Part other : BORROWERS) {
            freeBytes -= other == part ? 0 : Math.max(0, getUsedBytes(other) - getReserveBytes(other));
        }
        return getReserveBytes(part) + Math.clamp(freeBytes, 0, (long) (part.maxFraction * unusedBytes));
    }

    /** Returns how much one queue of frames may hold, which is as much as remains free for all of them. */
    public long getPeerQueueLimitBytes() {
        return Math.max(MIN_PEER_QUEUE_BYTES, getLimitBytes(Part.PEER_FRAMES) - getUsedBytes(Part.PEER_FRAMES));
    }

    /** Returns what the state, the key filters and the archive leave of the pool. */
    public long getUnusedPoolBytes() {
        return Math.max(
                0,
                poolBytes
                        - Math.min(getUsedBytes(Part.STATE), getLimitBytes(Part.STATE))
                        - getUsedBytes(Part.KEY_FILTERS)
                        - getUsedBytes(Part.ARCHIVE));
    }

    private long getUsedBytes(Part part) {
        return usedBytes.get(part.ordinal());
    }

    private long getReserveBytes(Part part) {
        return (long) (reserveFraction * part.reserveBytes);
    }
}
