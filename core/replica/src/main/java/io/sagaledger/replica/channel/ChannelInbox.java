package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.replica.worker.HostContext;

/** The owner's end of the channels to its shard, for one epoch. It logs the messages without duplicates or gaps, and asks for missing ones. */
final class ChannelInbox {
    private final HostContext context;
    private final ChannelPorts ports;
    private final int shard;
    private final ChannelProposer proposer;
    private final ChannelLinks links;
    private final ResendGuard resendRequests;
    private final long[] nextSubscriptionNanos;

    /** By source, the last message that the owner has added to an entry. */
    private final long[] proposedSequences;

    ChannelInbox(
            HostContext context,
            ChannelPorts ports,
            ChannelProposer proposer,
            ChannelLinks links,
            ResendGuard resendRequests,
            long[] nextSubscriptionNanos) {
        this.context = context;
        this.ports = ports;
        this.proposer = proposer;
        this.links = links;
        this.resendRequests = resendRequests;
        this.nextSubscriptionNanos = nextSubscriptionNanos;
        shard = ports.replica().getShard();
        proposedSequences = new long[context.getTopology().sharding().getGroupCount()];
    }

    void resetChannels() {
        for (int source = 0; source < proposedSequences.length; source++) {
            resetChannel(source);
        }
    }

    /** Asks the source in this site for the messages after the applied ones. */
    void resetChannel(int source) {
        proposedSequences[source] = ports.getChannels().getAppliedSequence(source);
        links.getLocalLink(source)
                .addControl(RowType.RESEND_REQUEST, shard, source, proposedSequences[source], context.getSite());
    }

    /** Drops a message that the owner cannot take. Its source still has it, and probes the channel. */
    void onMessage(ChannelLink link, boolean isRelayed, int source, long sequence, ByteReader content) {
        if (!needsMessage(source, sequence)) {
            return;
        }
        if (sequence == proposedSequences[source] + 1) {
            proposedSequences[source]++;
            proposer.addMessage(source, sequence, content);
            if (isRelayed) {
                // The relay was first, so it is still needed.
                requestSubscription(link, source);
            }
        } else if (isRelayed) {
            requestResend(
                    link, RowType.RELAY_REQUEST, source, context.getTopology().getNode(source, link.getSite()));
        } else {
            requestResend(link, RowType.RESEND_REQUEST, source, context.getSite());
        }
    }

    void onProbe(ChannelLink link, int source, long sequence) {
        if (needsMessage(source, sequence)) {
            requestResend(link, RowType.RESEND_REQUEST, source, context.getSite());
        }
    }

    void onRelayOffer(ChannelLink link, int source, long sequence, int sourceNode) {
        if (needsMessage(source, sequence)) {
            requestResend(link, RowType.RELAY_REQUEST, source, sourceNode);
            requestSubscription(link, source);
        }
    }

    private boolean needsMessage(int source, long sequence) {
        return sequence > proposedSequences[source]
                && !ports.getChannels().getSuspensions().isSuspended(source)
                && proposer.canAddMessage();
    }

    private void requestResend(ChannelLink link, RowType type, int source, int argument) {
        if (!resendRequests.isResendInFlight(link, shard, source)) {
            link.addControl(type, shard, source, proposedSequences[source], argument);
            resendRequests.recordResend(link, shard, source);
        }
    }

    /** Only the first follower to offer or deliver a message is asked, so one site relays and not four. */
    private void requestSubscription(ChannelLink follower, int source) {
        if (context.getNowNanos() >= nextSubscriptionNanos[source]) {
            nextSubscriptionNanos[source] = context.getNowNanos() + SiteSubscriptions.RENEWAL_INTERVAL_NANOS;
            follower.addControl(RowType.SUBSCRIPTION_REQUEST, shard, source, 0, 0);
        }
    }
}
