package io.sagaledger.simulator.datapath;

import com.sun.management.ThreadMXBean;
import io.sagaledger.consensus.ConsensusCommands;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.memory.MemoryPlan;
import io.sagaledger.replica.CutClock;
import io.sagaledger.replica.EndpointSender;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.HostConfig;
import io.sagaledger.replica.HostEnvironment;
import io.sagaledger.replica.NodeCapacity;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.MachineSettings;
import io.sagaledger.replica.machine.ShardCapacity;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.StorageConfig;
import io.sagaledger.storage.StorageListener;
import io.sagaledger.storage.StoragePorts;
import io.sagaledger.storage.StorageSizes;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.Witness;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The workers of five sites on one thread, with their real storage, and without sockets, consensus or faults. An entry commits and a read
 * barrier passes after a fixed number of cycles. It measures what the workers alone compute and allocate.
 */
final class WorkerCluster implements AutoCloseable {
    private static final long KEY_HASH_SEED = 7;
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long COMMIT_NANOS = 80_000_000;
    private static final long TERM = 1;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private record DelayedTask(long dueNanos, Runnable task) {}

    final Topology topology;
    final List<Worker> workers = new ArrayList<>();
    long cpuNanos;
    long allocatedBytes;
    long logBytes;

    private final long cycleNanos;
    private final long[] lastIndexes;
    private final ArrayDeque<DelayedTask> delayedTasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> storageTasks = new ArrayDeque<>();
    private long nowNanos;

    WorkerCluster(Path directory, int shardCount, int nodesPerSite, long cycleNanos) throws IOException {
        this.cycleNanos = cycleNanos;
        topology = Topology.createUniform(shardCount, nodesPerSite, 1);
        lastIndexes = new long[topology.sharding().getGroupCount()];
        for (int site = 0; site < NodeIds.SITE_COUNT; site++) {
            for (int index = 0; index < nodesPerSite; index++) {
                workers.add(new Worker(
                        NodeIds.of(site, index), Files.createDirectory(directory.resolve(site + "-" + index))));
            }
        }
        for (int shard = 0; shard < lastIndexes.length; shard++) {
            startShard(shard);
        }
    }

    private void startShard(int shard) throws IOException {
        int leader = topology.getNode(shard, shard % NodeIds.SITE_COUNT);
        for (int node : topology.members()[shard]) {
            Worker worker = getWorker(node);
            worker.host.addReplica(
                    shard, worker.storage.openShard(shard, worker.inbox::add, () -> topology.members()[shard]));
            long leaseExpiryNanos = node == leader ? Long.MAX_VALUE : Long.MIN_VALUE;
            worker.host.onStatusChanged(
                    shard, new GroupStatus(TERM, leader, leaseExpiryNanos, true, 1, Health.HEALTHY, 31, 31, 0, false));
        }
        appendEntry(shard, new byte[0]);
    }

    private Worker getWorker(int node) {
        for (Worker worker : workers) {
            if (worker.node == node) {
                return worker;
            }
        }
        throw new IllegalArgumentException("no worker has node=" + node);
    }

    private void appendEntry(int shard, byte[] payload) {
        logBytes += payload.length;
        var entry = new LogEntry(
                TERM, ++lastIndexes[shard], START_MILLIS + nowNanos / 1_000_000, shard % NodeIds.SITE_COUNT, payload);
        delayedTasks.add(new DelayedTask(
                nowNanos + COMMIT_NANOS,
                () -> Arrays.stream(topology.members()[shard])
                        .mapToObj(this::getWorker)
                        .forEach(worker -> worker.inbox.add(() -> worker.host.onCommitted(shard, entry)))));
    }

    /** Runs one cycle of each worker, and then the tasks of the storage threads, which are not measured. */
    void runCycle() {
        nowNanos += cycleNanos;
        while (!delayedTasks.isEmpty() && delayedTasks.element().dueNanos() <= nowNanos) {
            delayedTasks.remove().task().run();
        }
        long startNanos = THREADS.getCurrentThreadCpuTime();
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        for (Worker worker : workers) {
            runTasks(worker.inbox);
            var _ = worker.host.flushOutput();
        }
        allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        cpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
        runStorageTasks();
    }

