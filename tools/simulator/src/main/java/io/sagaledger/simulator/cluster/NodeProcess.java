package io.sagaledger.simulator.cluster;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.ConsensusCommands;
import io.sagaledger.consensus.ConsensusConfig;
import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.consensus.ConsensusPorts;
import io.sagaledger.consensus.DiskState;
import io.sagaledger.consensus.FrameSender;
import io.sagaledger.consensus.LogMemory;
import io.sagaledger.engine.runtime.ApprovalSender;
import io.sagaledger.engine.runtime.PaymentEnvironment;
import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.engine.runtime.PaymentRequests;
import io.sagaledger.memory.MemoryPlan;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.placement.Footprint;
import io.sagaledger.placement.PlacementAgent;
import io.sagaledger.placement.PlacementEnvironment;
import io.sagaledger.placement.PlacementException;
import io.sagaledger.placement.recovery.RecoveryFile;
import io.sagaledger.placement.recovery.RecoveryIdentity;
import io.sagaledger.placement.recovery.RecoveryPlan;
import io.sagaledger.placement.recovery.RecoveryState;
import io.sagaledger.replica.CutClock;
import io.sagaledger.replica.HostConfig;
import io.sagaledger.replica.NodeCapacity;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.ShardCapacity;
import io.sagaledger.simulator.runtime.EventLoop;
import io.sagaledger.simulator.runtime.TaskGroup;
import io.sagaledger.simulator.runtime.TraceEvent;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.StorageConfig;
import io.sagaledger.storage.StorageListener;
import io.sagaledger.storage.StoragePorts;
import io.sagaledger.storage.StorageSizes;
import io.sagaledger.storage.archive.ArchiveLimits;
import io.sagaledger.storage.archive.ArchivePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** One run of a node: the production storage, consensus, shard workers and relay, connected by simulated threads. */
public final class NodeProcess {
    private static final long LOCAL_HISTORY_MILLIS = 500;

    /** Lets the few transfers of a run fill pages and reach the archive. */
    private static final int BLOCK_RECORD_COUNT = 16;

    private static final long STORAGE_TICK_NANOS = 50 * MILLISECOND;
    private static final long STOP_DELAY_NANOS = 20 * MILLISECOND;
    private static final long KEY_HASH_SEED = 0x5EED;

    private final CutClock cutClock = new CutClock();
    private final NodeCapacity capacity;
    private final ClusterContext context;
    private final SimulatedNode node;
    private final TaskGroup tasks;
    private final TaskGroup walThread;
    private final TaskGroup readThreads;
    private final TaskGroup writeThreads;
    private final TaskGroup placementThread;
    private final List<TaskGroup> threads = new ArrayList<>();
    private final List<ShardWorker> workers = new ArrayList<>();
    private final Map<Integer, Long> checkpointIndexesByShard = new HashMap<>();
    private final EventLoop consensusLoop;
    private final RecoveryState recovery;
    private final NodeStorage storage;
    private final CheckedWalWriter wal;
    private final ConsensusNode consensus;
    private final EventLoop placementLoop;
    private final PlacementAgent placement;
    private final SimulatedRelay relay;
    private long placementTickNanos = Long.MIN_VALUE;

