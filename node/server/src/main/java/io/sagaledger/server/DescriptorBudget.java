package io.sagaledger.server;

import com.sun.management.UnixOperatingSystemMXBean;
import io.sagaledger.gateway.Gateway;
import io.sagaledger.server.config.ConfigException;
import java.lang.management.ManagementFactory;
import java.util.stream.LongStream;

/**
 * Divides the process's file descriptors. Storage, peers and the archive have a reserve for the most that they can use. Clients and
 * approval endpoints, which others control, share the remainder and never exceed their parts.
 *
 * @param cachedFileCount the history and index files that stay open while they are unused
 */
record DescriptorBudget(int cachedFileCount, int apiConnectionCount, int endpointConnectionCount) {
    /** The jars, the listening sockets, the WAL's open files and the small files that a thread has open for a moment. */
    private static final int FIXED_COUNT = 176;

    /** The poller, its wakeup and its timer. */
    private static final int COUNT_PER_EVENT_LOOP = 3;

    /** A checkpoint and its successor, an index run that is being written, and two history files that await a sync. */
    private static final int COUNT_PER_REPLICA = 5;

    /** Three connections in each direction, and their replacements. */
    private static final int COUNT_PER_PEER = 12;

    /** The connections to the peer port that have not identified themselves. */
    private static final int UNIDENTIFIED_PEER_COUNT = 144;

    /** The most requests that an object store has open. */
    private static final int ARCHIVE_COUNT = 256;

    /** This fraction stays unassigned, for nodes that join later and for a second archive. */
    private static final int UNASSIGNED_DIVISOR = 32;

    private static final int CACHED_FILE_DIVISOR = 8;
    private static final int MIN_CACHED_FILE_COUNT = 64;
    private static final int MAX_CACHED_FILE_COUNT = 4_096;

    /** For the API and for the endpoints each. */
    private static final int MIN_CONNECTION_COUNT = 64;

    private static final int MAX_LIMIT = 1 << 20;

    /** Returns the limit of this process, which the JVM has raised to the hard limit. */
    static int readProcessLimit() {
        long limit = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : -1;
        return limit < 0 ? MAX_LIMIT : (int) Math.min(limit, MAX_LIMIT);
    }

    /**
     * Divides {@code limit}, or throws {@link ConfigException} if it is too low.
     *
     * @param groupCount all groups of the cluster, because each can move to this node
     * @param maxApiConnections the configured limit, which leaves more to the endpoints if it is low
     */
    static DescriptorBudget divideLimit(
            int limit, int groupCount, int nodeCount, int eventLoopCount, int maxApiConnections) {
        long reservedCount = FIXED_COUNT
                + Gateway.MAX_EXCESS_CONNECTIONS
                + UNIDENTIFIED_PEER_COUNT
                + ARCHIVE_COUNT
                + (long) COUNT_PER_EVENT_LOOP * eventLoopCount
                + (long) COUNT_PER_REPLICA * groupCount
                + (long) COUNT_PER_PEER * nodeCount;
        int sharedCount = (int) (computeAssignableCount(limit) - reservedCount);
        if (sharedCount < 2 * MIN_CONNECTION_COUNT) {
            long requiredLimit = LongStream.iterate(limit, candidate -> candidate + 1)
                    .filter(candidate -> computeAssignableCount(candidate) - reservedCount >= 2 * MIN_CONNECTION_COUNT)
                    .findFirst()
                    .orElseThrow();
            throw new ConfigException(
                    "the limit on open files is %d, but shard_count=%d with %d nodes needs at least %d; raise it with LimitNOFILE or ulimit -n"
                            .formatted(limit, groupCount - 1, nodeCount, requiredLimit));
        }
        int apiConnectionCount = Math.min(maxApiConnections, sharedCount / 2);
        return new DescriptorBudget(
                computeCachedFileCount(limit), apiConnectionCount, sharedCount - apiConnectionCount);
    }

    private static long computeAssignableCount(long limit) {
        return limit - limit / UNASSIGNED_DIVISOR - computeCachedFileCount(limit);
    }

    private static int computeCachedFileCount(long limit) {
        return Math.clamp(limit / CACHED_FILE_DIVISOR, MIN_CACHED_FILE_COUNT, MAX_CACHED_FILE_COUNT);
    }
}
