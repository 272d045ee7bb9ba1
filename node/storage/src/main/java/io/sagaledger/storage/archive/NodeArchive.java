package io.sagaledger.storage.archive;

import io.sagaledger.archive.ObjectStore;
import io.sagaledger.replica.ArchiveAccess;
import io.sagaledger.storage.history.ArchivedRange;
import io.sagaledger.storage.task.ShardContext;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What the shards of a node share of tiered history. Thread-safe. */
public final class NodeArchive {
    /** About 4 MB. */
    private static final int MAX_CACHED_PARENT_COUNT = 1024;

    private static final long WARNING_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    private final String clusterId;
    private final int node;
    private final ArchivePorts ports;
    private final ReadScheduler readScheduler;
    private final ReadAheadCache readAhead;
    private final LongSupplier monotonicNanos;
    private final AtomicLong uploadedBytes = new AtomicLong();
    private final AtomicLong scrubbedBytes = new AtomicLong();
    private final AtomicLong failureCount = new AtomicLong();
    private final LinkedHashMap<String, List<ArchivedRange>> childrenByKey = new LinkedHashMap<>();
    private final Set<String> failingUrls = ConcurrentHashMap.newKeySet();
    private volatile @Nullable String markedUrl;
    private volatile long nextWarningNanos;

    public NodeArchive(String clusterId, int node, ArchivePorts ports, LongSupplier monotonicNanos) {
        this.clusterId = clusterId;
        this.node = node;
        this.ports = ports;
        readScheduler = new ReadScheduler(ports.limits().readCount());
        readAhead = new ReadAheadCache(ports.limits().getReadAheadBytes(), ports.requestExecutor(), monotonicNanos);
        this.monotonicNanos = monotonicNanos;
        nextWarningNanos = monotonicNanos.getAsLong();
    }

    String getClusterId() {
        return clusterId;
    }

    ReadScheduler getReadScheduler() {
        return readScheduler;
    }

    ReadAheadCache getReadAheadCache() {
        return readAhead;
    }

    ArchivePorts getPorts() {
        return ports;
    }

    /** Writes this node's marker once. A directory that is later unmounted or replaced must fail {@link #checkShared}. */
    void writeMarker(String url) throws IOException {
        if (!url.equals(markedUrl)) {
            ports.stores().getStore(url).putObject(getMarkerPrefix() + node, new byte[0]);
            markedUrl = url;
        }
    }

    /** Throws unless the store has the markers of most {@code members}, which a directory on a node's own disk lacks. */
    void checkShared(String url, int[] members) throws IOException {
        List<String> keys = ports.stores().getStore(url).listObjects(getMarkerPrefix()).stream()
                .map(ObjectStore.ObjectSummary::key)
                .toList();
        long markerCount = Arrays.stream(members)
                .filter(member -> keys.contains(getMarkerPrefix() + member))
                .count();
        if (2 * markerCount <= members.length) {
            throw new IOException(
                    "archive_url=%s has markers in %s from only %d of the shard's %d nodes; all nodes must share the archive"
                            .formatted(url, getMarkerPrefix(), markerCount, members.length));
        }
        if (ports.stores().getAccess(url, members) == ArchiveAccess.NONE) {
            throw new IOException(
                    "this node has not read the markers in %s of archive_url=%s yet".formatted(getMarkerPrefix(), url));
        }
    }

    private String getMarkerPrefix() {
        return formatMarkerPrefix(clusterId);
    }

    static String formatMarkerPrefix(String clusterId) {
        return clusterId + "/nodes/";
    }

    /** Records whether the store at {@code url} answered its latest read or probe. */
    void recordRead(String url, boolean answered) {
        if (answered) {
            failingUrls.remove(url);
        } else {
            failingUrls.add(url);
        }
    }

    /** Moves the stores that did not answer their latest read to the end, because a hung one takes longer to fail than a request may wait. */
    List<String> sortFailingUrlsLast(List<String> urls) {
        Set<String> failing = Set.copyOf(failingUrls);
        return urls.stream().sorted(Comparator.comparing(failing::contains)).toList();
    }

    synchronized @Nullable List<ArchivedRange> findCachedChildren(String key) {
        return childrenByKey.get(key);
    }

    /** Adds or renews an entry of the cache, and evicts the least recently used one. */
    synchronized void cacheChildren(String key, List<ArchivedRange> children) {
        childrenByKey.putLast(key, children);
        if (childrenByKey.size() > MAX_CACHED_PARENT_COUNT) {
            childrenByKey.pollFirstEntry();
        }
    }

    void recordScrub(long byteCount) {
        scrubbedBytes.addAndGet(byteCount);
    }

    void recordUpload(long byteCount) {
        uploadedBytes.addAndGet(byteCount);
    }

    /** Counts every failure, and logs some. */
    void reportFailure(ShardContext context, Exception error) {
        failureCount.incrementAndGet();
        long nowNanos = monotonicNanos.getAsLong();
        if (nowNanos - nextWarningNanos >= 0) {
            nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
            context.reportWarning("an archive operation failed: " + error
                    + (error.getCause() == null ? "" : ": " + error.getCause()));
        }
    }

    public ArchiveMetrics getMetrics(List<Archiver> archivers) {
        return new ArchiveMetrics(
                uploadedBytes.get(),
                scrubbedBytes.get(),
                failureCount.get(),
                archivers.stream().mapToLong(Archiver::getLagMillis).max().orElse(0),
                archivers.stream().mapToLong(Archiver::getArchivedBytes).sum(),
                archivers.stream().mapToInt(Archiver::getLostObjectCount).sum());
    }
}
