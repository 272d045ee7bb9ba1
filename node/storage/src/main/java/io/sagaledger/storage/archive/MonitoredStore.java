package io.sagaledger.storage.archive;

import io.sagaledger.archive.ForwardingObjectStore;
import io.sagaledger.archive.ObjectDamagedException;
import io.sagaledger.archive.ObjectNotFoundException;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.replica.ArchiveAccess;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.input.ProxyInputStream;

/**
 * A node's store, which derives the node's {@link ArchiveAccess} from failed requests and from a periodic probe. The probe reads the other
 * nodes' markers, which proves that they use the same store and keys, and writes this node's if that is
 * unreadable or the store has failed. A versioned bucket keeps every write. Thread-safe.
 */
public final class MonitoredStore extends ForwardingObjectStore {
    private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long RETRY_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
    private static final long PROBE_LIFETIME_NANOS = 2 * PROBE_INTERVAL_NANOS;

    /** Long, because a probe can succeed on a path that fails every large upload. */
    private static final long FAILURE_LIFETIME_NANOS = Duration.ofMinutes(5).toNanos();

    private final String clusterId;
    private final String markerPrefix;
    private final int node;
    private final Executor executor;
    private final LongSupplier monotonicNanos;
    private final Consumer<String> warningSink;

    private volatile Set<String> readableMarkers = Set.of();
    private volatile long unreliableUntilNanos;
    private volatile long reachableUntilNanos;
    private volatile boolean probeRunning;
    /** Whether a probe has written since the start and the last failure. */
    private volatile boolean writeVerified;

    private volatile String lastError = "none";
    private long probeStartNanos;
    private long nextWarningNanos;
    private long probeCount;

    public MonitoredStore(
            ObjectStore store,
            String clusterId,
            int node,
            Executor executor,
            LongSupplier monotonicNanos,
            Consumer<String> warningSink) {
        super(store);
        this.clusterId = clusterId;
        markerPrefix = NodeArchive.formatMarkerPrefix(clusterId);
        this.node = node;
        this.executor = executor;
        this.monotonicNanos = monotonicNanos;
        this.warningSink = warningSink;
        long nowNanos = monotonicNanos.getAsLong();
        unreliableUntilNanos = nowNanos;
        reachableUntilNanos = nowNanos;
        probeStartNanos = nowNanos - PROBE_INTERVAL_NANOS;
        nextWarningNanos = nowNanos + PROBE_LIFETIME_NANOS;
    }

    /** Also starts a probe if one is due. Does not block. */
    public synchronized ArchiveAccess getAccess(int[] members) {
        long nowNanos = monotonicNanos.getAsLong();
        ArchiveAccess access = computeAccess(members, nowNanos);
        boolean usable = access.isBetterThan(ArchiveAccess.UNREACHABLE);
        if (!usable && nowNanos - nextWarningNanos >= 0) {
            nextWarningNanos = nowNanos + FAILURE_LIFETIME_NANOS;
            warningSink.accept(
                    "This node has archive access=%s, with %d readable markers in %s. All nodes must share the archive and its keys. Last error: %s"
                            .formatted(access, readableMarkers.size(), store.formatUrl(markerPrefix), lastError));
        }
        if (!probeRunning && nowNanos - probeStartNanos >= (usable ? PROBE_INTERVAL_NANOS : RETRY_INTERVAL_NANOS)) {
            probeRunning = true;
            probeStartNanos = nowNanos;
            long probeNumber = probeCount++;
            executor.execute(() -> runProbe(probeNumber));
        }
        return access;
    }

    private ArchiveAccess computeAccess(int[] members, long nowNanos) {
        long markerCount = Arrays.stream(members)
                .filter(member -> readableMarkers.contains(markerPrefix + member))
                .count();
        if (2 * markerCount <= members.length) {
            return ArchiveAccess.NONE;
        }
        if (nowNanos - reachableUntilNanos >= 0) {
            return ArchiveAccess.UNREACHABLE;
        }
        return nowNanos - unreliableUntilNanos >= 0 ? ArchiveAccess.HEALTHY : ArchiveAccess.UNRELIABLE;
    }

