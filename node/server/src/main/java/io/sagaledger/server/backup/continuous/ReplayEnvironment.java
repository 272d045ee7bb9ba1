package io.sagaledger.server.backup.continuous;

import io.sagaledger.consensus.ConsensusCommands;
import io.sagaledger.memory.MemoryPlan;
import io.sagaledger.replica.CutClock;
import io.sagaledger.replica.EndpointSender;
import io.sagaledger.replica.HostEnvironment;
import io.sagaledger.replica.NodeCapacity;
import io.sagaledger.replica.machine.MachineSettings;

/** The environment of a replica that only applies an archived log. Its clock stands still, and it discards every output. */
final class ReplayEnvironment implements HostEnvironment, ConsensusCommands {
    private final CutClock cutClock = new CutClock();
    private final NodeCapacity capacity = new NodeCapacity(MemoryPlan.createFromJvmLimits(1), () -> 0);

    @Override
    public long getNanoTime() {
        return 0;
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
    public void sendFrame(int node, int worker, byte[] frame) {}

    @Override
    public EndpointSender getEndpointSender() {
        return EndpointSender.NONE;
    }

    @Override
    public void onSettings(MachineSettings settings) {}

    @Override
    public void proposeEntry(int group, long term, byte[] payload) {}

    @Override
    public void requestReadBarrier(int group, long token) {}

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
}
