package io.sagaledger.server;

import io.sagaledger.consensus.ConsensusConfig;
import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.consensus.ConsensusPorts;
import io.sagaledger.consensus.DiskState;
import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.TransportStatus;
import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.placement.PlacementAgent;
import io.sagaledger.replica.CutClock;
import io.sagaledger.replica.HostConfig;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.server.adapter.ClockOffsetFile;
import io.sagaledger.server.adapter.FrameDispatcher;
import io.sagaledger.server.adapter.LogLeadReporter;
import io.sagaledger.server.adapter.QueuedConsensusCommands;
import io.sagaledger.server.adapter.QueuedConsensusListener;
import io.sagaledger.server.adapter.QueuedStorageListener;
import io.sagaledger.server.adapter.SystemClock;
import io.sagaledger.server.adapter.WorkerEnvironment;
import io.sagaledger.server.config.FixedSettingsFile;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.server.config.Tuning;
import io.sagaledger.server.health.HealthMonitor;
import io.sagaledger.server.placement.NodePlacement;
import io.sagaledger.server.thread.Actor;
import io.sagaledger.server.thread.NodeThreads;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.StorageConfig;
import io.sagaledger.storage.StoragePorts;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.MappedWitness;
import io.sagaledger.transport.Lane;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the node's storage, and starts consensus, the workers and placement on it. */
final class NodeReplicas {
    private static final Logger LOG = LoggerFactory.getLogger(NodeReplicas.class);
    private static final int OPENING_THREAD_COUNT = 3;
    private static final Duration STORAGE_TICK_INTERVAL = Duration.ofMillis(25);

    private final NodeContext context;
    private final NodeConfig config;
    private final NodeResources resources;
    private final NodeThreads threads;
    private final int node;
    private final long bootNonce = new SecureRandom().nextLong();
    private @Nullable NodeStorage openedStorage;

    NodeReplicas(NodeContext context) {
        this.context = context;
        config = context.config;
        resources = context.resources;
        threads = context.threads;
        node = context.node;
    }

    NodeStorage openStorage() throws IOException {
        String clusterId = config.cluster().id();
        StoragePorts ports = new StoragePorts(
                resources.diskSpace.openFileSystem(threads::isStopping),
                MappedWitness.open(config.witnessDirectory(), clusterId, node),
                DiskWitnesses.openWitness(config),
                threads.wal,
                context.watchdog.addPool("storage-write", Health.STORAGE_STALLED, threads.storageWrites),
                context.watchdog.addPool("storage-read", Health.STORAGE_STALLED, threads.storageReads),
                System::nanoTime,
                context.createSender(Lane.STORAGE),
                new QueuedStorageListener(threads.consensus, this::reportStorageError),
                context.archivePorts.createPorts());
        NodeStorage storage = NodeStorage.open(
                new StorageConfig(
                        clusterId,
                        node,
                        bootNonce,
                        resources.createStorageSizes(),
                        PaymentProtocol.createKeyHashPredictor(config.cluster().keyHashSeed()),
                        PaymentProtocol.RECORD_TIME_READER),
                ports);
        openedStorage = storage;
        // Before any replica starts, because one that is behind requests a snapshot at once.
        resources.pollDisk(storage);
        threads.scheduleTask(HealthMonitor.POLL_INTERVAL, () -> resources.pollDisk(storage));
        new FixedSettingsFile(ports.fileSystem()).checkSettings(config.cluster());
        context.featureLevel.loadLevel(ports.fileSystem());
        context.divergenceMarkers.deleteMarkedReplicas(storage);
        return storage;
    }

    /** A stop fails the writes that wait for space, which is equivalent to a crash and needs no error status. */
    void reportStorageError(Throwable error) {
        if (threads.isStopping() && (resources.diskSpace.isFull() || resources.diskSpace.hasAbandonedWrite())) {
            LOG.warn("Stopping without the completion of a write: {}", error.toString());
        } else {
            context.onFatalError.accept(error);
        }
    }

