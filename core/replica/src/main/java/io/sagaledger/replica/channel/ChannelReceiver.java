package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A replica's end of the channels to its shard. Every replica reports what it has applied to the sources in its site. The owner passes the
 * messages to its {@link ChannelInbox}. A follower keeps no state per channel, and only passes rows between a source and the owner.
 */
public final class ChannelReceiver {
    private final HostContext context;
    private final ChannelPorts ports;
    private final ReplicaView replica;
    private final int shard;
    private final ChannelLinks links;
    private final ResendGuard resendRequests;
    private final long[] nextSubscriptionNanos;
    private final SiteSubscriptions subscribedSites = new SiteSubscriptions();

    private @Nullable ChannelInbox inbox;
    private int ownerSite = NodeIds.NONE;

    ChannelReceiver(
            HostContext context,
            ChannelPorts ports,
            ChannelLinks links,
            ResendGuard resendRequests,
            long[] nextSubscriptionNanos) {
        this.context = context;
        this.ports = ports;
        this.links = links;
        this.resendRequests = resendRequests;
        this.nextSubscriptionNanos = nextSubscriptionNanos;
        replica = ports.replica();
        shard = replica.getShard();
    }

    /** Starts this replica's epoch: every earlier proposal is now either applied or discarded for ever. */
    public void onOwnershipStarted(ChannelProposer owner) {
        inbox = new ChannelInbox(context, ports, owner, links, resendRequests, nextSubscriptionNanos);
        inbox.resetChannels();
    }

    public void onChannelResumed(int source) {
        ChannelInbox ownerInbox = findInbox();
        if (ownerInbox != null) {
            ownerInbox.resetChannel(source);
        }
    }

    /** Reports the positions that {@code entry} has changed. */
    public void onEntryApplied(LogEntry entry) {
        boolean hasNewOwner = entry.leaderSite() != ownerSite;
        ownerSite = entry.leaderSite();
        BitSet sources = ports.getChannels().getUnreportedSources();
        if (replica.getGroupStatus().recovering() || (sources.isEmpty() && !hasNewOwner)) {
            return;
        }
        PositionHeader header = createHeader();
        if (hasNewOwner) {
            links.listLocalLinks().forEach(link -> link.addPositionHeader(header));
        }
        subscribedSites.removeExpiredSites(context.getNowNanos());
        for (int mask = subscribedSites.getSiteMask() | (1 << context.getSite()); mask != 0; mask &= mask - 1) {
            int site = Integer.numberOfTrailingZeros(mask);
            for (int source = sources.nextSetBit(0); source >= 0; source = sources.nextSetBit(source + 1)) {
                links.getLinkToSite(site, source).addPosition(header, source, getAppliedSequence(source));
            }
        }
        sources.clear();
    }

    void onMessage(ChannelLink link, RowType type, int source, long sequence, ByteReader content) {
        ChannelInbox ownerInbox = findInbox();
        if (ownerInbox != null) {
            ownerInbox.onMessage(link, type == RowType.RELAYED_MESSAGE, source, sequence, content);
        } else if (type == RowType.MESSAGE_TO_RELAY) {
            ChannelLink leader = findLinkToLeader();
            if (leader != null) {
                leader.addMessage(
                        RowType.RELAYED_MESSAGE,
                        shard,
                        source,
                        sequence,
                        content.getArray(),
                        content.getPosition(),
                        content.getRemaining());
            }
        }
    }

    void onControl(ChannelLink link, RowType type, int source, long sequence, int argument) {
        switch (type) {
            case PROBE -> onProbe(link, source, sequence);
            case RELAY_OFFER -> {
                ChannelInbox ownerInbox = findInbox();
                if (ownerInbox != null) {
                    ownerInbox.onRelayOffer(link, source, sequence, argument);
                }
            }
            case RELAY_REQUEST ->
                links.getLinkToNode(argument, source)
                        .addControl(RowType.RESEND_REQUEST, shard, source, sequence, link.getSite());
            case SUBSCRIPTION_REQUEST ->
                links.getLocalLink(source).addControl(RowType.RELAY_SUBSCRIPTION, shard, source, 0, link.getSite());
            case POSITION_SUBSCRIPTION -> addSubscription(argument);
            default -> throw new IllegalArgumentException("type=%s is no control row of a destination".formatted(type));
        }
    }

    private void onProbe(ChannelLink link, int source, long sequence) {
        if (replica.getGroupStatus().recovering()) {
            return;
        }
        link.addPosition(createHeader(), source, getAppliedSequence(source));
        ChannelInbox ownerInbox = findInbox();
        if (ownerInbox != null) {
            ownerInbox.onProbe(link, source, sequence);
        } else if (sequence > getAppliedSequence(source) && replica.isServing()) {
            // The source's replica in the owner's site may be down or behind.
            ChannelLink leader = findLinkToLeader();
            if (leader != null) {
                leader.addControl(RowType.RELAY_OFFER, shard, source, sequence, link.getNode());
            }
        }
    }

    private void addSubscription(int site) {
        if (!replica.isServing()) {
            return;
        }
        subscribedSites.removeExpiredSites(context.getNowNanos());
        if (!subscribedSites.containsSite(site)) {
            PositionHeader header = createHeader();
            for (int source = 0; source < context.getTopology().sharding().getGroupCount(); source++) {
                if (getAppliedSequence(source) > 0) {
                    links.getLinkToSite(site, source).addPosition(header, source, getAppliedSequence(source));
                }
            }
        }
        subscribedSites.addSite(site, context.getNowNanos());
    }

    private PositionHeader createHeader() {
        return new PositionHeader(shard, ownerSite, ports.getChannels().getCutNumber(), replica.isServing());
    }

    private long getAppliedSequence(int source) {
        return ports.getChannels().getAppliedSequence(source);
    }

    /** Returns null unless this replica is the owner. */
    private @Nullable ChannelInbox findInbox() {
        if (!replica.isOwner()) {
            inbox = null;
        }
        return inbox;
    }

    private @Nullable ChannelLink findLinkToLeader() {
        PeerLink leader = replica.findLinkToLeader();
        return leader == null ? null : links.getLink(leader);
    }
}
