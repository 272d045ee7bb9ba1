package io.sagaledger.storage.snapshotcopy;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.storage.StorageConfig;
import io.sagaledger.storage.StoragePorts;
import io.sagaledger.storage.task.ShardContext;
import io.sagaledger.storage.task.TaskQueues;
import io.sagaledger.storage.task.TaskScope;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** A node's endpoint of the snapshot copy protocol: it answers peers' requests and passes replies to the downloader. Thread-safe. */
public final class SnapshotCopyService {
    /** Further requests are dropped, and their senders repeat them. */
    private static final int MAX_QUEUED_REQUESTS = 512;

    private record RequestKey(int node, long requestId) {}

    private final int node;
    private final StoragePorts ports;
    private final TaskScope scope;
    private final Executor uploadQueue;
    private final IntFunction<Optional<ShardSource>> sources;
    private final Downloader downloader;
    private final Set<RequestKey> queuedRequests = ConcurrentHashMap.newKeySet();

    public SnapshotCopyService(
            StorageConfig config,
            StoragePorts ports,
            TaskScope scope,
            TaskQueues queues,
            IntFunction<Optional<ShardSource>> sources) {
        this.node = config.node();
        this.ports = ports;
        this.scope = scope;
        this.uploadQueue = queues.uploads();
        this.sources = sources;
        this.downloader = new Downloader(config, ports, queues.history());
    }

    /** Returns access to the other replicas of a shard. */
    public ShardPeers createPeers(ShardContext context, Supplier<int[]> members) {
        return new ShardPeers(context, downloader, node, members);
    }

    public void onFrame(int sourceNode, byte[] frame) {
        SnapshotCopyMessage message;
        try {
            message = SnapshotCopyMessage.decodeFrame(frame);
        } catch (MalformedDataException error) {
            ports.listener()
                    .onWarning("ignoring a storage frame from node=%s: %s"
                            .formatted(NodeIds.format(sourceNode), error.getMessage()));
            return;
        }
        switch (message) {
            case SnapshotCopyMessage.Request request -> queueRequest(sourceNode, request);
            case SnapshotCopyMessage.Data data -> downloader.onData(sourceNode, data);
            case SnapshotCopyMessage.Unavailable(long requestId) -> downloader.onUnavailable(sourceNode, requestId);
            case null -> {}
        }
    }

    public void runTimers() {
        downloader.runTimers();
    }

    public void setDownloadsPaused(boolean paused) {
        downloader.setPaused(paused);
    }

    private void queueRequest(int requestingNode, SnapshotCopyMessage.Request request) {
        RequestKey key = new RequestKey(requestingNode, request.requestId());
        if (queuedRequests.size() < MAX_QUEUED_REQUESTS && queuedRequests.add(key)) {
            scope.submitTask(uploadQueue, () -> {
                queuedRequests.remove(key);
                ports.sender().sendFrame(requestingNode, createReply(request).encodeFrame());
            });
        }
    }

    private SnapshotCopyMessage createReply(SnapshotCopyMessage.Request request) {
        long nowNanos = ports.monotonicNanos().getAsLong();
        Optional<ShardSource> source = sources.apply(request.resource().shard());
        byte[] content = source.isPresent() ? source.get().readResource(request, nowNanos) : null;
        return content == null
                ? new SnapshotCopyMessage.Unavailable(request.requestId())
                : new SnapshotCopyMessage.Data(request.requestId(), new ByteReader(content));
    }
}
