package io.sagaledger.simulator.cluster;

import io.sagaledger.archive.MemoryObjectStore;
import io.sagaledger.replica.Topology;
import io.sagaledger.simulator.network.SimulatedNetwork;
import io.sagaledger.simulator.runtime.Scheduler;
import io.sagaledger.simulator.runtime.Trace;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** What the nodes of a simulated cluster share. */
record ClusterContext(
        ClusterConfig config,
        Topology topology,
        Scheduler scheduler,
        Trace trace,
        SimulatedNetwork network,
        ChannelStalls channelStalls,
        List<SimulatedNode> nodes,
        ReplicationChecker checker,
        ApprovalEndpoint approvalEndpoint,
        MemoryObjectStore archive) {
    static final String CLUSTER_ID = "simulation";

    List<Integer> listShards(SimulatedNode node) {
        return IntStream.range(0, topology.sharding().getGroupCount())
                .filter(shard -> topology.getNode(shard, node.getSite()) == node.getId())
                .boxed()
                .toList();
    }

    /** Sends {@code frame} to whichever process runs on {@code destination} when it arrives. */
    void sendFrame(int source, int destination, byte[] frame, Consumer<NodeProcess> receiver) {
        trace.updateDigest(Arrays.hashCode(frame));
        network.sendFrame(source, destination, frame.length, createDelivery(destination, receiver));
    }

    /** Like {@link #sendFrame}, but waits for no other frame on a full link. */
    void sendHeartbeat(int source, int destination, byte[] frame, Consumer<NodeProcess> receiver) {
        trace.updateDigest(Arrays.hashCode(frame));
        network.sendHeartbeat(source, destination, createDelivery(destination, receiver));
    }

    private Runnable createDelivery(int destination, Consumer<NodeProcess> receiver) {
        return () -> {
            NodeProcess process = nodes.get(destination).findProcess();
            if (process != null) {
                receiver.accept(process);
            }
        };
    }
}
