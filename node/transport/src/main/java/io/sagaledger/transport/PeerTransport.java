package io.sagaledger.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.sagaledger.transport.session.SessionLimits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges frames with the other nodes of a cluster, on one event loop. A frame arrives intact and, except on
 * {@link Lane#HEARTBEAT}, at most once and in the order of its lane. It is lost if its session fails or its send queue is full,
 * and can be reordered across sessions. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The keepalive task ends with the event loop.
public final class PeerTransport implements AutoCloseable {
    private static final long MAINTENANCE_INTERVAL_MILLIS = 100;
    private static final int RECEIVE_BUFFER_BYTES = 256 << 10;
    /** Limits how long one busy connection delays the others. */
    private static final int MAX_READS_PER_POLL = 4;

    private final TransportConfig config;
    private final EventLoopGroup group;
    private final EventLoop eventLoop;
    private final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();
    private final Map<Integer, PeerConnections> peers = new ConcurrentHashMap<>();
    private final DatagramEndpoint endpoint = new DatagramEndpoint();
    private final Dialer dialer;

    private final BulkPacer bulkPacer = new BulkPacer(System.nanoTime());

    private volatile @Nullable Acceptor acceptor;

    private final LongAdder sentFrameCount = new LongAdder();
    private final LongAdder sentBytes = new LongAdder();
    private final LongAdder droppedFrameCount = new LongAdder();

    /**
     * The totals and the current state of all links.
     *
     * @param sentFrameCount the frames that entered a send queue
     * @param droppedFrameCount the frames that did not, because it was full or the peer unknown
     * @param lossyPeerCount the peers to which data travels as datagrams, because packets were lost recently
     * @param datagramBlockedPeerCount the connected peers in other sites that no full-size datagram reaches
     * @param streamBlockedPeerCount the peers that only datagrams reach
     * @param streamTimeoutCount the connections that were replaced because they delivered nothing
     */
    public record Metrics(
            long sentFrameCount,
            long sentBytes,
            long droppedFrameCount,
            long lossyPeerCount,
            long datagramBlockedPeerCount,
            long streamBlockedPeerCount,
            long streamTimeoutCount) {}

    /** Takes ownership of {@code group}, and uses one of its event loops. */
    public PeerTransport(TransportConfig config, EventLoopGroup group) {
        this.config = config;
        this.group = group;
        eventLoop = group.next();
        dialer = new Dialer(config, eventLoop, endpoint, node -> Objects.requireNonNull(addresses.get(node)));
        eventLoop.scheduleWithFixedDelay(
                this::maintainConnections,
                MAINTENANCE_INTERVAL_MILLIS,
                MAINTENANCE_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    private void maintainConnections() {
        Acceptor listener = acceptor;
        peers.values().forEach(peer -> peer.maintainConnections(listener != null));
        if (listener != null) {
            listener.closeUntrustedSessions();
        }
        long[] queueDelayNanos = peers.entrySet().stream()
                .filter(peer -> config.wideAreaPeers().test(peer.getKey()))
                .map(peer -> peer.getValue().getLink(ConnectionType.INTERACTIVE))
                .filter(link -> link.getPeerDescription() != null)
                .mapToLong(link -> link.getStatus().queueDelayNanos())
                .sorted()
                .toArray();
        bulkPacer.adjustRate(queueDelayNanos.length == 0 ? 0 : queueDelayNanos[(queueDelayNanos.length - 1) / 2]);
    }

    /** Starts accepting connections, and datagrams on the same port, and returns the bound address. */
    public InetSocketAddress startListening(InetSocketAddress address, FrameReceiver receiver) throws IOException {
        acceptor = new Acceptor(config, endpoint, receiver);
        ChannelFuture bound = new ServerBootstrap()
                .group(group)
                .channelFactory(EventLoops.createListenerFactory())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new FixedRecvByteBufAllocator(RECEIVE_BUFFER_BYTES).maxMessagesPerRead(MAX_READS_PER_POLL))
                .childHandler(acceptor)
                .bind(address);
        InetSocketAddress boundAddress = awaitBinding(bound, "TCP", address);
        ChannelFuture datagrams =
                EventLoops.createDatagramBootstrap(group).handler(endpoint).bind(boundAddress);
        awaitBinding(datagrams, "UDP", boundAddress);
        return boundAddress;
    }

    private static InetSocketAddress awaitBinding(ChannelFuture bound, String protocol, InetSocketAddress address)
            throws IOException {
        if (!bound.awaitUninterruptibly().isSuccess()) {
            throw new IOException(
                    "cannot listen for peers on %s (%s): %s"
                            .formatted(address, protocol, bound.cause().getMessage()),
                    bound.cause());
        }
        return (InetSocketAddress) bound.channel().localAddress();
    }

    /** Adds a peer or changes its address. An unresolved {@code address} is resolved at each connection attempt. */
    public void setPeerAddress(int node, InetSocketAddress address) {
        InetSocketAddress previous = addresses.put(node, address);
        PeerConnections peer =
                peers.computeIfAbsent(node, _ -> new PeerConnections(config, dialer, eventLoop, bulkPacer, node));
        if (previous != null && !previous.equals(address)) {
            eventLoop.execute(peer::closeConnections);
        }
    }

    /** Closes the connections to {@code node} and drops later frames for it. */
    public void removePeer(int node) {
        PeerConnections peer = peers.remove(node);
        if (peer != null) {
            eventLoop.execute(peer::closeConnections);
        }
    }

    /** Queues {@code payload}, which must not change afterwards, without blocking. */
    public void sendFrame(int node, Lane lane, int worker, byte[] payload) {
        if (payload.length > SessionLimits.MAX_FRAME_BYTES) {
            throw new IllegalArgumentException(
                    "payload length=%d exceeds %d".formatted(payload.length, SessionLimits.MAX_FRAME_BYTES));
        }
        PeerConnections peer = peers.get(node);
        if (peer != null && peer.enqueueFrame(new OutboundFrame(lane, worker, payload))) {
            sentFrameCount.increment();
            sentBytes.add(payload.length);
        } else {
            droppedFrameCount.increment();
        }
    }

    /** Returns whether {@code node} has acknowledged a frame or a keepalive within the silence timeout. */
    public boolean isConnected(int node) {
        return findPeerDescription(node).isPresent();
    }

    /** Returns the {@link TransportConfig#description} of the process that runs {@code node}, while it is connected. */
    public Optional<byte[]> findPeerDescription(int node) {
        return Optional.ofNullable(peers.get(node))
                .map(peer -> peer.getLink(ConnectionType.INTERACTIVE).getPeerDescription());
    }

    /** Returns the bytes in all send queues. */
    public long getQueuedBytes() {
        return streamLinks().mapToLong(OutboundLink::getQueuedBytes).sum();
    }

    /** Makes each present send queue drop further frames while it holds {@code limitBytes}. */
    public void limitQueues(long limitBytes) {
        streamLinks().forEach(link -> link.limitQueue(limitBytes));
    }

    private Stream<OutboundLink> streamLinks() {
        return peers.values().stream()
                .flatMap(peer -> Stream.of(ConnectionType.values()).map(peer::getLink));
    }

    /** Returns the peers whose links lose packets, and have no datagrams to repair that without a round trip. */
    public Set<Integer> getPeersWithUnrepairedLoss() {
        return peers.entrySet().stream()
                .filter(peer -> peer.getValue().hasUnrepairedLoss())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Returns the peers that have a session to this node, which they open before they listen themselves. */
    public Set<Integer> getDialingPeers() {
        Acceptor listener = acceptor;
        return listener == null ? Set.of() : listener.getSourceNodes();
    }

    /** Returns the estimate of the bandwidth to other sites that new entries and requests leave. */
    public long getSpareBytesPerSecond() {
        return bulkPacer.getBytesPerSecond();
    }

    public Metrics getMetrics() {
        return new Metrics(
                sentFrameCount.sum(),
                sentBytes.sum(),
                droppedFrameCount.sum(),
                peers.values().stream().filter(PeerConnections::isLossy).count(),
                peers.values().stream()
                        .filter(PeerConnections::isDatagramPathBlocked)
                        .count(),
                peers.values().stream().filter(PeerConnections::isStreamBlocked).count(),
                peers.values().stream()
                        .mapToLong(PeerConnections::getTimeoutCount)
                        .sum());
    }

    @Override
    public void close() {
        EventLoops.shutDownGroup(group);
    }
}
