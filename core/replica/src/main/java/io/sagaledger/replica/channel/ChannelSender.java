package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.Generations;
import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Delivers a replica's committed outbox messages to the destination's replica in its own site, so the destination's owner has a message
 * without a WAN crossing. A replica that has not subscribed gets only an announcement of the last sequence now and then.
 */
public final class ChannelSender {
    private static final long PROBE_TIMEOUT_NANOS = 700_000_000;
    /** So many probe timeouts exceed two takeovers in a row. */
    private static final int BLOCKED_STALL_COUNT = 6;

    private static final int MAX_RESENT_MESSAGES = 16_384;
    private static final long ANNOUNCEMENT_INTERVAL_NANOS = 80_000_000;

    private final HostContext context;
    private final ReplicaView replica;
    private final Supplier<ChannelState> channels;
    private final LongSupplier appliedTerm;
    /** By destination, the high-water mark that a probe reported. */
    private final long[] reportedSequences;

    private final StallTimer[] stallTimers;
    private final ChannelWindow[] windows;
    private final ResendGuard[] resendGuards;
    private final BitSet unconfirmedDestinations = new BitSet();
    private final BitSet unsubscribedDestinations = new BitSet();
    private final BitSet unannouncedDestinations = new BitSet();
    private long nextAnnouncementNanos = Long.MIN_VALUE;

    public ChannelSender(
            HostContext context, ReplicaView replica, Supplier<ChannelState> channels, LongSupplier appliedTerm) {
        this.context = context;
        this.replica = replica;
        this.channels = channels;
        this.appliedTerm = appliedTerm;
        int groupCount = context.getTopology().sharding().getGroupCount();
        reportedSequences = new long[groupCount];
        stallTimers = new StallTimer[groupCount];
        Arrays.setAll(stallTimers, _ -> new StallTimer());
        windows = new ChannelWindow[groupCount];
        Arrays.setAll(windows, _ -> new ChannelWindow());
        resendGuards = new ResendGuard[groupCount];
        Arrays.setAll(resendGuards, _ -> new ResendGuard());
    }

    /** Restarts the stall counts, because a follower probes only its own site, and learns nothing if the destination's replica there is down. */
    public void onOwnershipStarted() {
        Arrays.setAll(stallTimers, _ -> new StallTimer());
    }

    public void onStateReplaced() {
        unconfirmedDestinations.set(0, stallTimers.length);
    }

    /** Sends the message that was just appended to the outbox of {@code destination}. */
    public void sendMessage(int destination, ByteWriter message) {
        unconfirmedDestinations.set(destination);
        if (unsubscribedDestinations.get(destination)) {
            unannouncedDestinations.set(destination);
            return;
        }
        sendToNode(
                getLocalNode(destination),
                destination,
                getOutboxes().getLastSequence(destination),
                new ByteReader(message.getArray(), 0, message.size()));
    }

    /** Forgets what was reported under the earlier sequences, and sends the first messages that the resumption kept. */
    public void onChannelResumed(int destination) {
        reportedSequences[destination] = 0;
        unconfirmedDestinations.set(destination);
        long resumeSequence = getOutboxes().getTrimmedSequence(destination);
        onPosition(getLocalNode(destination), new ReceiverPosition(destination, resumeSequence, resumeSequence, true));
    }

    /** Returns whether {@code destination} keeps up well enough for a new write of {@code participantId} that will send it a message. */
    public boolean admitMessage(int destination, int participantId) {
        return windows[destination].admitMessage(
                getOutboxes().getLastSequence(destination) - getConfirmedSequence(destination), participantId);
    }

    /** Returns whether {@code destination} has left a message unconfirmed for longer than a change of its owner explains. */
    public boolean isBlocked(int destination) {
        StallTimer timer = stallTimers[destination];
        return timer.getStallCount() >= BLOCKED_STALL_COUNT
                && getConfirmedSequence(destination) < timer.getAwaitedSequence();
    }

    public void onPosition(int node, ReceiverPosition position) {
        int destination = position.destination();
        reportedSequences[destination] = Math.max(reportedSequences[destination], position.appliedSequence());
        if (node == getLocalNode(destination)) {
            unsubscribedDestinations.set(destination, !position.subscribes());
            // A replica discards the messages that arrive before its cancellation takes effect.
            unannouncedDestinations.set(destination, !position.subscribes());
        }
        if (position.subscribes()) {
            resendMessages(node, destination, position.receivedSequence());
        }
    }

