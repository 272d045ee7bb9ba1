package io.sagaledger.shard;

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

    void sendMessage(int destination, long sequence) {
        unconfirmedDestinations.set(destination);
        sendToNode(context.getTopology().getNode(destination, context.getSite()), destination, sequence);
    }

    /** Returns how many messages {@code destination} is not known to have applied. */
    long getBacklog(int destination) {
        return getOutbox(destination).getLastSequence() - getConfirmedSequence(destination);
    }

    void onPosition(int node, int destination, long appliedSequence, long receivedSequence) {
        reportedSequences[destination] = Math.max(reportedSequences[destination], appliedSequence);
        MessageQueue outbox = getOutbox(destination);
        // A replica that is behind the trimmed sequence gets those messages from its own log.
        if (receivedSequence >= outbox.getTrimmedSequence()) {
            long lastSequence = Math.min(outbox.getLastSequence(), receivedSequence + MAX_RESENT_MESSAGES);
            for (long sequence = receivedSequence + 1; sequence <= lastSequence; sequence++) {
                sendToNode(node, destination, sequence);
            }
        }
    }

    void onTick() {
        for (int destination = unconfirmedDestinations.nextSetBit(0);
                destination >= 0;
                destination = unconfirmedDestinations.nextSetBit(destination + 1)) {
            StallTimer timer = stallTimers[destination];
            long confirmedSequence = getConfirmedSequence(destination);
            long lastSequence = getOutbox(destination).getLastSequence();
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
        return Math.max(reportedSequences[destination], getOutbox(destination).getTrimmedSequence());
    }

    private MessageQueue getOutbox(int destination) {
        return replica.getChannels().getOutbox(destination);
    }

    private void sendToNode(int node, int destination, long sequence) {
        getOutbox(destination)
                .writeMessage(
                        context.beginMessage(node, MessageType.CHANNEL_MESSAGE, destination),
                        replica.getShard(),
                        sequence);
    }
}
