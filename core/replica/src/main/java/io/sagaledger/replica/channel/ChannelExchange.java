package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.PeerLink;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The channels of one worker. It passes the rows from other workers to its replicas, and holds the state that those share. */
public final class ChannelExchange {
    private static final long CLEANUP_INTERVAL_NANOS = 1_000_000_000;

    /** In an overload every message is overdue, and probing each would prolong it. The senders get equal parts of this limit. */
    private static final int MAX_PROBES_PER_TICK = 256;

    private final HostContext context;
    private final ChannelLinks links;
    private final DestinationTable destinations;
    private final AvailabilityMonitor availability;
    private final ByteReader content = new ByteReader(new byte[0]);
    private final ResendGuard resends = new ResendGuard();
    private final ResendGuard resendRequests = new ResendGuard();
    private final @Nullable ChannelSender[] senders;
    private final @Nullable ChannelReceiver[] receivers;

    /** By source, when an owner of this worker may next ask for a {@link RowType#RELAY_SUBSCRIPTION}. */
    private final long[] nextSubscriptionNanos;

    private int senderCount;
    private int maxProbeCount;
    private long nextCleanupNanos = Long.MIN_VALUE;

    public ChannelExchange(HostContext context) {
        this.context = context;
        int groupCount = context.getTopology().sharding().getGroupCount();
        links = new ChannelLinks(context);
        destinations = new DestinationTable(links, context.getSite(), groupCount);
        availability = new AvailabilityMonitor(links, context.getTopology().sharding());
        senders = new ChannelSender[groupCount];
        receivers = new ChannelReceiver[groupCount];
        nextSubscriptionNanos = new long[groupCount];
        Arrays.fill(nextSubscriptionNanos, Long.MIN_VALUE);
    }

    public ChannelSender addSender(ChannelPorts ports) {
        var sender = new ChannelSender(context, ports, links, destinations, availability, resends, () -> maxProbeCount);
        countSenders(1);
        senders[ports.replica().getShard()] = sender;
        return sender;
    }

    public ChannelReceiver addReceiver(ChannelPorts ports) {
        var receiver = new ChannelReceiver(context, ports, links, resendRequests, nextSubscriptionNanos);
        receivers[ports.replica().getShard()] = receiver;
        return receiver;
    }

    public void removeReplica(int shard) {
        countSenders(senders[shard] == null ? 0 : -1);
        senders[shard] = null;
        receivers[shard] = null;
    }

    private void countSenders(int change) {
        senderCount += change;
        maxProbeCount = Math.ceilDiv(MAX_PROBES_PER_TICK, Math.max(1, senderCount));
    }

    /** Processes one block of rows. Those for a replica that this worker does not host are dropped. */
    public void onRows(PeerLink peer, ByteReader block) {
        ChannelLink link = links.getLink(peer);
        RowType type = RowType.readFrom(block);
        switch (type) {
            case MESSAGE, MESSAGE_TO_RELAY, RELAYED_MESSAGE -> readMessages(link, type, block);
            case POSITION -> readPositions(link, block);
            default -> {
                while (block.hasRemaining()) {
                    onControl(
                            link,
                            type,
                            block.readVarInt(),
                            block.readVarInt(),
                            block.readVarLong(),
                            block.readVarInt());
                }
            }
        }
    }

    private void readMessages(ChannelLink link, RowType type, ByteReader block) {
        while (block.hasRemaining()) {
            ChannelReceiver receiver = receivers[block.readVarInt()];
            int source = block.readVarInt();
            long sequence = block.readVarLong();
            block.readSlice(content);
            if (receiver != null) {
                receiver.onMessage(link, type, source, sequence, content);
            }
        }
    }

    private void readPositions(ChannelLink link, ByteReader block) {
        int destination = -1;
        long cutNumber = 0;
        while (block.hasRemaining()) {
            int tag = block.readVarInt();
            if (tag == 0) {
                PositionHeader header = PositionHeader.readFrom(block);
                destination = header.destination();
                cutNumber = header.cutNumber();
                onPositionHeader(link, header);
            } else {
                ChannelSender sender = senders[tag - 1];
                long sequence = block.readVarLong();
                if (sender != null) {
                    sender.onPosition(destination, sequence, cutNumber);
                }
            }
        }
    }

    private void onPositionHeader(ChannelLink link, PositionHeader header) {
        if (header.serving()) {
            availability.recordServingReplica(header.destination());
            destinations.recordReport(header.destination(), link.getSite(), context.getNowNanos());
        }
        if (link.getSite() == context.getSite()
                && destinations.updateOwnerSite(header.destination(), header.ownerSite())) {
            for (ChannelSender sender : senders) {
                if (sender != null) {
                    sender.onOwnerChanged(header.destination());
                }
            }
        }
    }

    private void onControl(ChannelLink link, RowType type, int destination, int source, long sequence, int argument) {
        ChannelSender sender = senders[source];
        ChannelReceiver receiver = receivers[destination];
        if (type == RowType.RESEND_REQUEST) {
            var _ = destinations.updateOwnerSite(destination, argument);
            if (sender != null) {
                sender.resendMessages(link, destination, sequence, argument);
            }
        } else if (type == RowType.RELAY_SUBSCRIPTION) {
            if (sender != null) {
                sender.addRelaySubscription(argument);
            }
        } else if (type == RowType.AVAILABILITY_QUERY) {
            availability.onQuery(link, destination, source, argument, this::isServing);
        } else if (type == RowType.AVAILABILITY_REPORT) {
            availability.onReport(destination, argument);
        } else if (receiver != null) {
            receiver.onControl(link, type, source, sequence, argument);
        }
    }

    private boolean isServing(int shard) {
        ChannelSender sender = senders[shard];
        return sender != null && sender.isServing();
    }

    /** Moves this cycle's rows to their frames. */
    public void flushRows() {
        links.flushRows();
        if (context.getNowNanos() >= nextCleanupNanos) {
            nextCleanupNanos = context.getNowNanos() + CLEANUP_INTERVAL_NANOS;
            resends.removeFinishedResends();
            resendRequests.removeFinishedResends();
        }
    }
}
