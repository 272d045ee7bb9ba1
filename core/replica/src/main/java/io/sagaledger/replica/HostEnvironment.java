package io.sagaledger.replica;

import io.sagaledger.consensus.ConsensusCommands;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The outputs of a shard worker. The server implements them with threads and sockets, and the simulator with events. No method
 * blocks or calls back before it returns, and callbacks run on the worker's thread.
 */
public interface HostEnvironment {
    /** Returns the monotonic time on the clock that consensus uses. */
    long getNanoTime();

    ConsensusCommands getConsensus();

    /** Sends a frame to a worker, possibly of this node. A frame may be lost, delayed or reordered, but not duplicated. */
    void sendFrame(int node, int worker, byte[] frame);

    /** Posts a batch and runs exactly one callback within a bounded time: {@code onVerdicts} after a successful response. */
    void postApprovals(
            ApprovalBatch batch, Consumer<Map<TransferId, ApprovalBatch.Verdict>> onVerdicts, Runnable onFailure);

    /** Reports settings that a local replica has applied. Versions from different replicas can repeat or decrease. */
    void onSettings(Settings settings);
}
