package io.sagaledger.server;

import io.sagaledger.consensus.ConsensusConfig;
import io.sagaledger.ledger.table.PageCopier;
import io.sagaledger.ledger.table.ScratchSpace;
import io.sagaledger.memory.MemoryPlan;
import io.sagaledger.memory.MemoryPlan.Part;
import io.sagaledger.replica.NodeCapacity;
import io.sagaledger.replica.Topology;
import io.sagaledger.server.adapter.FrameDispatcher;
import io.sagaledger.server.approval.ApprovalPoster;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.server.health.DiskSpace;
import io.sagaledger.server.health.MappedScratchSpace;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.StorageMetrics;
import io.sagaledger.storage.StorageSizes;
import io.sagaledger.transport.PeerTransport;

/** Divides the node's memory, disk space and file descriptors among its components, and updates their limits as usage changes. */
final class NodeResources {
    /** For the checkpointed log that replicas keep for peers that lag. */
    private static final int POOL_TO_RETAINED_LOG_RATIO = 10;

    final DescriptorBudget descriptors;
    final MemoryPlan memory;
    final DiskSpace diskSpace;
    final NodeCapacity capacity;
    final ScratchSpace scratchSpace;
    final PageCopier pageCopier;
    private final int replicaCount;

    NodeResources(NodeConfig config, Topology topology) {
        descriptors = DescriptorBudget.divideLimit(
                DescriptorBudget.readProcessLimit(),
                topology.sharding().getGroupCount(),
                config.nodes().size(),
                config.tuning().apiThreadCount() + ApprovalPoster.THREAD_COUNT + 1,
                config.limits().maxConnections());
        replicaCount = Math.ceilDiv(topology.sharding().getGroupCount(), topology.initialNodesPerSite());
        memory = MemoryPlan.createFromJvmLimits(replicaCount);
        diskSpace = new DiskSpace(config.dataDirectory(), Runtime.getRuntime().maxMemory());
        capacity = new NodeCapacity(memory, diskSpace::getFreeBytes);
        capacity.setDiskReserveBytes(diskSpace.getReserveBytes());
        scratchSpace = new MappedScratchSpace(config.dataDirectory());
        pageCopier = new PageCopier(usedBytes -> memory.exchangeUsage(Part.SNAPSHOTS, usedBytes), scratchSpace);
    }

    StorageSizes createStorageSizes() {
        return StorageSizes.createForHeap(
                Runtime.getRuntime().maxMemory() / replicaCount,
                memory.getLimitBytes(Part.KEY_FILTERS),
                descriptors.cachedFileCount());
    }

    ConsensusConfig limitLogs(ConsensusConfig config) {
        return config.limitLogs(
                memory.getPoolBytes() / POOL_TO_RETAINED_LOG_RATIO / replicaCount, capacity.getLogMemory());
    }

    void pollDisk(NodeStorage storage) {
        diskSpace.pollVolume();
        storage.setDownloadsPaused(diskSpace.isFull());
    }

    void updateMemoryLimits(NodeStorage storage, PeerTransport transport, FrameDispatcher frames) {
        StorageMetrics storageMetrics = storage.getMetrics();
        memory.recordUsage(Part.KEY_FILTERS, storageMetrics.indexMemoryBytes() + storageMetrics.waitingKeyBytes());
        memory.recordUsage(Part.PEER_FRAMES, transport.getQueuedBytes() + frames.getQueuedBytes());
        memory.updateRequestBudget();
        transport.limitQueues(memory.getPeerQueueLimitBytes());
        frames.limitQueues(memory.getPeerQueueLimitBytes());
    }
}
