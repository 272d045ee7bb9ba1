package io.sagaledger.replica.ownership;

import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.admission.ForwardRefusal;
import io.sagaledger.replica.admission.WriteForwarder;
import io.sagaledger.replica.channel.ChannelReceiver;
import io.sagaledger.replica.channel.ChannelSender;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.result.DisclosureGate;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.function.Supplier;

/**
 * The parts of a replica that its owner uses.
 *
 * @param refusals tells the origin of a write that it was not appended
 */
public record OwnerPorts(
        ReplicaView replica,
        Supplier<ShardState> state,
        ShardStore store,
        ChannelSender sender,
        ChannelReceiver receiver,
        DisclosureGate gate,
        RefusalSender refusals) {
    /** See {@link WriteForwarder#sendRefusal}. */
    @FunctionalInterface
    public interface RefusalSender {
        void sendRefusal(int originNode, long requestId, ForwardRefusal refusal);
    }

    ReplicatedStateMachine getMachine() {
        return state.get().getMachine();
    }

    void refuseWrite(ForwardedWrite forwarded, ForwardRefusal refusal) {
        refusals.sendRefusal(forwarded.originNode, forwarded.requestId, refusal);
    }

    boolean hasCapacity(ForwardedWrite forwarded, int unappliedCount) {
        return getMachine().checkCapacity(forwarded.row.getPrincipal(), forwarded.getWrite(), unappliedCount) == null;
    }
}