    private void resendMessages(int node, int destination, long receivedSequence) {
        ResendGuard guard = resendGuards[destination];
        PeerLink link = context.getLinkToReplica(node, destination);
        // A replica that is behind the trimmed sequence gets those messages from its own log.
        if (receivedSequence >= getOutboxes().getTrimmedSequence(destination)
                && receivedSequence < getOutboxes().getLastSequence(destination)
                && !guard.isResendInFlight(link)) {
            MessageQueue outbox = getOutboxes().loadQueue(destination);
            long lastSequence = Math.min(outbox.getLastSequence(), receivedSequence + MAX_RESENT_MESSAGES);
            for (long sequence = receivedSequence + 1; sequence <= lastSequence; sequence++) {
                sendToNode(node, destination, sequence, outbox.get(sequence));
            }
            guard.recordResend(link);
        }
    }

    private void sendAnnouncements() {
        for (int destination = unannouncedDestinations.nextSetBit(0);
                destination >= 0;
                destination = unannouncedDestinations.nextSetBit(destination + 1)) {
            announceSequence(getLocalNode(destination), MessageType.CHANNEL_ANNOUNCEMENT, destination);
        }
        unannouncedDestinations.clear();
        if (replica.getGroupStatus().health() == Health.DEGRADED) {
            unconfirmedDestinations.stream()
                    .filter(destination -> !unsubscribedDestinations.get(destination))
                    .forEach(destination -> context.beginMessage(
                                    getLocalNode(destination), MessageType.CHANNEL_DEGRADATION, destination)
                            .writeVarLong(replica.getShard()));
        }
    }

    private void announceSequence(int node, MessageType type, int destination) {
        ByteWriter message = context.beginMessage(node, type, destination);
        message.writeVarLong(replica.getShard());
        message.writeVarLong(canSend(destination) ? getOutboxes().getLastSequence(destination) : 0);
    }

    private int getLocalNode(int destination) {
        return context.getTopology().getNode(destination, context.getSite());
    }

    public void onTick() {
        if (context.getNowNanos() >= nextAnnouncementNanos) {
            nextAnnouncementNanos = context.getNowNanos() + ANNOUNCEMENT_INTERVAL_NANOS;
            sendAnnouncements();
        }
        for (int destination = unconfirmedDestinations.nextSetBit(0);
                destination >= 0;
                destination = unconfirmedDestinations.nextSetBit(destination + 1)) {
            StallTimer timer = stallTimers[destination];
            long confirmedSequence = getConfirmedSequence(destination);
            long lastSequence = getOutboxes().getLastSequence(destination);
            windows[destination].recordProgress(
                    confirmedSequence, Math.max(0, lastSequence - confirmedSequence), context.getNowNanos());
            if (confirmedSequence >= lastSequence) {
                unconfirmedDestinations.clear(destination);
            } else if (timer.checkStalled(
                    confirmedSequence, lastSequence, context.getNowNanos(), PROBE_TIMEOUT_NANOS)) {
                // The owner also tries the other sites, in case no site has connected replicas of both shards.
                int siteOffset = replica.isOwner() ? timer.getStallCount() - 1 : 0;
                int node = context.getTopology()
                        .getNode(destination, (context.getSite() + siteOffset) % NodeIds.SITE_COUNT);
                announceSequence(node, MessageType.CHANNEL_PROBE, destination);
            }
        }
    }

    private long getConfirmedSequence(int destination) {
        return Math.max(reportedSequences[destination], getOutboxes().getTrimmedSequence(destination));
    }

    private Outboxes getOutboxes() {
        return channels.get().getOutboxes();
    }

    private void sendToNode(int node, int destination, long sequence, ByteReader content) {
        if (canSend(destination)) {
            new ChannelMessage(replica.getShard(), sequence, content)
                    .writeTo(context.beginMessage(node, MessageType.CHANNEL_MESSAGE, destination));
        }
    }

    /**
     * Entries that only a new generation has committed may reuse the sequences of lost messages. A recovering replica replays entries whose
     * messages were sent long ago.
     */
    private boolean canSend(int destination) {
        return !replica.getGroupStatus().recovering()
                && !channels.get().getSuspensions().isSuspended(destination)
                && !Generations.startsGeneration(
                        appliedTerm.getAsLong(), replica.getGroupStatus().term());
    }
}
