package io.sagaledger.placement;

import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.replica.host.ShardHost;
import java.io.IOException;
import java.util.function.Consumer;

/** The threads and sockets around a {@link PlacementAgent}. Each thread runs its tasks in FIFO order. */
public interface PlacementEnvironment {
    /** Queues {@code task} for the agent's own thread, which may block on files. */
    void postToAgent(Runnable task);

    void postToConsensus(Consumer<ConsensusNode> task);

    void postToWorker(int worker, Consumer<ShardHost> task);

    /** Sends {@code frame} to the agent of {@code node}. It may be lost. */
    void sendFrame(int node, byte[] frame);

    /** Makes frames reach {@code node}, which is not in the current map, if {@code olderMap} or the configuration has its address. */
    void addNonMember(int node, ClusterMap olderMap);

    /** Returns the heap that this node's tables may use, and the free space of its data volume. */
    Footprint measureCapacity();

    /** Like {@link #sendFrame}, but for the recovery agent of {@code node}, which receives it whatever its recovery id. */
    void sendRecoveryFrame(int node, byte[] frame);

    /** Stops the node as a crash would and starts it again, without blocking. */
    void restartNode();

    long getNanoTime();

    /** Returns the size of the files of the local replica of {@code shard}. */
    long measureDiskBytes(int shard);

    /** Reports a newer map, before the replicas follow it. */
    void onMapChanged(ClusterMap map);

    /** Reports a failed disk operation, which must stop the node. */
    void onStorageFailed(IOException error);
}