    NodeProcess(ClusterContext context, SimulatedNode node, TaskGroup tasks, long bootNonce) throws IOException {
        this.context = context;
        capacity = new NodeCapacity(
                new MemoryPlan(ShardCapacity.UNLIMITED_BYTES, ShardCapacity.UNLIMITED_BYTES),
                node::getFreeHistoryBytes);
        this.node = node;
        this.tasks = tasks;
        walThread = createThread("wal");
        readThreads = createThread("storage-read");
        consensusLoop = createLoop(createThread("consensus"));
        writeThreads = createThread("storage-write");
        recovery = new RecoveryFile(node.getDisk().mount(tasks::isAlive))
                .loadState(ClusterMap.createInitial(
                        context.topology(), context.config().nodesPerSite()));
        node.onRecoveryLoaded(recovery.identity());
        storage = openStorage(bootNonce);
        wal = new CheckedWalWriter(storage.getWal(), context.checker(), node);
        consensus = createConsensus(bootNonce);
        DiskState diskState = storage.replayWal((position, record) -> {
            wal.onReplayed(position, record);
            consensus.replayWalRecord(position, record);
        });
        placementThread = createThread("placement");
        placementLoop = createLoop(placementThread);
        placement = createPlacement(bootNonce);
        relay = new SimulatedRelay(context, node, tasks, createLoop(createThread("relay")), bootNonce);
        for (int worker = 0; worker < context.config().workerCount(); worker++) {
            workers.add(createWorker(worker, bootNonce));
        }

        node.onStarted(diskState);
        for (int shard : placement.getMap().listShards(node.getId())) {
            placement.openReplica(shard);
        }
        placement.startReplicas(consensus, diskState);
        placementLoop.startLoop(this::tickPlacement);
        consensusLoop.startLoop(consensus::flushOutput);
        relay.startRelay();
        tickStorage();
    }

    SimulatedRelay getRelay() {
        return relay;
    }

    public boolean isAlive() {
        return tasks.isAlive();
    }

    /** Returns the threads and thread pools, each of which can be stalled alone. */
    public List<TaskGroup> getThreads() {
        return threads;
    }

    public TaskGroup getReadThreads() {
        return readThreads;
    }

    public TaskGroup getWriteThreads() {
        return writeThreads;
    }

    /** Returns the log memory that the workers see. The simulator records no usage in it. */
    public LogMemory getLogMemory() {
        return capacity.getLogMemory();
    }

    public TaskGroup getPlacementThread() {
        return placementThread;
    }

    public TaskGroup getWalThread() {
        return walThread;
    }

    public List<ShardStatus> getReplicaStatuses() {
        return workers.stream()
                .flatMap(worker -> worker.getHost().getReplicaStatuses().stream())
                .toList();
    }

    /** Resumes the stalled threads, except the one that waits for an fsync of the WAL. */
    public void endCpuStarvation() {

        threads.stream().filter(thread -> !thread.equals(walThread)).forEach(TaskGroup::resumeTasks);
    }

    /** Does what the gateway does with a parsed request. */
    public void submitRequest(Principal principal, Request request, Consumer<Response> callback) {
        if (request instanceof CreateTransfer transfer
                && (transfer.needsResolution() || transfer.attributes().hasTransactionId())) {
            submitRow(principal, request, callback);
            return;
        }
        getWorker(request.getShard(context.topology().sharding()))
                .enqueueInput(host -> PaymentRequests.submitRequest(host, principal, request, callback));
    }

    /** Submits {@code request} as the API threads do, so that the worker looks up the payee of a transfer without an attestation. */
    void submitRow(Principal principal, Request request, Consumer<Response> callback) {
        int shard = request.getShard(context.topology().sharding());
        getWorker(shard).submitRow(RequestRow.of(principal, request, shard, RequestFormat.INSTANCE), callback);
    }

    /** Returns the log index of the last checkpoint of {@code shard} that this process has made durable, or 0. */
    public long getCheckpointIndex(int shard) {
        return checkpointIndexesByShard.getOrDefault(shard, 0L);
    }

    public boolean isRecovering() {
        return consensus.getMetrics().stream().anyMatch(group -> group.status().recovering());
    }

    public List<Integer> listBlockedRecoveries() {
        return consensus.listBlockedRecoveries();
    }

    /** Does what the operator's route does. The result never completes if the process ends first. */
    public CompletableFuture<Optional<RecoveryPlan>> forceRecovery() {
        var result = new CompletableFuture<Optional<RecoveryPlan>>();
        placementLoop.execute(() -> {
            var _ = placement.getRecovery().forceRecovery(false).whenComplete((plan, failure) -> {
                if (failure == null) {
                    result.complete(plan);
                } else {
                    result.completeExceptionally(failure);
                }
            });
        });
        return result;
    }

