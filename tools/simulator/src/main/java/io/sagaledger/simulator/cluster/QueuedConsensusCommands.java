package io.sagaledger.simulator.cluster;

import io.sagaledger.consensus.ConsensusCommands;
import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.simulator.runtime.EventLoop;
import io.sagaledger.simulator.runtime.Trace;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.Map;

/** Queues a shard worker's calls to the consensus thread. */
record QueuedConsensusCommands(
        ConsensusNode consensus,
        EventLoop loop,
        Trace trace,
        SimulatedNode node,
        Map<Integer, Long> checkpointIndexesByShard)
        implements ConsensusCommands {
    @Override
    public void proposeEntry(int group, long term, byte[] payload) {
        loop.execute(() -> consensus.proposeEntry(group, term, payload));
    }

    @Override
    public void requestReadBarrier(int group, long token) {
        loop.execute(() -> consensus.requestReadBarrier(group, token));
    }

    @Override
    public void compactLog(int group, long index) {
        trace.recordEvent(TraceEvent.LOG_COMPACTED, node, "shard", group, "index", index);
        checkpointIndexesByShard.put(group, index);
        loop.execute(() -> consensus.compactLog(group, index));
    }

    @Override
    public void onSnapshotInstalled(int group, long index, long term, long timeMillis) {
        trace.recordEvent(TraceEvent.SNAPSHOT_INSTALLED, node, "shard", group, "index", index);
        loop.execute(() -> consensus.onSnapshotInstalled(group, index, term, timeMillis));
    }

    @Override
    public void onSnapshotFailed(int group) {
        trace.recordEvent(TraceEvent.SNAPSHOT_FAILED, node, "shard", group);
        loop.execute(() -> consensus.onSnapshotFailed(group));
    }

    @Override
    public void setStorageFault(int group, boolean faulty) {
        loop.execute(() -> consensus.setStorageFault(group, faulty));
    }

    @Override
    public void onApplied(int group, long index) {
        loop.execute(() -> consensus.onApplied(group, index));
    }
}
