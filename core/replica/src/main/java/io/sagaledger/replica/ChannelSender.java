package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.NodeIds;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Delivers a replica's committed outbox messages. Every replica sends to the destination's replica in its own site, so the
 * destination's leader has a message without a WAN crossing, and so does its successor.
 */
final class ChannelSender {
    private static final long PROBE_TIMEOUT_NANOS = 700_000_000;
    private static final int MAX_RESENT_MESSAGES = 16_384;

    private final HostContext context;
    private final Replica replica;
    /** By destination, the high-water mark that a probe reported. */
    private final long[] reportedSequences;

    private final StallTimer[] stallTimers;
    private final BitSet unconfirmedDestinations = new BitSet();

    ChannelSender(HostContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
        int groupCount = context.getTopology().sharding().getGroupCount();
        reportedSequences = new long[groupCount];
        stallTimers = new StallTimer[groupCount];
        Arrays.setAll(stallTimers, _ -> new StallTimer());
    }

    void onStateReplaced() {
        unconfirmedDestinations.set(0, stallTimers.length);
    }

    /** Sends the message that was just appended to the outbox of {@code destination}. */
    void sendMessage(int destination, ByteWriter message) {
        unconfirmedDestinations.set(destination);
        sendToNode(
                context.getTopology().getNode(destination, context.getSite()),
                destination,
                getOutboxes().getLastSequence(destination),
                new ByteReader(message.getArray(), 0, message.size()));
    }

    /** Returns how many messages {@code destination} is not known to have applied. */
    long getBacklog(int destination) {
        return getOutboxes().getLastSequence(destination) - getConfirmedSequence(destination);
    }

    void onPosition(int node, int destination, long appliedSequence, long receivedSequence) {
        reportedSequences[destination] = Math.max(reportedSequences[destination], appliedSequence);
        MessageQueue outbox = getOutboxes().loadQueue(destination);
        // A replica that is behind the trimmed sequence gets those messages from its own log.
        if (receivedSequence >= outbox.getTrimmedSequence()) {
            long lastSequence = Math.min(outbox.getLastSequence(), receivedSequence + MAX_RESENT_MESSAGES);
            for (long sequence = receivedSequence + 1; sequence <= lastSequence; sequence++) {
                sendToNode(node, destination, sequence, outbox.get(sequence));
            }
        }
    }

    void onTick() {
        for (int destination = unconfirmedDestinations.nextSetBit(0);
                destination >= 0;
                destination = unconfirmedDestinations.nextSetBit(destination + 1)) {
            StallTimer timer = stallTimers[destination];
            long confirmedSequence = getConfirmedSequence(destination);
            long lastSequence = getOutboxes().getLastSequence(destination);
            if (confirmedSequence >= lastSequence) {
                unconfirmedDestinations.clear(destination);
            } else if (timer.checkStalled(
                    confirmedSequence, lastSequence, context.getNowNanos(), PROBE_TIMEOUT_NANOS)) {
                // The owner also tries the other sites, in case no site has connected replicas of both shards.
                int siteOffset = replica.getOwner() == null ? 0 : timer.getStallCount() - 1;
                int node = context.getTopology()
                        .getNode(destination, (context.getSite() + siteOffset) % NodeIds.SITE_COUNT);
                context.beginMessage(node, MessageType.CHANNEL_PROBE, destination)
                        .writeVarLong(replica.getShard());
            }
        }
    }

    private long getConfirmedSequence(int destination) {
        return Math.max(reportedSequences[destination], getOutboxes().getTrimmedSequence(destination));
    }

    private Outboxes getOutboxes() {
        return replica.getChannels().getOutboxes();
    }

    private void sendToNode(int node, int destination, long sequence, ByteReader content) {
        new ChannelMessage(replica.getShard(), sequence, content)
                .writeTo(context.beginMessage(node, MessageType.CHANNEL_MESSAGE, destination));
    }
}
