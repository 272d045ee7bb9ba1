package io.sagaledger.server.adapter;

import io.sagaledger.archive.ObjectStore;
import io.sagaledger.archive.ObjectStoreCache;
import io.sagaledger.memory.MemoryPlan;
import io.sagaledger.replica.ArchiveAccess;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.storage.archive.ArchiveLimits;
import io.sagaledger.storage.archive.ArchivePorts;
import io.sagaledger.storage.archive.MonitoredStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads and object stores of a node's tiered history. The watchdog ignores them, because an archive's outage is no fault of the node. */
public final class NodeArchivePorts implements ArchivePorts.StoreProvider, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeArchivePorts.class);
    private static final int REQUEST_THREAD_COUNT = 128;
    private static final long IDLE_TIMEOUT_SECONDS = 60;

    private final NodeConfig config;
    private final MemoryPlan memory;
    private final ArchiveLimits limits;
    private final ObjectStoreCache stores;
    private final Map<String, MonitoredStore> monitoredStoresByUrl = new ConcurrentHashMap<>();
    private final ExecutorService uploads = createPool("archive-upload-", 1);
    private final ExecutorService reads;
    private final ExecutorService requests = createPool("archive-request-", REQUEST_THREAD_COUNT);

    public NodeArchivePorts(NodeConfig config, MemoryPlan memory) {
        this.config = config;
        this.memory = memory;
        limits = ArchiveLimits.createForHeap(memory.getLimitBytes(MemoryPlan.Part.ARCHIVE));
        reads = createPool("archive-read-", limits.readCount());
        stores = new ObjectStoreCache(config.archive().keyFile());
    }

    public ArchivePorts createPorts() {
        return new ArchivePorts(
                this,
                uploads,
                reads,
                requests,
                limits,
                ArchivePorts.DELETION_DELAY_MILLIS,
                config.tuning().localHistoryMillis());
    }

    /** A node that never uses an archive leaves its heap to the other parts. */
    @Override
    public ObjectStore getUnmonitoredStore(String url) throws IOException {
        memory.recordUsage(MemoryPlan.Part.ARCHIVE, limits.getHeapBytes());
        return stores.getStore(url);
    }

    @Override
    public ObjectStore getStore(String url) throws IOException {
        ObjectStore store = getUnmonitoredStore(url);
        return monitoredStoresByUrl.computeIfAbsent(
                url,
                _ -> new MonitoredStore(
                        store, config.cluster().id(), config.self().node(), requests, System::nanoTime, LOG::warn));
    }

    /** Opening a store is too slow for the calling worker, and the upload of the node's marker does it. */
    @Override
    public ArchiveAccess getAccess(String url, int[] members) {
        MonitoredStore store = monitoredStoresByUrl.get(url);
        return store == null ? ArchiveAccess.NONE : store.getAccess(members);
    }

    @Override
    public boolean isWritable(String url) {
        return config.archive().isWritable(url);
    }

    private static ExecutorService createPool(String namePrefix, int threadCount) {
        var pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(namePrefix, 1).factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /** Waits for no task, because an archive can block one indefinitely. */
    @Override
    public void close() throws IOException {
        List.of(uploads, reads, requests).forEach(ExecutorService::shutdown);
        stores.close();
    }
}