    void startReplicas(NodeStorage storage, FrameDispatcher frames) throws IOException {
        ConsensusNode consensus = new ConsensusNode(
                resources.limitLogs(ConsensusConfig.createDefault(node, bootNonce)),
                new ConsensusPorts(
                        new SystemClock(new ClockOffsetFile(
                                        new LocalFileSystem(config.dataDirectory()), ClockOffsetFile.BOOT_ID_FILE)
                                .readOffset()),
                        context.createSender(Lane.CONSENSUS),
                        context.createSender(Lane.HEARTBEAT),
                        storage.getWal(),
                        new QueuedConsensusListener(
                                context.topology, threads.workers, context.logClock, context.entries)));

        NodePlacement placement = new NodePlacement(
                config.dataDirectory(),
                resources.capacity.getMaxTableBytes(),
                threads,
                context.transport,
                context.membership,
                context.restart,
                this::reportStorageError);
        PlacementAgent agent = new PlacementAgent(
                new PlacementAgent.Config(
                        config.cluster().id(),
                        node,
                        bootNonce,
                        context.topology.workerCount(),
                        context.recovery,
                        config.rereplicationDelay()),
                resources.diskSpace.openFileSystem(threads::isStopping),
                storage,
                placement);
        context.membership.applyMap(agent.getMap());
        context.recoveryIdentity = agent.getRecovery()::getIdentity;
        startWorkers(frames);
        DiskState diskState = replayWalAndOpenReplicas(storage, consensus, agent);
        agent.startReplicas(consensus, diskState);
        // Peers must not see this node as a candidate for leadership while its workers still load checkpoints.
        threads.workers.forEach(
                worker -> worker.postQuery(ShardHost::getReplicaStatuses).join());
        context.transport.startListening(
                new InetSocketAddress(config.self().listenHost(), config.self().peerPort()), frames);

        Runnable recordCycle = context.watchdog.addThread("consensus");
        threads.consensus.start(consensus, state -> {
            recordCycle.run();
            context.peerMetrics.recordLinkHealth(state.isDegraded(), state.getLinkBacklogNanos());
            return state.flushFrames();
        });

        placement.startThread(agent);
        threads.scheduleTask(HealthMonitor.POLL_INTERVAL, () -> {
            var status = new TransportStatus(
                    context.transport.getPeersWithUnrepairedLoss(),
                    context.transport.getSpareBytesPerSecond(),
                    context.transport.getDialingPeers());
            threads.consensus.postTask(state -> state.setTransportStatus(status));
        });
        var leadReporter = new LogLeadReporter(node, context::sendControlMessage);
        threads.scheduleTask(LogLeadReporter.INTERVAL, () -> {
            var nodes = context.membership.getMap().nodes();
            threads.consensus.postTask(state -> leadReporter.reportLead(state, nodes));
        });
        threads.scheduleTask(STORAGE_TICK_INTERVAL, storage::onTick);
        threads.scheduleTask(
                HealthMonitor.POLL_INTERVAL, () -> resources.updateMemoryLimits(storage, context.transport, frames));
    }

    /** Works in parallel, because reading the WAL and indexing the shards' recent keys take seconds. */
    private DiskState replayWalAndOpenReplicas(NodeStorage storage, ConsensusNode consensus, PlacementAgent agent)
            throws IOException {
        boolean hasReplicas = !storage.listShards().isEmpty();
        List<FutureTask<Integer>> openings = agent.getMap().listShards(node).stream()
                .map(shard -> new FutureTask<>(() -> {
                    agent.openReplica(shard);
                    return shard;
                }))
                .toList();
        DiskState diskState;
        try (ExecutorService executor = Executors.newFixedThreadPool(
                OPENING_THREAD_COUNT, Thread.ofPlatform().name("open-", 0).factory())) {
            if (hasReplicas) {
                openings.forEach(executor::execute);
            }
            diskState = storage.replayWal(consensus::replayWalRecord);
            LOG.info("Opened data_directory={} with disk_state={}", config.dataDirectory(), diskState);
            if (diskState == DiskState.LOST) {
                // An empty or old disk cannot tell whether this release may join the cluster.
                context.descriptions.awaitFirstPeer();
                context.featureLevel.raiseLevel(context.descriptions.getHighestActiveLevel());
            }
            if (!hasReplicas) {
                openings.forEach(executor::execute);
            }
        }
        for (FutureTask<Integer> opening : openings) {
            rethrowFailure(opening);
        }
        return diskState;
    }

    private static void rethrowFailure(Future<?> finished) throws IOException {
        if (finished.state() == Future.State.FAILED) {
            switch (finished.exceptionNow()) {
                case IOException exception -> throw exception;
                case RuntimeException exception -> throw exception;
                case Throwable error -> throw new IllegalStateException("cannot open a replica", error);
            }
        }
    }

    /** Call after the node's threads have stopped. */
    void closeStorage() throws IOException {
        if (openedStorage != null) {
            openedStorage.close();
        }
    }

    private void startWorkers(FrameDispatcher frames) {
        WorkerEnvironment.Outputs outputs = new WorkerEnvironment.Outputs(
                new QueuedConsensusCommands(threads.consensus, context.entries),
                resources.capacity,
                new CutClock(),
                frames,
                context.entries,
                context.relay,
                this::onSettings);
        Tuning tuning = config.tuning();
        for (int index = 0; index < threads.workers.size(); index++) {
            Actor<ShardHost> worker = threads.workers.get(index);
            Runnable recordCycle = context.watchdog.addThread("worker-" + index);
            HostConfig hostConfig = new HostConfig(
                    node,
                    index,
                    bootNonce,
                    config.cluster().keyHashSeed(),
                    tuning.entryIntervalNanos(),
                    tuning.checkpointLogBytes(),
                    tuning.maxInFlightSagas(),
                    HostConfig.DEFAULT_MIN_WRITE_WINDOW,
                    context.featureLevel.createReplicaConfig());
            worker.start(
                    new ShardHost(
                            hostConfig,
                            context.membership.getMap().topology(),
                            new PaymentProtocol(
                                    Retention.createDefault(config.retentionHours()),
                                    resources.scratchSpace,
                                    resources.pageCopier),
                            new WorkerEnvironment(index, outputs)),
                    host -> {
                        recordCycle.run();
                        host.setBatchingIntervalNanos(threads.getEntryIntervalNanos());
                        long deadlineNanos = host.flushOutput();
                        // The flush runs the local reads, whose tasks would otherwise wait for the next cycle or tick.
                        threads.storageReads.flushTasks();
                        context.requests.flushResponses(hostConfig.worker());
                        return deadlineNanos;
                    });
        }
    }

    private void onSettings(Settings settings) {
        context.requests.updateSettings(settings);
        threads.placement.postTask(agent -> agent.onSettings(settings));
    }
}
