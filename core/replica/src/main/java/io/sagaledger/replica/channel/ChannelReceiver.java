package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Supplier;

/**
 * Holds the channel messages that a replica has received and not yet applied, without duplicates or gaps. The owner logs them. A
 * follower relays them when the source's replica in the owner's site is down or behind.
 */
public final class ChannelReceiver {
    /** Exceeds the time from a follower's receipt of a message to its commit on a healthy network. */
    private static final long DEFERRAL_NANOS = 230_000_000;

    private static final long OFFER_TIMEOUT_NANOS = 100_000_000;

    private static final long RELAY_DURATION_NANOS = 3_000_000_000L;
    private static final long REQUEST_INTERVAL_NANOS = 500_000_000;
    private static final int MAX_INBOX_MESSAGES = 1 << 17;

    private final HostContext context;
    private final ReplicaView replica;
    private final Supplier<ChannelState> channels;
    private final MessageProposer proposer;
    private final Inbox[] inboxes;

    /** By source, the last message that the owner has added to an entry. It may still be in {@code deferredMessages}. */
    private final long[] proposedSequences;

    private final BitSet unappliedSources = new BitSet();
    private final BitSet unproposedSources = new BitSet();

    private final DeferredMessages deferredMessages = new DeferredMessages();
    private long anyRelayUntilNanos = Long.MIN_VALUE;

    private static final class Inbox {
        final MessageQueue messages = new MessageQueue();
        final StallTimer stallTimer = new StallTimer();
        final ResendGuard resendGuard = new ResendGuard();

        long relayUntilNanos = Long.MIN_VALUE;
        long nextPositionNanos = Long.MIN_VALUE;
        long nextRelayRequestNanos = Long.MIN_VALUE;
    }

    public ChannelReceiver(
            HostContext context, ReplicaView replica, Supplier<ChannelState> channels, MessageProposer proposer) {
        this.context = context;
        this.replica = replica;
        this.channels = channels;
        this.proposer = proposer;
        inboxes = new Inbox[context.getTopology().sharding().getGroupCount()];
        proposedSequences = new long[inboxes.length];
        Arrays.setAll(inboxes, _ -> new Inbox());
    }

