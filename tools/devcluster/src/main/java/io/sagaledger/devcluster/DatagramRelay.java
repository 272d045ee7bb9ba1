package io.sagaledger.devcluster;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.transport.DatagramHeader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Forwards each datagram over its {@link ProxiedLink} to the peer port of the node that its header names. */
final class DatagramRelay extends SimpleChannelInboundHandler<DatagramPacket> implements PollingLoop.DelayQueue {
    /** Datagrams are read and sent at this interval, so that one wakeup and one system call serve many. */
    private static final long TICK_NANOS = 1_000_000;

    private static final long ADDRESS_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private record DelayedDatagram(long dueNanos, long sequence, DatagramPacket datagram) {}

    /** Ordered by absolute time, so that a pause of this thread cannot reorder a link's datagrams. */
    private final PriorityQueue<DelayedDatagram> delayedDatagrams = new PriorityQueue<>(
            Comparator.comparingLong(DelayedDatagram::dueNanos).thenComparingLong(DelayedDatagram::sequence));

    private final Channel channel;
    private final PollingLoop loop;
    private final ProxiedLinks links;
    private final Supplier<Map<Integer, String>> nodesByPeerPort;
    private final Map<String, InetSocketAddress> addressesByNode = new HashMap<>();
    private long receivedCount;
    private long addressExpiryNanos = System.nanoTime();

    DatagramRelay(Channel channel, ProxiedLinks links, Supplier<Map<Integer, String>> nodesByPeerPort) {
        this.channel = channel;
        loop = new PollingLoop(channel.eventLoop(), TICK_NANOS);
        this.links = links;
        this.nodesByPeerPort = nodesByPeerPort;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket datagram) {
        DatagramHeader header = DatagramHeader.findHeader(datagram.content());
        if (header == null) {
            return;
        }
        long nowNanos = System.nanoTime();
        refreshAddresses(nowNanos);
        var link = new Link(NodeIds.format(header.sourceNode()), NodeIds.format(header.destinationNode()));
        InetSocketAddress destination = addressesByNode.get(link.to());
        if (destination == null || !addressesByNode.containsKey(link.from())) {
            return;
        }
        long dueNanos = links.getLink(link).transmitDatagram(datagram.content().readableBytes(), nowNanos);
        if (dueNanos != ProxiedLink.NEVER) {
            // A copy, because the datagram is a slice of the large buffer of one read.
            var forwarded = new DatagramPacket(datagram.content().copy(), destination);
            delayedDatagrams.add(new DelayedDatagram(dueNanos, receivedCount++, forwarded));
            if (delayedDatagrams.size() == 1) {
                loop.activateQueue(this);
            }
        }
    }

    @Override
    public boolean deliverDueData(long nowNanos) {
        while (!delayedDatagrams.isEmpty() && delayedDatagrams.element().dueNanos() <= nowNanos) {
            var _ = channel.write(delayedDatagrams.remove().datagram());
        }
        channel.flush();
        return !delayedDatagrams.isEmpty();
    }

    private void refreshAddresses(long nowNanos) {
        if (nowNanos - addressExpiryNanos >= 0) {
            addressExpiryNanos = nowNanos + ADDRESS_LIFETIME_NANOS;
            addressesByNode.clear();
            nodesByPeerPort
                    .get()
                    .forEach((port, node) ->
                            addressesByNode.put(node, new InetSocketAddress(InetAddress.getLoopbackAddress(), port)));
        }
    }
}