    private void runStorageTasks() {
        runTasks(storageTasks);
    }

    private static void runTasks(ArrayDeque<Runnable> tasks) {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    @Override
    public void close() throws IOException {
        for (Worker worker : workers) {
            worker.storage.close();
        }
    }

    /** One node. */
    final class Worker implements HostEnvironment, ConsensusCommands, StorageListener {
        final ArrayDeque<Runnable> inbox = new ArrayDeque<>();
        final ShardHost host;
        private final int node;
        private final NodeStorage storage;
        private final CutClock cutClock = new CutClock();
        private final NodeCapacity capacity = new NodeCapacity(
                new MemoryPlan(ShardCapacity.UNLIMITED_BYTES, 1 << 20), () -> ShardCapacity.UNLIMITED_BYTES);

        Worker(int node, Path directory) throws IOException {
            this.node = node;
            var files = new LocalFileSystem(directory);
            NodeStorage.formatDirectory("cluster", node, files, Witness.NONE);
            storage = NodeStorage.open(
                    new StorageConfig(
                            "cluster",
                            node,
                            node,
                            StorageSizes.DEFAULT,
                            PaymentProtocol.createKeyHashPredictor(KEY_HASH_SEED),
                            PaymentProtocol.RECORD_TIME_READER),
                    new StoragePorts(
                            files,
                            Witness.NONE,
                            Witness.NONE,
                            storageTasks::add,
                            storageTasks::add,
                            storageTasks::add,
                            this::getNanoTime,
                            (_, _) -> {},
                            this));
            var config = new HostConfig(
                    node,
                    0,
                    node + 1L,
                    KEY_HASH_SEED,
                    HostConfig.DEFAULT_ENTRY_INTERVAL_NANOS,
                    HostConfig.DEFAULT_CHECKPOINT_LOG_BYTES,
                    HostConfig.DEFAULT_MAX_IN_FLIGHT_COUNT,
                    HostConfig.DEFAULT_MIN_WRITE_WINDOW,
                    FeatureLevelConfig.DEFAULT);
            host = new ShardHost(config, topology, PaymentProtocol.INSTANCE, this);
            host.onClusterTime(START_MILLIS);
        }

        @Override
        public long getNanoTime() {
            return nowNanos;
        }

        @Override
        public ConsensusCommands getConsensus() {
            return this;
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
        public void sendFrame(int destinationNode, int worker, byte[] frame) {
            Worker destination = getWorker(destinationNode);
            destination.inbox.add(() -> destination.host.onFrame(node, frame));
        }

        @Override
        public EndpointSender getEndpointSender() {
            return EndpointSender.NONE;
        }

        @Override
        public void onSettings(MachineSettings settings) {}

        @Override
        public void proposeEntry(int group, long term, byte[] payload) {
            appendEntry(group, payload);
        }

        @Override
        public void requestReadBarrier(int group, long token) {
            delayedTasks.add(
                    new DelayedTask(nowNanos + COMMIT_NANOS, () -> inbox.add(() -> host.onReadBarrier(group, token))));
        }

        @Override
        public void compactLog(int group, long index) {}

        @Override
        public void onSnapshotInstalled(int group, long index, long term, long timeMillis) {}

        @Override
        public void onSnapshotFailed(int group) {}

        @Override
        public void setStorageFault(int group, boolean faulty) {}

        @Override
        public void onApplied(int group, long index) {}

        @Override
        public void onWalSynced(long position) {}

        @Override
        public void onFatalError(Throwable error) {
            throw new IllegalStateException("the storage of node=%d has failed".formatted(node), error);
        }

        @Override
        public void onWarning(String message) {
            throw new IllegalStateException(message);
        }
    }
}
