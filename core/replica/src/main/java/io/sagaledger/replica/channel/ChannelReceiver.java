package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A replica's end of the channels to its shard. The owner subscribes to the messages, and logs them without duplicates or gaps. A
 * follower subscribes only while its {@link ChannelRelay} needs them.
 */
public final class ChannelReceiver {
    private static final long REQUEST_INTERVAL_NANOS = 500_000_000;
    private static final int MAX_INBOX_MESSAGES = 1 << 17;

    private final HostContext context;
    private final ReplicaView replica;
    private final Supplier<ChannelState> channels;
    private final MessageProposer proposer;
    private final ChannelRelay relay;
    private final Inbox[] inboxes;
    /** By source, the last message that the owner has added to an entry. */
    private final long[] proposedSequences;

    private final BitSet unproposedSources = new BitSet();

    private static final class Inbox {
        /** The messages that the owner could not add to an entry when they arrived. */
        final MessageQueue messages = new MessageQueue();

        long nextPositionNanos = Long.MIN_VALUE;
        long nextRelayRequestNanos = Long.MIN_VALUE;
    }

    public ChannelReceiver(
            HostContext context, ReplicaView replica, Supplier<ChannelState> channels, MessageProposer proposer) {
        this.context = context;
        this.replica = replica;
        this.channels = channels;
        this.proposer = proposer;
        relay = new ChannelRelay(context, replica, channels);
        inboxes = new Inbox[context.getTopology().sharding().getGroupCount()];
        proposedSequences = new long[inboxes.length];
        Arrays.setAll(inboxes, _ -> new Inbox());
    }

    /** Handles a message from a replica of its source. */
    public void onMessage(PeerLink link, ChannelMessage message) {
        int source = message.source();
        if (replica.isOwner()) {
            if (!acceptMessage(message) && message.sequence() > getReceivedSequence(source)) {
                sendPositionIfDue(link, source);
            }
        } else if (relay.isRelaying(source)) {
            relay.relayMessage(message);
        } else {
            sendPositionIfDue(link, source);
        }
    }

    public void onRelayedMessage(PeerLink link, ChannelMessage message) {
        // If the relay was first, it is still needed.
        if (replica.isOwner()
                && acceptMessage(message)
                && context.getNowNanos() >= inboxes[message.source()].nextRelayRequestNanos) {
            requestRelay(link, message.source());
        }
    }

    /** Returns false for a duplicate, a message after a gap, or a full inbox. */
    private boolean acceptMessage(ChannelMessage message) {
        if (tryPropose(message)) {
            return true;
        }
        MessageQueue messages = getUnproposedMessages(message.source());
        if (message.sequence() != messages.getLastSequence() + 1 || messages.size() >= MAX_INBOX_MESSAGES) {
            return false;
        }
        messages.add(message.content());
        unproposedSources.set(message.source());
        return true;
    }

    private boolean tryPropose(ChannelMessage message) {
        if (message.sequence() != proposedSequences[message.source()] + 1
                || isSuspended(message.source())
                || !proposer.tryAddMessage(message)) {
            return false;
        }
        proposedSequences[message.source()]++;
        return true;
    }

    /** Handles the news that a replica of {@code source}, which does not send its messages here, has those up to {@code sequence}. */
    public void onAnnouncement(PeerLink link, int source, long sequence) {
        if (replica.isOwner()) {
            sendPosition(link, source);
        } else {
            relay.onAnnouncement(link.getNode(), source, sequence);
        }
    }

    /** Handles an announcement that asks for this replica's position. */
    public void onProbe(PeerLink link, int source, long sequence) {
        relay.onAnnouncement(link.getNode(), source, sequence);
        sendPosition(link, source);
    }

    private void sendPositionIfDue(PeerLink link, int source) {
        if (context.getNowNanos() >= inboxes[source].nextPositionNanos) {
            inboxes[source].nextPositionNanos = context.getNowNanos() + REQUEST_INTERVAL_NANOS;
            sendPosition(link, source);
        }
    }

    private void sendPosition(PeerLink link, int source) {
        long appliedSequence = channels.get().getAppliedSequence(source);
        // A relay asks for its resends itself, with the owner's position.
        new ReceiverPosition(
                        replica.getShard(),
                        appliedSequence,
                        replica.isOwner() ? getReceivedSequence(source) : Long.MAX_VALUE,
                        replica.isOwner() || relay.isRelaying(source))
                .sendTo(link, source);
    }

    public void onRelayOffer(PeerLink link, int source, long sequence) {
        if (replica.isOwner() && getReceivedSequence(source) < sequence) {
            requestRelay(link, source);
        }
    }

    /** A source that is slow or stalls in cycles can delay every message, by less than it takes a follower to offer a relay. */
    public void onSourceDegraded(int source) {
        GroupStatus status = replica.getGroupStatus();
        if (!replica.isOwner()
                || status.health() == Health.DEGRADED
                || context.getNowNanos() < inboxes[source].nextRelayRequestNanos) {
            return;
        }
        IntStream.range(0, NodeIds.SITE_COUNT)
                .filter(site -> site != context.getSite() && (status.servingSiteMask() & (1 << site)) != 0)
                .boxed()
                .min(Comparator.comparingInt(site -> Math.abs(site - context.getSite())))
                .map(site -> context.getTopology().getNode(replica.getShard(), site))
                .ifPresent(node -> requestRelay(context.getLinkToReplica(node, replica.getShard()), source));
    }

    public void onRelayRequest(int source, long receivedSequence) {
        relay.onRelayRequest(source, receivedSequence);
    }

    private void requestRelay(PeerLink link, int source) {
        inboxes[source].nextRelayRequestNanos = context.getNowNanos() + REQUEST_INTERVAL_NANOS;
        ByteWriter message = link.beginMessage(MessageType.RELAY_REQUEST, replica.getShard());
        message.writeVarLong(source);
        message.writeVarLong(getReceivedSequence(source));
    }

    /** Starts this replica's epoch: every earlier proposal is now either applied or discarded for ever. */
    public void resetProposals() {
        for (int source = 0; source < inboxes.length; source++) {
            resetChannel(source);
        }
    }

    /** Asks the source in this site for the messages after the applied ones. */
    public void resetChannel(int source) {
        proposedSequences[source] = channels.get().getAppliedSequence(source);
        inboxes[source] = new Inbox();
        sendPosition(
                context.getLinkToReplica(context.getTopology().getNode(source, context.getSite()), source), source);
    }

    private boolean isSuspended(int source) {
        return channels.get().getSuspensions().isSuspended(source);
    }

    public boolean hasUnproposedMessages() {
        return !unproposedSources.isEmpty();
    }

    /** Passes the unproposed messages to the owner until its next entry is full. */
    public void proposeMessages() {
        for (int source = unproposedSources.nextSetBit(0);
                source >= 0;
                source = unproposedSources.nextSetBit(source + 1)) {
            MessageQueue messages = getUnproposedMessages(source);
            for (long sequence = proposedSequences[source] + 1;
                    sequence <= messages.getLastSequence() && !isSuspended(source);
                    sequence++) {
                if (!tryPropose(new ChannelMessage(source, sequence, messages.get(sequence)))) {
                    return;
                }
            }
            unproposedSources.clear(source);
        }
    }

    public void onTick() {
        relay.onTick();
    }

    private long getReceivedSequence(int source) {
        return getUnproposedMessages(source).getLastSequence();
    }

    private MessageQueue getUnproposedMessages(int source) {
        MessageQueue messages = inboxes[source].messages;
        messages.trimThrough(proposedSequences[source]);
        return messages;
    }
}
