package io.sagaledger.server.placement;

import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.placement.Footprint;
import io.sagaledger.placement.PlacementAgent;
import io.sagaledger.placement.PlacementEnvironment;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.server.thread.NodeThreads;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.transport.Lane;
import io.sagaledger.transport.PeerTransport;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;

/** Connects the placement agent to the node's threads and sockets. */
public final class NodePlacement implements PlacementEnvironment {
    private final Path dataDirectory;
    private final long replicaHeapBytes;
    private final NodeThreads threads;
    private final PeerTransport transport;
    private final Membership membership;
    private final Runnable restart;
    private final Consumer<Throwable> onFatalError;
    private long nextTickNanos = System.nanoTime();

    public NodePlacement(
            Path dataDirectory,
            long replicaHeapBytes,
            NodeThreads threads,
            PeerTransport transport,
            Membership membership,
            Runnable restart,
            Consumer<Throwable> onFatalError) {
        this.dataDirectory = dataDirectory;
        this.replicaHeapBytes = replicaHeapBytes;
        this.threads = threads;
        this.transport = transport;
        this.membership = membership;
        this.restart = restart;
        this.onFatalError = onFatalError;
    }

    public void startThread(PlacementAgent agent) {
        threads.placement.start(agent, _ -> {
            if (System.nanoTime() >= nextTickNanos) {
                nextTickNanos = System.nanoTime() + PlacementAgent.TICK_INTERVAL.toNanos();
                agent.onTick();
            }
            return nextTickNanos;
        });
    }

    @Override
    public void postToAgent(Runnable task) {
        threads.placement.postTask(_ -> task.run());
    }

    @Override
    public void postToConsensus(Consumer<ConsensusNode> task) {
        threads.consensus.postTask(task);
    }

    @Override
    public void postToWorker(int worker, Consumer<ShardHost> task) {
        threads.workers.get(worker).postTask(task);
    }

    @Override
    public void sendFrame(int node, byte[] frame) {
        transport.sendFrame(node, Lane.PLACEMENT, 0, frame);
    }

    @Override
    public void sendRecoveryFrame(int node, byte[] frame) {
        transport.sendFrame(node, Lane.RECOVERY, 0, frame);
    }

    @Override
    public void restartNode() {
        restart.run();
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public Footprint measureCapacity() {
        return new Footprint(replicaHeapBytes, dataDirectory.toFile().getUsableSpace());
    }

    @Override
    public long measureDiskBytes(int shard) {
        return measureTreeBytes(
                dataDirectory.resolve(NodeStorage.getShardPath(shard)).toFile());
    }

    /** Unlike {@code Files.walk}, this treats a file that storage deletes meanwhile as empty. */
    private static long measureTreeBytes(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children)
                        .mapToLong(NodePlacement::measureTreeBytes)
                        .sum();
    }

    @Override
    public void addNonMember(int node, ClusterMap olderMap) {
        membership.addNonMember(node, olderMap);
    }

    @Override
    public void onMapChanged(ClusterMap map) {
        membership.applyMap(map);
    }

    @Override
    public void onStorageFailed(IOException error) {
        onFatalError.accept(error);
    }
}