    private void runProbe(long probeNumber) {
        try {
            readableMarkers = findReadableMarkers(probeNumber);
            // An unmounted directory has no marker, and must not be recreated.
            if (!readableMarkers.isEmpty()) {
                if (!writeVerified || !readableMarkers.contains(markerPrefix + node)) {
                    store.putObject(markerPrefix + node, new byte[0]);
                    writeVerified = true;
                }
                reachableUntilNanos = monotonicNanos.getAsLong() + PROBE_LIFETIME_NANOS;
            }
        } catch (IOException | RuntimeException error) {
            recordFailure(error);
        } finally {
            probeRunning = false;
        }
    }

    /** Each probe rereads only this node's marker and one other of those that were readable before. */
    private Set<String> findReadableMarkers(long probeNumber) throws IOException {
        List<ObjectSummary> markers = store.listObjects(markerPrefix);
        Set<String> keys = new HashSet<>();
        for (int index = 0; index < markers.size(); index++) {
            String key = markers.get(index).key();
            boolean due = index == probeNumber % markers.size() || key.equals(markerPrefix + node);
            if ((!due && readableMarkers.contains(key)) || isReadable(key)) {
                keys.add(key);
            }
        }
        return keys;
    }

    private boolean isReadable(String key) {
        try {
            store.readObject(key);
            return true;
        } catch (IOException error) {
            lastError = error.toString();
            return false;
        }
    }

    private void recordFailure(Exception error) {
        long nowNanos = monotonicNanos.getAsLong();
        lastError = error.toString();
        unreliableUntilNanos = nowNanos + FAILURE_LIFETIME_NANOS;
        reachableUntilNanos = nowNanos;
        writeVerified = false;
    }

    @Override
    public void putObject(String key, long size, Content content) throws IOException {
        monitorRequest(() -> {
            // The volume can disappear between two probes, and between the first check and the upload.
            checkMounted(key);
            store.putObject(key, size, content);
            checkMounted(key);
            return true;
        });
    }

    private void checkMounted(String key) throws IOException {
        if (!store.canBeUnmounted() || key.startsWith(markerPrefix)) {
            return;
        }
        Set<String> expectedKeys = readableMarkers;
        List<String> keys =
                store.listObjects(markerPrefix).stream().map(ObjectSummary::key).toList();
        if (keys.isEmpty() || !keys.containsAll(expectedKeys)) {
            throw new IOException("markers are missing from %s, so the archive is unmounted or was emptied"
                    .formatted(store.formatUrl(markerPrefix)));
        }
    }

    @Override
    public InputStream openRange(String key, long offset, long length) throws IOException {
        InputStream input;
        try {
            input = store.openRange(key, offset, length);
        } catch (IOException error) {
            throw classifyReadError(error, key, offset, length);
        }
        return new ProxyInputStream(input) {
            @Override
            protected void handleIOException(IOException error) throws IOException {
                throw classifyReadError(error, key, offset, length);
            }
        };
    }

    /** A fault of one object must not move the uploader's role, because only an uploader that keeps it replaces the object. */
    private IOException classifyReadError(IOException error, String key, long offset, long length) {
        // Repeating a request that has timed out would delay the failover.
        if (!isAnswer(error)
                && !(error instanceof InterruptedIOException)
                && new ReadDiagnosis(store, clusterId).isObjectUnreadable(key, offset, length)) {
            return new ObjectDamagedException(formatUrl(key), error);
        }
        recordUnlessAnswered(error);
        return error;
    }

    @Override
    public List<ObjectSummary> listObjects(String prefix, String afterKey, int limit) throws IOException {
        return monitorRequest(() -> store.listObjects(prefix, afterKey, limit));
    }

    private <T> T monitorRequest(IOSupplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (IOException error) {
            recordUnlessAnswered(error);
            throw error;
        }
    }

    private void recordUnlessAnswered(IOException error) {
        if (!isAnswer(error)) {
            recordFailure(error);
        }
    }

    /** A missing or damaged object is the same for all nodes. */
    private static boolean isAnswer(IOException error) {
        return error instanceof ObjectNotFoundException || error instanceof ObjectDamagedException;
    }
}