    public RecoveryIdentity getRecoveryIdentity() {
        return placement.getRecovery().getIdentity();
    }

    public List<String> listSetAsideDirectories() {
        try {
            return storage.listSetAsideDirectories();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public List<String> listAbandonedTails() {
        try {
            return storage.listAbandonedTails();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public long getAppliedIndex(int shard) {
        return workers.get(context.topology().getWorker(shard)).getHost().getAppliedIndex(shard);
    }

    public ClusterMap getClusterMap() {
        return placement.getMap();
    }

    /** Does what an operator's route does. */
    public void changePlacement(Function<PlacementAgent, CompletableFuture<ClusterMap>> change) {
        placementLoop.execute(() -> {
            var _ = change.apply(placement).whenComplete((_, failure) -> {
                if (failure != null) {
                    tasks.scheduleTask(0, () -> checkRefusal(failure));
                }
            });
        });
    }

    private void checkRefusal(Throwable failure) {
        if (!(failure.getCause() instanceof PlacementException refusal)) {
            throw new IllegalStateException("a placement change failed on node=" + node, failure);
        }
        context.trace().recordEvent(TraceEvent.MAP_CHANGE_REFUSED, node, refusal);
    }

    /** Returns whether no move is unfinished, and the node runs and stores exactly the replicas of its map. */
    boolean isPlacementApplied() {
        List<Integer> expectedShards = getClusterMap().listShards(node.getId());
        try {
            return getClusterMap().moves().isEmpty()
                    && getReplicaStatuses().stream()
                            .map(ShardStatus::shard)
                            .sorted()
                            .toList()
                            .equals(expectedShards)
                    && storage.listShards().equals(expectedShards);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private NodeStorage openStorage(long bootNonce) throws IOException {
        long delayNanos = context.config().delays().diskNanos();
        var config = new StorageConfig(
                ClusterContext.CLUSTER_ID,
                node.getId(),
                bootNonce,
                node.hasProductionStorage() ? StorageSizes.DEFAULT : StorageSizes.createSmall(BLOCK_RECORD_COUNT),
                PaymentProtocol.createKeyHashPredictor(KEY_HASH_SEED),
                PaymentProtocol.RECORD_TIME_READER);
        var ports = new StoragePorts(
                node.getDisk().mount(tasks::isAlive),
                node.getWitness(),
                node.getDiskWitness(),
                walThread.createExecutor(delayNanos),
                writeThreads.createExecutor(delayNanos),
                readThreads.createExecutor(delayNanos),
                node.getClock()::getMonotonicNanos,
                (destination, frame) -> sendFrame(
                        destination,
                        frame,
                        peer -> peer.tasks.scheduleTask(0, () -> peer.storage.onFrame(node.getId(), frame))),
                new StorageEvents(),
                new ArchivePorts(
                        new SimulatedArchive(context, node.getId()),
                        writeThreads.createExecutor(delayNanos),
                        readThreads.createExecutor(delayNanos),
                        Runnable::run,
                        ArchiveLimits.MAX,
                        ArchivePorts.DELETION_DELAY_MILLIS,
                        node.hasProductionStorage() ? null : LOCAL_HISTORY_MILLIS));
        return NodeStorage.open(config, ports);
    }

    private ConsensusNode createConsensus(long bootNonce) {
        ClusterConfig.Capacities capacities = context.config().capacities();
        var config = new ConsensusConfig(
                node.getId(),
                bootNonce,
                capacities.retainedLogBytes(),
                capacities.unappliedBytes(),
                capacities.windowBytes());
        FrameSender sender = (destination, frame) ->
                sendFrame(destination, frame, peer -> peer.onConsensusFrame(node.getId(), frame));
        FrameSender heartbeatSender = (destination, frame) -> {
            if (isAlive()) {
                context.sendHeartbeat(
                        node.getId(),
                        destination,
                        frame,
                        filterByRecoveryId(peer -> peer.onConsensusFrame(node.getId(), frame)));
            }
        };
        return new ConsensusNode(
                config,
                new ConsensusPorts(
                        node.getClock(),
                        sender,
                        heartbeatSender,
                        wal,
                        new CheckedConsensusListener(context, node, this::getWorker)));
    }

    private void onConsensusFrame(int sourceNode, byte[] frame) {
        consensusLoop.execute(() -> consensus.onFrame(sourceNode, frame));
    }

    private ShardWorker createWorker(int worker, long bootNonce) {
        ClusterConfig config = context.config();
        var hostConfig = new HostConfig(
                node.getId(),
                worker,
                bootNonce,
                KEY_HASH_SEED,
                config.delays().batchNanos(),
                config.capacities().checkpointLogBytes(),
                config.capacities().maxInFlightSagas(),
                config.capacities().minWriteWindow(),
                node.getFeatureLevels());
        EventLoop loop = createLoop(createThread("worker-" + worker));
        return new ShardWorker(
                new ShardHost(
                        hostConfig,
                        placement.getMap().topology(),
                        PaymentProtocol.INSTANCE,
                        new WorkerEnvironment(worker, loop)),
                loop);
    }

    private PlacementAgent createPlacement(long bootNonce) throws IOException {
        return new PlacementAgent(
                new PlacementAgent.Config(
                        ClusterContext.CLUSTER_ID,
                        node.getId(),
                        bootNonce,
                        context.config().workerCount(),
                        recovery,
                        SimulatedCluster.REREPLICATION_DELAY),
                node.getDisk().mount(tasks::isAlive),
                storage,
                new AgentEnvironment());
    }

    private long tickPlacement() {
        long nowNanos = node.getClock().getMonotonicNanos();
        if (nowNanos >= placementTickNanos) {
            placementTickNanos = nowNanos + PlacementAgent.TICK_INTERVAL.toNanos();
            placement.onTick();
        }
        return placementTickNanos;
    }

    private ShardWorker getWorker(int shard) {
        return workers.get(context.topology().getWorker(shard));
    }

    private TaskGroup createThread(String name) {
        TaskGroup thread = tasks.createChild(name);
        threads.add(thread);
        return thread;
    }

    private EventLoop createLoop(TaskGroup thread) {
        return new EventLoop(
                thread,
                node.getClock()::getMonotonicNanos,
                context.config().delays().queueNanos());
    }

    private void tickStorage() {
        storage.setReadsStalled(
                readThreads.wasSuspendedSince(context.scheduler().getNowNanos()));
        storage.onTick();
        tasks.scheduleTask(STORAGE_TICK_NANOS, this::tickStorage);
    }

    private void sendFrame(int destination, byte[] frame, Consumer<NodeProcess> receiver) {
        if (isAlive()) {
            context.sendFrame(node.getId(), destination, frame, filterByRecoveryId(receiver));
        }
    }

    /** Drops a frame as the transport does. */
    private Consumer<NodeProcess> filterByRecoveryId(Consumer<NodeProcess> receiver) {
        return peer -> {
            if (peer.recovery.identity().id() == recovery.identity().id()) {
                receiver.accept(peer);
            }
        };
    }

    private final class StorageEvents implements StorageListener {
        @Override
        public void onWalSynced(long position) {
            wal.onSynced(position);
            consensusLoop.execute(() -> consensus.onWalSynced(position));
        }

        @Override
        public void onFatalError(Throwable error) {
            node.onStorageFailed(tasks, error);
        }

        @Override
        public void onWarning(String message) {
            context.trace().recordEvent(TraceEvent.STORAGE_WARNING, node, message);
        }
    }

    private final class AgentEnvironment implements PlacementEnvironment {
        @Override
        public void addNonMember(int nonMember, ClusterMap olderMap) {
            // The simulated network needs no addresses.
        }

        private List<Integer> tracedShards = context.listShards(node);

        @Override
        public void postToAgent(Runnable task) {
            placementLoop.execute(task);
        }

        @Override
        public void postToConsensus(Consumer<ConsensusNode> task) {
            consensusLoop.execute(() -> task.accept(consensus));
        }

        @Override
        public void postToWorker(int worker, Consumer<ShardHost> task) {
            workers.get(worker).enqueueInput(host -> {
                try {
                    task.accept(host);
                } catch (MalformedDataException exception) {
                    node.onCheckpointLoadFailed(exception);
                } catch (UncheckedIOException exception) {
                    node.onStorageFailed(tasks, exception);
                }
            });
        }

        @Override
        public void sendFrame(int destination, byte[] frame) {
            NodeProcess.this.sendFrame(
                    destination,
                    frame,
                    peer -> peer.placementLoop.execute(() -> peer.placement.onFrame(node.getId(), frame)));
        }

        @Override
        public void sendRecoveryFrame(int destination, byte[] frame) {
            if (isAlive()) {
                context.sendFrame(
                        node.getId(),
                        destination,
                        frame,
                        peer -> peer.placementLoop.execute(
                                () -> peer.placement.getRecovery().onFrame(node.getId(), frame)));
            }
        }

        @Override
        public void restartNode() {
            tasks.scheduleTask(tasks.generateDelayNanos(STOP_DELAY_NANOS), () -> {
                node.crashProcess();
                node.startProcess();
            });
        }

        @Override
        public long getNanoTime() {
            return node.getClock().getMonotonicNanos();
        }

        @Override
        public Footprint measureCapacity() {
            return node.getCapacity();
        }

        @Override
        public long measureDiskBytes(int shard) {
            return SimulatedNode.REPLICA_DISK_BYTES;
        }

        @Override
        public void onMapChanged(ClusterMap map) {
            context.trace()
                    .recordEvent(
                            TraceEvent.MAP_APPLIED,
                            node,
                            "version",
                            map.version(),
                            map.moves().values());
            List<Integer> shards = map.listShards(node.getId());
            shards.stream()
                    .filter(shard -> !tracedShards.contains(shard) && map.isMovingTo(shard, node.getId()))
                    .forEach(shard -> context.trace().recordEvent(TraceEvent.REPLICA_MOVED, node, "shard", shard));
            if (!shards.equals(tracedShards)) {
                tracedShards = shards;
                node.onTransition();
            }
        }

        @Override
        public void onStorageFailed(IOException error) {
            node.onStorageFailed(tasks, error);
        }
    }

    private final class WorkerEnvironment implements PaymentEnvironment {
        private final int sourceWorker;
        private final ApprovalSender approvals;
        private final ConsensusCommands commands =
                new QueuedConsensusCommands(consensus, consensusLoop, context.trace(), node, checkpointIndexesByShard);

        WorkerEnvironment(int sourceWorker, EventLoop loop) {
            this.sourceWorker = sourceWorker;
            approvals = relay.addWorker(loop);
        }

        @Override
        public long getNanoTime() {
            return node.getClock().getMonotonicNanos();
        }

        @Override
        public ConsensusCommands getConsensus() {
            return commands;
        }

        @Override
        public CutClock getCutClock() {
            return cutClock;
        }

        @Override
        public NodeCapacity getCapacity() {
            return capacity;
        }

        @Override
        public void sendFrame(int destination, int worker, byte[] frame) {
            NodeProcess.this.sendFrame(destination, frame, peer -> {
                Runnable delivery =
                        () -> peer.workers.get(worker).enqueueInput(host -> host.onFrame(node.getId(), frame));
                long delayNanos =
                        context.channelStalls().getDelayNanos(node.getId(), sourceWorker, destination, worker);
                if (delayNanos == 0) {
                    delivery.run();
                } else {
                    peer.tasks.scheduleTask(delayNanos, delivery);
                }
            });
        }

        @Override
        public ApprovalSender getEndpointSender() {
            return approvals;
        }

        @Override
        public void onSettings(Settings settings) {
            relay.updateSettings(settings);
            placementLoop.execute(() -> placement.onSettings(settings));
        }
    }
}
