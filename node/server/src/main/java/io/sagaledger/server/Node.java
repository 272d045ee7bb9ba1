package io.sagaledger.server;

import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.sagaledger.consensus.ConsensusConfig;
import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.consensus.ConsensusPorts;
import io.sagaledger.consensus.DiskState;
import io.sagaledger.consensus.FrameSender;
import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.consensus.TransportStatus;
import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.gateway.Gateway;
import io.sagaledger.gateway.GatewayConfig;
import io.sagaledger.gateway.HistoryOrigin;
import io.sagaledger.gateway.Release;
import io.sagaledger.gateway.operation.ParticipantQueues;
import io.sagaledger.memory.MemoryPlan;
import io.sagaledger.memory.MemoryPlan.Part;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.placement.PlacementAgent;
import io.sagaledger.replica.HostConfig;
import io.sagaledger.replica.NodeCapacity;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.server.adapter.FrameDispatcher;
import io.sagaledger.server.adapter.LogClock;
import io.sagaledger.server.adapter.NodeArchivePorts;
import io.sagaledger.server.adapter.QueuedConsensusCommands;
import io.sagaledger.server.adapter.QueuedConsensusListener;
import io.sagaledger.server.adapter.QueuedStorageListener;
import io.sagaledger.server.adapter.SystemClock;
import io.sagaledger.server.adapter.WorkerEnvironment;
import io.sagaledger.server.admission.AdmissionController;
import io.sagaledger.server.admission.LoadReporter;
import io.sagaledger.server.admission.WorkerLoad;
import io.sagaledger.server.approval.ApprovalPoster;
import io.sagaledger.server.backup.BackupRoutes;
import io.sagaledger.server.backup.continuous.ContinuousBackup;
import io.sagaledger.server.config.FixedSettingsFile;
import io.sagaledger.server.config.NodeAddress;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.server.config.Tuning;
import io.sagaledger.server.console.ConsoleRoutes;
import io.sagaledger.server.console.IncidentTimeline;
import io.sagaledger.server.console.LatencyCollector;
import io.sagaledger.server.dispatch.RequestDispatcher;
import io.sagaledger.server.health.BackgroundAudit;
import io.sagaledger.server.health.ChangeLogger;
import io.sagaledger.server.health.DiskSpace;
import io.sagaledger.server.health.DivergenceMarkers;
import io.sagaledger.server.health.HealthMonitor;
import io.sagaledger.server.health.MappedScratchSpace;
import io.sagaledger.server.health.RecoveryMonitor;
import io.sagaledger.server.health.Watchdog;
import io.sagaledger.server.metrics.NodeMetrics;
import io.sagaledger.server.placement.ClusterRoutes;
import io.sagaledger.server.placement.Membership;
import io.sagaledger.server.placement.NodePlacement;
import io.sagaledger.server.thread.Actor;
import io.sagaledger.server.thread.NodeThreads;
import io.sagaledger.server.tls.TlsReloader;
import io.sagaledger.server.upgrade.ActiveFeatureLevel;
import io.sagaledger.server.upgrade.NodeDescriptions;
import io.sagaledger.server.upgrade.UpgradeFinalizer;
import io.sagaledger.server.usage.ParticipantMetrics;
import io.sagaledger.server.usage.RequestReporter;
import io.sagaledger.server.usage.RequestWindow;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.StorageConfig;
import io.sagaledger.storage.StorageMetrics;
import io.sagaledger.storage.StoragePorts;
import io.sagaledger.storage.StorageSizes;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.MappedWitness;
import io.sagaledger.transport.BackgroundResolver;
import io.sagaledger.transport.EventLoops;
import io.sagaledger.transport.Lane;
import io.sagaledger.transport.PeerTransport;
import io.sagaledger.transport.TransportConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node. It constructs and connects the components, and stops them in order. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final Duration STORAGE_TICK_INTERVAL = Duration.ofMillis(25);
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(5);
    /** Exceeds the longest transfer timeout. */
    private static final Duration OPEN_REQUEST_TIMEOUT = Duration.ofSeconds(30);
    /** Lets responses reach their sockets, and peers' calls to this node finish: two WAN round trips and some slack. */
    private static final Duration LINGER_DURATION = Duration.ofMillis(500);

    /** For the checkpointed log that replicas keep for peers that lag. */
    private static final int POOL_TO_RETAINED_LOG_RATIO = 10;

    private static final Duration SHUTDOWN_POLL_INTERVAL = Duration.ofMillis(20);

    private final NodeConfig config;
    private final int node;
    private final long bootNonce = new SecureRandom().nextLong();
    private final Consumer<Throwable> onFatalError;
    private final DivergenceMarkers divergenceMarkers;
    private final ActiveFeatureLevel featureLevel;
    private final Topology topology;
    private final int replicaCount;
    private final MemoryPlan memory;
    private final DiskSpace diskSpace;
    private final NodeCapacity capacity;
    private final NodeThreads threads;
    private final NodeArchivePorts archivePorts;
    private final @Nullable TlsReloader tls;
    private final PeerTransport transport;
    private final Membership membership;
    private final NodeDescriptions descriptions;
    private final ApprovalPoster approvals;
    private final EventLoopGroup apiLoops;
    private final AdmissionController admission;
    private final RequestDispatcher requests;
    private final Watchdog watchdog;
    private final HealthMonitor health;
    private final NodeMetrics metrics = new NodeMetrics();
    private final RequestWindow requestWindow = new RequestWindow(System.nanoTime());
    private final BackgroundAudit audit;
    private final LatencyCollector latencies;
    private final IncidentTimeline incidents;
    private final LogClock logClock = new LogClock();
    private final NodeBackend backend;
    private final ContinuousBackup backup;
    private @Nullable NodeStorage openedStorage;

    private Node(NodeConfig config, Release release, Watchdog watchdog, Consumer<Throwable> fatalErrorHandler)
            throws IOException {
        this.watchdog = watchdog;
        this.config = config;
        node = config.self().node();
        divergenceMarkers = new DivergenceMarkers(config.dataDirectory());
        featureLevel = new ActiveFeatureLevel(release, config.cluster().initialFeatureLevel());
        Consumer<Throwable> recordError = divergenceMarkers::recordError;
        onFatalError = recordError.andThen(featureLevel::recordError).andThen(fatalErrorHandler);
        topology = config.cluster().createInitialTopology();
        tls = config.tls() == null ? null : new TlsReloader(config.tls(), NodeIds.format(node), InstantSource.system());
        long maxHeapBytes = Runtime.getRuntime().maxMemory();
        replicaCount = Math.ceilDiv(topology.sharding().getGroupCount(), topology.initialNodesPerSite());
        memory = MemoryPlan.createFromJvmLimits(replicaCount);
        archivePorts = new NodeArchivePorts(config, memory);
        diskSpace = new DiskSpace(config.dataDirectory(), maxHeapBytes);
        capacity = new NodeCapacity(memory, diskSpace::getFreeBytes);
        capacity.setDiskReserveBytes(diskSpace.getReserveBytes());
        threads = new NodeThreads(topology.workerCount(), config.tuning().batchIntervalNanos(), onFatalError);
        transport = new PeerTransport(createTransportConfig(), threads.getPeerEventLoop());
        membership = new Membership(config, transport);
        descriptions = new NodeDescriptions(node, featureLevel, membership, transport);
        approvals = new ApprovalPoster(
                SslContextBuilder.forClient()
                        .endpointIdentificationAlgorithm("HTTPS")
                        .build(),
                ApprovalPoster.DEFAULT_TIMEOUT,
                config.approvalHosts()::includesHost,
                BackgroundResolver.INSTANCE,
                memory.getRequestBudget());
        admission = new AdmissionController(node, topology.workerCount(), System.nanoTime());
        requests = new RequestDispatcher(topology, threads.workers);
        apiLoops = EventLoops.createGroup("api", config.tuning().apiThreadCount(), requests::getApiPollIntervalNanos);
        health = new HealthMonitor(config, threads, descriptions, requests, membership, watchdog, tls);
        audit = new BackgroundAudit(topology.sharding().getControlShard(), health, requests);
        incidents = new IncidentTimeline(node);
        backup = new ContinuousBackup(config, threads, archivePorts, logClock::getTimeMillis);
        latencies = new LatencyCollector(node, createSender(Lane.CONSOLE), health::getClusterView);
        UpgradeFinalizer finalizer = new UpgradeFinalizer(
                descriptions,
                requests::executeRequest,
                threads.workers.getFirst(),
                topology.sharding().getGroupCount());
        backend = new NodeBackend(
                requests,
                logClock,
                health,
                metrics,
                requestWindow,
                Stream.of(
                                ConsoleRoutes.createRoutes(latencies, incidents),
                                new BackupRoutes(config, threads.workers).createRoutes(),
                                new ClusterRoutes(
                                                config,
                                                membership,
                                                threads.placement,
                                                threads.consensus,
                                                finalizer,
                                                tls)
                                        .createRoutes())
                        .flatMap(List::stream)
                        .toList());
    }

    /**
     * Starts a node and returns once its API listens; it becomes ready later.
     *
     * @param onFatalError receives uncaught errors and failed disk writes on any thread, and must end the process
     */
    public static Node start(NodeConfig config, Consumer<Throwable> onFatalError) throws IOException {
        return start(config, Release.CURRENT, new Watchdog(), onFatalError);
    }

    static Node start(NodeConfig config, Release release, Watchdog watchdog, Consumer<Throwable> onFatalError)
            throws IOException {
        Node node = new Node(config, release, watchdog, onFatalError);
        try {
            node.threads.startThreads();
            NodeStorage storage = node.openStorage();
            node.startReplicas(storage);
            node.startMonitoring(storage);
            node.startRetentionAdoption();
            node.startBackup();
            node.startGateway();
            return node;
        } catch (IOException exception) {
            node.close();
            throw new IOException(
                    "cannot start with data_directory=%s: %s".formatted(config.dataDirectory(), exception), exception);
        } catch (RuntimeException exception) {
            node.close();
            throw exception;
        }
    }

    /** Hands over leadership and finishes open requests, as far as a majority of sites is reachable, and then closes. */
    public void stopGracefully() throws InterruptedException {
        LOG.info("Stopping: handing over leadership and finishing open requests");
        requests.refuseNewRequests();
        threads.consensus.postTask(ConsensusNode::prepareShutdown);
        waitWhile(this::ownsAnyShard, HANDOVER_TIMEOUT);
        waitWhile(requests::hasOpenRequests, OPEN_REQUEST_TIMEOUT);
        Thread.sleep(LINGER_DURATION);
        close();
        LOG.info("Stopped");
    }

    /** Stops at once. To peers and clients this is a crash. */
    @Override
    public void close() {
        try {
            threads.stopThreads();
            EventLoops.shutDownGroup(apiLoops);
            backup.close();
            approvals.close();
            transport.close();
            if (openedStorage != null) {
                openedStorage.close();
            }
            archivePorts.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private TransportConfig createTransportConfig() {
        return new TransportConfig(
                config.cluster().id(),
                config.cluster().computeFingerprint(),
                config.self().node(),
                featureLevel::encodeDescription,
                peer -> NodeIds.getSite(peer) != NodeIds.getSite(config.self().node()),
                NodeIds::format,
                config::findPeerProxy,
                tls == null ? null : tls::getPeerTls,
                TransportConfig.DEFAULT_SILENCE_TIMEOUT_MILLIS,
                config.tuning().getShardWriteIntervalNanos(config.nodes().size()));
    }

    private NodeStorage openStorage() throws IOException {
        String clusterId = config.cluster().id();
        StoragePorts ports = new StoragePorts(
                new LocalFileSystem(config.dataDirectory()),
                MappedWitness.open(config.witnessDirectory(), clusterId, node),
                DiskWitnesses.openWitness(config),
                threads.wal,
                watchdog.addPool("storage-write", Health.STORAGE_STALLED, threads.storageWrites),
                watchdog.addPool("storage-read", Health.STORAGE_STALLED, threads.storageReads),
                System::nanoTime,
                createSender(Lane.STORAGE),
                new QueuedStorageListener(threads.consensus, onFatalError),
                archivePorts.createPorts());
        openedStorage = NodeStorage.open(
                new StorageConfig(
                        clusterId,
                        node,
                        bootNonce,
                        StorageSizes.createForHeap(
                                Runtime.getRuntime().maxMemory() / replicaCount,
                                memory.getLimitBytes(Part.KEY_FILTERS)),
                        PaymentProtocol.createKeyHashPredictor(config.cluster().keyHashSeed())),
                ports);
        startDiskPolling(openedStorage);
        new FixedSettingsFile(ports.fileSystem()).checkSettings(config.cluster());
        featureLevel.loadLevel(ports.fileSystem());
        divergenceMarkers.deleteMarkedReplicas(openedStorage);
        return openedStorage;
    }

    /** Polls once before any replica starts, because one that is behind requests a snapshot at once. */
    private void startDiskPolling(NodeStorage storage) {
        Runnable poll = () -> {
            diskSpace.pollVolume();
            storage.setDownloadsPaused(diskSpace.isFull());
        };
        poll.run();
        threads.scheduleTask(HealthMonitor.POLL_INTERVAL, poll);
    }

    private void startReplicas(NodeStorage storage) throws IOException {
        ConsensusNode consensus = new ConsensusNode(
                ConsensusConfig.createDefault(node, bootNonce)
                        .limitLogs(
                                memory.getPoolBytes() / POOL_TO_RETAINED_LOG_RATIO / replicaCount,
                                capacity.getLogMemory()),
                new ConsensusPorts(
                        new SystemClock(),
                        createSender(Lane.CONSENSUS),
                        createSender(Lane.HEARTBEAT),
                        storage.getWal(),
                        new QueuedConsensusListener(topology, threads.workers, logClock)));
        DiskState diskState = storage.replayWal(consensus::replayWalRecord);
        LOG.info("Opened data_directory={} with disk_state={}", config.dataDirectory(), diskState);

        FrameDispatcher frames = new FrameDispatcher(threads, storage, latencies, admission, requestWindow);
        NodePlacement placement = new NodePlacement(
                config.dataDirectory(), memory.getPoolBytes(), threads, transport, membership, onFatalError);
        PlacementAgent agent = new PlacementAgent(
                new PlacementAgent.Config(
                        config.cluster().id(), node, membership.getMap(), config.rereplicationDelay()),
                new LocalFileSystem(config.dataDirectory()),
                storage,
                placement);
        membership.applyMap(agent.getMap());
        if (diskState == DiskState.LOST) {
            // An empty or old disk cannot tell whether this release may join the cluster.
            descriptions.awaitFirstPeer();
            featureLevel.raiseLevel(descriptions.getHighestActiveLevel());
        }
        startWorkers(frames);
        agent.startReplicas(consensus, diskState);
        // Peers must not see this node as a candidate for leadership while its workers still load checkpoints.
        threads.workers.forEach(
                worker -> worker.postQuery(ShardHost::getReplicaStatuses).join());
        transport.startListening(
                new InetSocketAddress(config.self().listenHost(), config.self().peerPort()), frames);

        Runnable recordCycle = watchdog.addThread("consensus");
        threads.consensus.start(consensus, (state, _) -> {
            recordCycle.run();
            admission.recordLinkDelay(state.getLinkBacklogNanos());
            metrics.recordLinkHealth(state.isDegraded(), state.getLinkBacklogNanos());
            return state.flushFrames();
        });

        placement.startThread(agent);
        threads.scheduleTask(HealthMonitor.POLL_INTERVAL, () -> {
            var status = new TransportStatus(
                    transport.getPeersWithUnrepairedLoss(),
                    transport.getSpareBytesPerSecond(),
                    transport.getDialingPeers());
            threads.consensus.postTask(state -> state.setTransportStatus(status));
        });
        threads.scheduleTask(STORAGE_TICK_INTERVAL, storage::onTick);

        metrics.registerCycleInterval(threads::getBatchIntervalNanos);
        threads.scheduleTask(HealthMonitor.POLL_INTERVAL, () -> updateMemoryLimits(storage, frames));
        metrics.registerAdmission(admission);
        metrics.registerCapacity(capacity);
        metrics.registerStorage(storage::getMetrics);
        metrics.registerArchive(storage::getArchiveMetrics);
        metrics.registerVolume(config.dataDirectory().toFile());
        metrics.registerPeerTraffic(transport, frames);
    }

    private void updateMemoryLimits(NodeStorage storage, FrameDispatcher frames) {
        StorageMetrics storageMetrics = storage.getMetrics();
        memory.recordUsage(Part.KEY_FILTERS, storageMetrics.indexMemoryBytes() + storageMetrics.waitingKeyBytes());
        memory.recordUsage(Part.PEER_FRAMES, transport.getQueuedBytes() + frames.getQueuedBytes());
        memory.updateRequestBudget();
        transport.limitQueues(memory.getPeerQueueLimitBytes());
        frames.limitQueues(memory.getPeerQueueLimitBytes());
    }

    private void startWorkers(FrameDispatcher frames) {
        WorkerEnvironment.Outputs outputs = new WorkerEnvironment.Outputs(
                node,
                new QueuedConsensusCommands(threads.consensus),
                capacity,
                transport,
                frames,
                approvals,
                this::onSettings);
        Tuning tuning = config.tuning();
        for (int index = 0; index < threads.workers.size(); index++) {
            Actor<ShardHost> worker = threads.workers.get(index);
            Runnable recordCycle = watchdog.addThread("worker-" + index);
            HostConfig hostConfig = new HostConfig(
                    node,
                    index,
                    bootNonce,
                    config.cluster().keyHashSeed(),
                    tuning.entryIntervalNanos(),
                    tuning.checkpointLogBytes(),
                    tuning.maxInFlightSagas(),
                    HostConfig.DEFAULT_MIN_WRITE_WINDOW,
                    featureLevel.createReplicaConfig());
            worker.start(
                    new ShardHost(
                            hostConfig,
                            membership.getMap().topology(),
                            new PaymentProtocol(
                                    Retention.createDefault(config.retentionHours()),
                                    new MappedScratchSpace(config.dataDirectory())),
                            new WorkerEnvironment(worker, outputs)),
                    (host, queueDelayNanos) -> {
                        recordCycle.run();
                        admission.recordWorkerLoad(
                                hostConfig.worker(),
                                WorkerLoad.of(
                                        host.getWriteLoad(),
                                        queueDelayNanos,
                                        threads.getBatchingDelayNanos(),
                                        threads.getUtilization()));
                        threads.storageReads.flushTasks();
                        long deadlineNanos = host.flushOutput();
                        requests.flushResponses(hostConfig.worker());
                        return deadlineNanos;
                    });
        }
    }

    private void onSettings(Settings settings) {
        requests.updateSettings(settings);
        threads.placement.postTask(agent -> agent.onSettings(settings));
    }

    private void startMonitoring(NodeStorage storage) {
        watchdog.addExecutor(
                "disk",
                Health.DISK_STALLED,
                threads.wal,
                () -> storage.getMetrics().walSyncCount(),
                diskSpace::syncProbeFile);
        apiLoops.forEach(loop -> watchdog.addEventLoop("api", loop));
        watchdog.addCondition("disk", Health.DISK_FULL, diskSpace::isFull);
        threads.scheduleTask(HealthMonitor.POLL_INTERVAL, health::pollHealth);
        threads.scheduleTask(HealthMonitor.POLL_INTERVAL, new ChangeLogger(health)::logChanges);
        threads.scheduleTask(
                HealthMonitor.POLL_INTERVAL,
                () -> incidents.recordSample(
                        health.getClusterView(), health.getReplicaStatuses(), System.currentTimeMillis()));
        threads.scheduleTask(Duration.ofNanos(config.tuning().auditIntervalNanos()), audit::startAudit);

        RecoveryMonitor recovery = new RecoveryMonitor(threads.consensus, storage);
        threads.scheduleTask(HealthMonitor.POLL_INTERVAL, recovery::pollState);
        threads.scheduleTask(HealthMonitor.POLL_INTERVAL, this::pollFeatureLevel);
        metrics.registerRecovery(recovery);
        metrics.registerHealth(health);
        metrics.registerAudit(audit);
        metrics.registerApprovals(approvals);
        if (tls != null) {
            threads.scheduleBlockingTask(TlsReloader.POLL_INTERVAL, tls::pollFiles);
            metrics.registerTls(tls);
        }
    }

    private void startUsageReports(ParticipantQueues queues) {
        RequestReporter reporter = new RequestReporter(node, queues, requestWindow, transport);
        threads.scheduleTask(RequestReporter.INTERVAL, () -> reporter.reportRequests(membership.getMap()));
        ParticipantMetrics participants = new ParticipantMetrics(queues, requests);
        threads.scheduleTask(ParticipantMetrics.POLL_INTERVAL, () -> participants.pollCounts(audit.ownsControlShard()));
        metrics.registerParticipants(participants);
    }

    private void pollFeatureLevel() {
        int level = Math.max(requests.getSettings().featureLevel(), descriptions.getHighestActiveLevel());
        if (level > featureLevel.getLevel()) {
            threads.storageWrites.execute(() -> featureLevel.raiseLevel(level));
        }
    }

    private void startBackup() {
        threads.scheduleTask(
                ContinuousBackup.POLL_INTERVAL,
                () -> backup.pollShards(requests.getSettings(), health.getReplicaStatuses()));
        metrics.registerBackup(backup);
    }

    private void startRetentionAdoption() {
        Integer retentionHours = config.retentionHours();
        if (retentionHours != null) {
            RetentionAdopter adopter = new RetentionAdopter(retentionHours, requests::executeRequest);
            threads.scheduleTask(RetentionAdopter.RETRY_INTERVAL, adopter::attemptAdoption);
        }
    }

    /** Starts the gateway, whose channels close with {@code apiLoops}. */
    private void startGateway() throws IOException {
        NodeAddress self = config.self();
        InetSocketAddress address = new InetSocketAddress(self.listenHost(), self.apiPort());
        Gateway gateway = Gateway.start(
                new GatewayConfig(
                        address,
                        node,
                        config.cluster().shardCount(),
                        new HistoryOrigin(config.cluster().id(), config.restorePoint()),
                        config.operatorTokenHash(),
                        tls == null ? null : tls::getApiContext,
                        config.limits(),
                        memory.getRequestBudget()),
                backend,
                apiLoops);
        latencies.setLocalMetrics(gateway.getMetrics());
        startUsageReports(gateway.getQueues());
        LoadReporter reporter = new LoadReporter(node, admission, gateway, transport);
        threads.scheduleTask(
                LoadReporter.INTERVAL,
                () -> reporter.reportLoad(membership.getMap(), health.isReady(), health.getReplicaStatuses()));
        LOG.info(
                "Node {} listens on host={} api_port={} peer_port={} tls={}",
                NodeIds.format(node),
                self.listenHost(),
                self.apiPort(),
                self.peerPort(),
                tls == null ? "off" : SslContext.defaultServerProvider());
    }

    private FrameSender createSender(Lane lane) {
        return (destination, frame) -> transport.sendFrame(destination, lane, 0, frame);
    }

    private boolean ownsAnyShard() {
        return health.getReplicaStatuses().stream().anyMatch(status -> status.ownerSite() == NodeIds.getSite(node));
    }

    private void waitWhile(BooleanSupplier condition, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (condition.getAsBoolean() && health.getClusterView().hasQuorum() && System.nanoTime() < deadlineNanos) {
            Thread.sleep(SHUTDOWN_POLL_INTERVAL);
        }
    }
}