    /** Handles a message from a replica of its source. */
    public void onMessage(PeerLink link, ByteReader encoded) {
        boolean fromOwnSite = NodeIds.getSite(link.getNode()) == context.getSite();
        boolean isOwner = replica.isOwner();
        if (fromOwnSite && !isOwner && context.getNowNanos() >= anyRelayUntilNanos) {
            deferredMessages.add(encoded, context.getNowNanos());
            return;
        }
        ChannelMessage message = ChannelMessage.readFrom(encoded.duplicate());
        if (fromOwnSite && isOwner && tryPropose(message)) {
            deferredMessages.add(encoded, context.getNowNanos());
            return;
        }
        if (isOwner) {
            receiveDeferredMessages(Long.MAX_VALUE);
        }
        receiveMessage(link.getNode(), message);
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

    public void onRelayedMessage(PeerLink link, ChannelMessage message) {
        int source = message.source();
        receiveDeferredMessages(Long.MAX_VALUE);
        // If the relay was first, it is still needed.
        if (addToInbox(message) && context.getNowNanos() >= inboxes[source].nextRelayRequestNanos) {
            requestRelay(link, source);
        }
    }

    private void receiveDeferredMessages(long timeNanos) {
        deferredMessages.drainUpTo(
                timeNanos,
                channels.get(),
                message -> receiveMessage(context.getTopology().getNode(message.source(), context.getSite()), message));
    }

    private void receiveMessage(int sourceNode, ChannelMessage message) {
        int source = message.source();
        long sequence = message.sequence();
        if (sequence <= channels.get().getAppliedSequence(source)) {
            return;
        }
        Inbox inbox = inboxes[source];
        if (addToInbox(message)) {
            if (context.getNowNanos() < inbox.relayUntilNanos) {
                relayMessages(source, sequence - 1);
            }
        } else if (sequence > inbox.messages.getLastSequence() + 1
                && context.getNowNanos() >= inbox.nextPositionNanos) {
            sendPosition(context.getLinkToReplica(sourceNode, source), source);
        }
    }

    /** Returns false for a duplicate, a message after a gap, or a full inbox. */
    private boolean addToInbox(ChannelMessage message) {
        int source = message.source();
        MessageQueue messages = getTrimmedInbox(source).messages;
        if (message.sequence() != messages.getLastSequence() + 1 || messages.size() >= MAX_INBOX_MESSAGES) {
            return false;
        }
        messages.add(message.content());
        unappliedSources.set(source);
        unproposedSources.set(source);
        return true;
    }

    public void onProbe(PeerLink link, int source) {
        receiveDeferredMessages(Long.MAX_VALUE);
        sendPosition(link, source);
    }

    private void sendPosition(PeerLink link, int source) {
        Inbox inbox = getTrimmedInbox(source);
        inbox.nextPositionNanos = context.getNowNanos() + REQUEST_INTERVAL_NANOS;
        ByteWriter message = link.beginMessage(MessageType.CHANNEL_POSITION, source);
        message.writeVarLong(replica.getShard());
        message.writeVarLong(inbox.messages.getTrimmedSequence());
        message.writeVarLong(inbox.messages.getLastSequence());
    }

    public void onRelayOffer(PeerLink link, int source, long sequence) {
        if (replica.isOwner() && sequence <= proposedSequences[source]) {
            return;
        }
        receiveDeferredMessages(Long.MAX_VALUE);
        if (getTrimmedInbox(source).messages.getLastSequence() < sequence) {
            requestRelay(link, source);
        }
    }

    public void onRelayRequest(int source, long receivedSequence) {
        receiveDeferredMessages(Long.MAX_VALUE);
        anyRelayUntilNanos = context.getNowNanos() + RELAY_DURATION_NANOS;
        inboxes[source].relayUntilNanos = anyRelayUntilNanos;
        ResendGuard guard = inboxes[source].resendGuard;
        PeerLink leader = replica.findLinkToLeader();
        if (leader != null && !guard.isResendInFlight(leader)) {
            relayMessages(source, receivedSequence);
            guard.recordResend(leader);
        }
    }

    private void requestRelay(PeerLink link, int source) {
        inboxes[source].nextRelayRequestNanos = context.getNowNanos() + REQUEST_INTERVAL_NANOS;
        ByteWriter message = link.beginMessage(MessageType.RELAY_REQUEST, replica.getShard());
        message.writeVarLong(source);
        message.writeVarLong(inboxes[source].messages.getLastSequence());
    }

    private void relayMessages(int source, long afterSequence) {
        PeerLink leader = replica.findLinkToLeader();
        if (leader == null) {
            return;
        }
        MessageQueue messages = getTrimmedInbox(source).messages;
        for (long sequence = Math.max(afterSequence, messages.getTrimmedSequence()) + 1;
                sequence <= messages.getLastSequence();
                sequence++) {
            new ChannelMessage(source, sequence, messages.get(sequence))
                    .writeTo(leader.beginMessage(MessageType.RELAYED_MESSAGE, replica.getShard()));
        }
    }

    /** Starts an epoch: every earlier proposal is now either applied or discarded for ever. */
    public void resetProposals() {
        receiveDeferredMessages(Long.MAX_VALUE);
        for (int source = 0; source < inboxes.length; source++) {
            proposedSequences[source] = channels.get().getAppliedSequence(source);
        }
        unproposedSources.set(0, inboxes.length);
    }

    /** Asks for the messages that the source sent with the new sequences before this replica resumed. */
    public void onChannelResumed(int source) {
        proposedSequences[source] = channels.get().getAppliedSequence(source);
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
            MessageQueue messages = inboxes[source].messages;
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
        receiveDeferredMessages(context.getNowNanos() - DEFERRAL_NANOS);
        PeerLink leader = replica.isServing() ? replica.findLinkToLeader() : null;
        for (int source = unappliedSources.nextSetBit(0);
                source >= 0;
                source = unappliedSources.nextSetBit(source + 1)) {
            Inbox inbox = getTrimmedInbox(source);
            MessageQueue messages = inbox.messages;
            if (messages.size() == 0) {
                unappliedSources.clear(source);
            } else if (leader != null
                    && inbox.stallTimer.checkStalled(
                            messages.getTrimmedSequence(),
                            messages.getLastSequence(),
                            context.getNowNanos(),
                            OFFER_TIMEOUT_NANOS)) {
                ByteWriter offer = leader.beginMessage(MessageType.RELAY_OFFER, replica.getShard());
                offer.writeVarLong(source);
                offer.writeVarLong(inbox.stallTimer.getAwaitedSequence());
            }
        }
    }

    private Inbox getTrimmedInbox(int source) {
        Inbox inbox = inboxes[source];
        inbox.messages.trimThrough(channels.get().getAppliedSequence(source));
        return inbox;
    }
}
