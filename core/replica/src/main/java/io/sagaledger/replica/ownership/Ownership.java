package io.sagaledger.replica.ownership;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.replica.admission.ForwardFence;
import io.sagaledger.replica.admission.ForwardRefusal;
import io.sagaledger.replica.channel.ChannelControl;
import io.sagaledger.replica.endpoint.EndpointScheduler;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.worker.HostContext;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks whether a replica owns its shard, and passes work to the {@link Owner} if it does. */
public final class Ownership {
    private static final Logger LOGGER = LoggerFactory.getLogger(Ownership.class);

    private final HostContext context;
    private final OwnerPorts ports;
    private final EndpointScheduler endpoints;
    private final StorageFaultReporter storageFaults;
    private @Nullable Owner owner;
    private @Nullable OwnerCalls calls;

    public Ownership(HostContext context, OwnerPorts ports, EndpointScheduler endpoints) {
        this.context = context;
        this.ports = ports;
        this.endpoints = endpoints;
        storageFaults = new StorageFaultReporter(context, ports);
    }

    public boolean isOwner() {
        return owner != null;
    }

    public boolean hasLease() {
        return owner != null && owner.hasLease();
    }

    /** Returns false if this replica does not own its shard. */
    public boolean tryAddWrite(MachineRequest write) {
        if (owner != null) {
            owner.addInternalWrite(write);
        }
        return owner != null;
    }

    public void addCut(long cutNumber) {
        if (owner != null) {
            owner.addCut(cutNumber);
        }
    }

    public void addChannelControl(ChannelControl control) {
        if (owner != null) {
            owner.addChannelControl(control);
        }
    }

    public void addArchiveUpdate(ByteWriter update) {
        if (owner != null) {
            owner.addArchiveUpdate(update);
        }
    }

    public void onWriteApplied(MachineRequest write) {
        if (owner != null && write.getIdempotency() == Idempotency.KEYED) {
            owner.onKeyedWriteApplied();
        }
    }

    public void onEntryApplied(LogEntry entry) {
        if (owner != null) {
            owner.onEntryApplied(entry);
        }
    }

    public void onTick() {
        storageFaults.onTick();
        if (owner != null) {
            owner.onTick();
        }
    }

    /** Proposes the next entry if it is due, and returns when to call again. */
    public long flushDecisions() {
        return owner == null ? Long.MAX_VALUE : owner.flushDecisions();
    }

    /** Admits a write only in the {@code epoch} that it names. */
    public void admitWrite(int originNode, long requestId, long epoch, RequestRow write) {
        if (owner != null && owner.getEpoch() == epoch && owner.hasLease()) {
            owner.receiveWrite(originNode, requestId, write);
        } else {
            ports.refusals().sendRefusal(originNode, requestId, ForwardRefusal.UNAVAILABLE);
        }
    }

    public void addFence(int originNode, ForwardFence fence) {
        if (owner != null && owner.getEpoch() == fence.epoch()) {
            owner.addFence(originNode, fence);
        }
    }

    public void addEndpointCall(Supplier<? extends EndpointCall> call) {
        if (calls != null) {
            calls.addNewCall(call.get());
        }
    }

    /** Every replica applies the same refusal, so only the owner counts it. */
    public void recordSkippedCall(int participantId) {
        if (calls != null) {
            context.getEnvironment().getEndpointSender().recordSkippedCall(participantId);
        }
    }

    public void updateOwner() {
        GroupStatus status = ports.replica().getGroupStatus();
        long epoch = ports.state().get().getPosition().term();
        if (status.leaderNode() != context.getConfig().node() || status.term() != epoch) {
            removeOwner();
        } else if (owner == null) {
            owner = new Owner(context, ports, storageFaults, epoch);
            ports.sender().onOwnershipStarted(owner);
            ports.receiver().onOwnershipStarted(owner);
            calls = new OwnerCalls(owner, ports, endpoints);
            calls.resumeCalls();
            LOGGER.info(
                    "Took ownership of shard={} in epoch={}: {}",
                    ports.replica().getShard(),
                    epoch,
                    ports.getMachine().getStatistics().describeInheritedWork());
        }
    }

    public void removeOwner() {
        if (owner != null) {
            GroupStatus status = ports.replica().getGroupStatus();
            LOGGER.info(
                    "Lost ownership of shard={} in epoch={}: term={} hasQuorum={}",
                    ports.replica().getShard(),
                    owner.getEpoch(),
                    status.term(),
                    status.hasQuorum());
            owner.endEpoch();
            owner = null;
            calls = null;
        }
    }
}
