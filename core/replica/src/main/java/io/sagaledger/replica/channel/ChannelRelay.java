package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Supplier;

/**
 * A follower's end of the channels to its shard. It gets only announcements of the messages. If an announced message does not appear in
 * the log, the source's replica in the owner's site may be down or behind, so the follower offers to relay that channel.
 */
final class ChannelRelay {
    /** Exceeds the time from an announcement to the commit of its message on a healthy network. */
    private static final long COMMIT_TIMEOUT_NANOS = 290_000_000;

    private static final long OFFER_INTERVAL_NANOS = 100_000_000;
    private static final long RELAY_DURATION_NANOS = 3_000_000_000L;

    private record Announcement(int node, int source, long sequence, long dueNanos) {}

    private static final class Relay {
        final ResendGuard resendGuard = new ResendGuard();
        /** The replica of the source that announced the message of the last offer, if there was one. */
        int sourceNode = NodeIds.NONE;

        long offeredSequence;
        long nextOfferNanos = Long.MIN_VALUE;
        long endNanos = Long.MIN_VALUE;
        boolean awaitsResend;
    }

    private final HostContext context;
    private final ReplicaView replica;
    private final Supplier<ChannelState> channels;
    private final Relay[] relays;
    private final ArrayDeque<Announcement> announcements = new ArrayDeque<>();
    private final BitSet stalledSources = new BitSet();

    ChannelRelay(HostContext context, ReplicaView replica, Supplier<ChannelState> channels) {
        this.context = context;
        this.replica = replica;
        this.channels = channels;
        relays = new Relay[context.getTopology().sharding().getGroupCount()];
        Arrays.setAll(relays, _ -> new Relay());
    }

    void onAnnouncement(int node, int source, long sequence) {
        announcements.add(new Announcement(node, source, sequence, context.getNowNanos() + COMMIT_TIMEOUT_NANOS));
    }

    boolean isRelaying(int source) {
        return context.getNowNanos() < relays[source].endNanos;
    }

    /** Subscribes to the messages of {@code source} that follow the owner's {@code receivedSequence}. */
    void onRelayRequest(int source, long receivedSequence) {
        Relay relay = relays[source];
        relay.endNanos = context.getNowNanos() + RELAY_DURATION_NANOS;
        PeerLink leader = replica.findLinkToLeader();
        if (leader != null && !relay.resendGuard.isResendInFlight(leader)) {
            relay.awaitsResend = true;
            int sourceNode = relay.sourceNode == NodeIds.NONE
                    ? context.getTopology().getNode(source, context.getSite())
                    : relay.sourceNode;
            new ReceiverPosition(replica.getShard(), channels.get().getAppliedSequence(source), receivedSequence, true)
                    .sendTo(context.getLinkToReplica(sourceNode, source), source);
        }
    }

    void relayMessage(ChannelMessage message) {
        PeerLink leader = replica.findLinkToLeader();
        if (leader == null) {
            return;
        }
        message.writeTo(leader.beginMessage(MessageType.RELAYED_MESSAGE, replica.getShard()));
        Relay relay = relays[message.source()];
        if (relay.awaitsResend) {
            relay.awaitsResend = false;
            relay.resendGuard.recordResend(leader);
        }
    }

    void onTick() {
        while (!announcements.isEmpty() && announcements.element().dueNanos() <= context.getNowNanos()) {
            checkAnnouncement(announcements.remove());
        }
        PeerLink leader = replica.isServing() ? replica.findLinkToLeader() : null;
        for (int source = stalledSources.nextSetBit(0); source >= 0; source = stalledSources.nextSetBit(source + 1)) {
            Relay relay = relays[source];
            if (isApplied(source, relay.offeredSequence)) {
                stalledSources.clear(source);
            } else if (leader != null && context.getNowNanos() >= relay.nextOfferNanos) {
                relay.nextOfferNanos = context.getNowNanos() + OFFER_INTERVAL_NANOS;
                ByteWriter offer = leader.beginMessage(MessageType.RELAY_OFFER, replica.getShard());
                offer.writeVarLong(source);
                offer.writeVarLong(relay.offeredSequence);
            }
        }
    }

    private void checkAnnouncement(Announcement announcement) {
        if (!isApplied(announcement.source(), announcement.sequence())) {
            Relay relay = relays[announcement.source()];
            relay.sourceNode = announcement.node();
            relay.offeredSequence = announcement.sequence();
            stalledSources.set(announcement.source());
        }
    }

    private boolean isApplied(int source, long sequence) {
        return sequence <= channels.get().getAppliedSequence(source);
    }
}
