package io.sagaledger.replica;

import io.sagaledger.consensus.ConsensusCommands;
import io.sagaledger.replica.machine.MachineSettings;

/**
 * The outputs of a shard worker. The server implements them with threads and sockets, and the simulator with events. No method
 * blocks, and callbacks run on the worker's thread.
 */
public interface HostEnvironment {
    /** Returns the monotonic time on the clock that consensus uses. */
    long getNanoTime();

    ConsensusCommands getConsensus();

    NodeCapacity getCapacity();

    CutClock getCutClock();

    /** Sends a frame to a worker, possibly of this node. A frame may be lost, delayed or reordered, but not duplicated. */
    void sendFrame(int node, int worker, byte[] frame);

    EndpointSender getEndpointSender();

    /** Reports, for timing only, that the owner of {@code shard} keeps commands for a later entry. */
    default void onEntryDeferred(int shard) {}

    /** Reports settings that a local replica has applied. Versions from different replicas can repeat or decrease. */
    void onSettings(MachineSettings settings);
}
