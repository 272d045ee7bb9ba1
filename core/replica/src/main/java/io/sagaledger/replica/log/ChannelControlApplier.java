package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.replica.channel.ChannelControl;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import java.util.function.LongConsumer;

/** Applies logged acknowledgements and the steps of a reconciliation to the channels and the state machine. */
record ChannelControlApplier(
        ChannelState channels, ReplicatedStateMachine machine, ApplyObserver observer, LongConsumer cutAdvancer) {
    void applyControl(ChannelControl control) {
        int peer = control.peerShard();
        switch (control) {
            case ChannelControl.Acknowledge acknowledgement -> channels.applyAcknowledgement(acknowledgement);
            case ChannelControl.Suspend suspension -> channels.applySuspension(suspension, machine.getFeatureLevel());
            case ChannelControl.Findings findings -> {
                if (channels.getSuspensions().isSuspendedAt(peer, findings.local())) {
                    machine.getChannelReconciler().applyFindings(peer, new ByteReader(findings.content()));
                }
            }
            case ChannelControl.Resume resumption -> {
                if (channels.getSuspensions().isSuspendedAt(peer, resumption.local())) {
                    applyResumption(resumption);
                }
            }
        }
    }

    private void applyResumption(ChannelControl.Resume resumption) {
        // As for a message: no cut may contain this resumption without the peer's suspension.
        cutAdvancer.accept(resumption.peerCutNumber());
        channels.applyResumption(resumption, machine.getFeatureLevel());
        observer.onChannelsResumed(resumption.peerShard());
        if (resumption.local().showsLoss(resumption.peer())) {
            machine.getChannelReconciler().applyChannelReset(resumption.peerShard());
        }
        machine.getChannelReconciler().applyResumption(resumption.peerShard());
        if (channels.getSuspensions().findSuspendedPeer(0) < 0) {
            machine.getChannelReconciler().applyCompletion();
        }
    }
}
