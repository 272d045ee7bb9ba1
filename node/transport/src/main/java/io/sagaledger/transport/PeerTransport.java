package io.sagaledger.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Exchanges frames with the other nodes of a cluster, on one event loop thread. A frame arrives intact and at most once. It is
 * lost if its connection fails or its send queue is full, and can be reordered across a reconnection. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The keepalive task ends with the event loop.
public final class PeerTransport implements AutoCloseable {
    private static final int RECEIVE_BUFFER_BYTES = 256 << 10;
    /** Limits how long one busy connection delays the others. */
    private static final int MAX_READS_PER_POLL = 4;

    private final TransportConfig config;
    private final EventLoopGroup group;
    private final EventLoop eventLoop;
    private final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();
    /** Each peer's links, indexed by the ordinal of their lane. */
    private final Map<Integer, List<OutboundLink>> links = new ConcurrentHashMap<>();

    private final Dialer dialer;
    /** Only the shard lane carries traffic to a number of peers that grows with the cluster. */
    private final WritePacer shardPacer;

    private final LongAdder sentFrameCount = new LongAdder();
    private final LongAdder sentBytes = new LongAdder();
    private final LongAdder droppedFrameCount = new LongAdder();

    /** Counts the frames that entered a send queue, and those dropped because it was full or the peer unknown. */
    public record Metrics(long sentFrameCount, long sentBytes, long droppedFrameCount) {}

    public PeerTransport(TransportConfig config, LongSupplier pollIntervalNanos) {
        this.config = config;
        group = EventLoops.createGroup("peer-io", 1, pollIntervalNanos);
        eventLoop = group.next();
        dialer = new Dialer(config, eventLoop, node -> Objects.requireNonNull(addresses.get(node)));
        shardPacer = new WritePacer(eventLoop, config.shardWriteIntervalNanos());
        long intervalMillis = config.getKeepaliveIntervalMillis();
        eventLoop.scheduleWithFixedDelay(
                this::maintainConnections, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    }

    /** Starts accepting connections and returns the bound address. */
    public InetSocketAddress startListening(InetSocketAddress address, FrameReceiver receiver) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(group)
                .channelFactory(EventLoops.createListenerFactory())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new FixedRecvByteBufAllocator(RECEIVE_BUFFER_BYTES).maxMessagesPerRead(MAX_READS_PER_POLL))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        addInboundHandlers(channel, receiver);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen for peers on %s: %s"
                            .formatted(address, bound.cause().getMessage()),
                    bound.cause());
        }
        return (InetSocketAddress) bound.channel().localAddress();
    }

    /** Adds a peer or changes its address. An unresolved {@code address} is resolved at each connection attempt. */
    public void setPeerAddress(int node, InetSocketAddress address) {
        InetSocketAddress previous = addresses.put(node, address);
        List<OutboundLink> peerLinks = links.computeIfAbsent(node, this::createLinks);
        if (previous != null && !previous.equals(address)) {
            eventLoop.execute(() -> peerLinks.forEach(OutboundLink::closeConnection));
        }
    }

    /** Closes the connections to {@code node} and drops later frames for it. */
    public void removePeer(int node) {
        List<OutboundLink> peerLinks = links.remove(node);
        if (peerLinks != null) {
            eventLoop.execute(() -> peerLinks.forEach(OutboundLink::closeConnection));
        }
    }

    /** Queues {@code payload}, which must not change afterwards, without blocking. */
    public void sendFrame(int node, Lane lane, int worker, byte[] payload) {
        if (payload.length > Frame.MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(
                    "payload length=%d exceeds %d".formatted(payload.length, Frame.MAX_PAYLOAD_BYTES));
        }
        List<OutboundLink> peerLinks = links.get(node);
        if (peerLinks != null && peerLinks.get(lane.ordinal()).enqueueFrame(new Frame(worker, payload))) {
            sentFrameCount.increment();
            sentBytes.add(payload.length);
        } else {
            droppedFrameCount.increment();
        }
    }

    /** Returns whether {@code node} has confirmed a frame or a keepalive within the silence timeout. */
    public boolean isConnected(int node) {
        List<OutboundLink> peerLinks = links.get(node);
        return peerLinks != null && peerLinks.get(Lane.SHARD.ordinal()).isEstablished();
    }

    public Metrics getMetrics() {
        return new Metrics(sentFrameCount.sum(), sentBytes.sum(), droppedFrameCount.sum());
    }

    @Override
    public void close() {
        EventLoops.shutDownGroup(group);
    }

    private List<OutboundLink> createLinks(int node) {
        return Arrays.stream(Lane.values())
                .map(lane ->
                        new OutboundLink(dialer, eventLoop, lane == Lane.SHARD ? shardPacer : eventLoop, node, lane))
                .toList();
    }

    private void addInboundHandlers(Channel channel, FrameReceiver receiver) {
        if (config.tls() != null) {
            channel.pipeline().addLast(config.tls().createAcceptorHandler(channel.alloc()));
        }
        channel.pipeline()
                .addLast(
                        new ReadTimeoutHandler(config.silenceTimeoutMillis(), TimeUnit.MILLISECONDS),
                        new FrameDecoder(),
                        new InboundConnection(config, receiver));
    }

    private void maintainConnections() {
        links.values().forEach(peerLinks -> peerLinks.forEach(OutboundLink::maintainConnection));
    }
}
