package io.sagaledger.replica.reconciliation;

import io.sagaledger.replica.channel.ChannelControl;
import io.sagaledger.replica.channel.ChannelPosition;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.result.ResultResolver;
import io.sagaledger.replica.routing.Call;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.Router;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Answers the owner of a peer shard that reconciles its channels with this one, and relays the inspections of this shard's owner. */
public record ChannelInspector(
        ReplicaView replica,
        Supplier<ShardState> state,
        Router router,
        ResultResolver results,
        Consumer<ChannelControl> localOwner) {
    public void inspectChannel(Call.InspectChannel call, Consumer<Reply> callback) {
        ChannelState channels = state.get().getChannels();
        ChannelPosition position = channels.getSuspensions().getPosition(call.callerShard());
        long cutNumber = channels.getCutNumber();
        if (call.position().generation() > position.peerGeneration()) {
            proposeSuspension(new ChannelControl.Suspend(
                    call.callerShard(),
                    call.position().generation(),
                    call.position().divergenceMillis()));
        }
        if (call.startMillis() == Call.InspectChannel.NO_DESCRIPTION || !position.matchesGenerations(call.position())) {
            callback.accept(new Reply.ChannelInspected(position, cutNumber, new byte[0]));
            return;
        }
        results.readHistory(
                state.get().getMachine().getChannelReconciler().describeEffects(call.callerShard(), call.startMillis()),
                description -> callback.accept(new Reply.ChannelInspected(position, cutNumber, description.get())),
                callback);
    }

    public void relayInspection(Call.RelayInspection call, Consumer<Reply> callback) {
        router.callShard(call.peerShard(), call.inspection(), callback);
    }

    private void proposeSuspension(ChannelControl.Suspend suspension) {
        PeerLink leader = replica.findLinkToLeader();
        if (leader == null) {
            localOwner.accept(suspension);
        } else {
            suspension.writeTo(leader.beginMessage(MessageType.PROPOSE_SUSPENSION, replica.getShard()));
        }
    }
}
