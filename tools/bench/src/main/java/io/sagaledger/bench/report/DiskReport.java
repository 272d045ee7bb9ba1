package io.sagaledger.bench.report;

import io.sagaledger.bench.cluster.ResourceMonitor;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The size of the data directories on this host.
 *
 * @param retainedBytesPerTransfer the growth, per replica, of all files except the WAL and the checkpoints
 */
public record DiskReport(long retainedBytesPerTransfer, Map<String, Long> bytesBefore, Map<String, Long> bytesAfter) {
    /** Returns null if no data directory is on this host or no transfer finished. */
    public static @Nullable DiskReport fromUsage(
            Map<String, Long> before, Map<String, Long> after, long transferCount, int replicaCount) {
        if (after.isEmpty() || transferCount == 0) {
            return null;
        }
        long growthBytes =
                after.getOrDefault(ResourceMonitor.RETAINED, 0L) - before.getOrDefault(ResourceMonitor.RETAINED, 0L);
        return new DiskReport(growthBytes / replicaCount / transferCount, before, after);
    }
}
