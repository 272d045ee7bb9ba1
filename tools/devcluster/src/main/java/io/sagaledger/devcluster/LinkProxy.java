package io.sagaledger.devcluster;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.UnixChannelOption;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.EventExecutor;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.transport.EventLoops;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * An HTTP CONNECT proxy and UDP relay on loopback that delays, limits and cuts the links between the nodes of a local cluster. A
 * PUT request replaces the set of cut links, or the links' condition. The proxy outlives the commands, so it runs the nodes' throttles too.
 */
public final class LinkProxy implements AutoCloseable {
    static final String CUT_LINKS_PATH = "/cut-links";
    static final String CONDITION_PATH = "/condition";
    static final String THROTTLE_PATH = "/throttle";

    /** A delay starts when the proxy reads the bytes, so polling at intervals can only lengthen it. */
    private static final long STREAM_TICK_NANOS = 500_000;

    /** Each thread wakes up at every tick, so there are no more than the traffic needs. */
    private static final int NODES_PER_THREAD = 8;

    private static final int MAX_CONTROL_BYTES = 1 << 20;
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(2 << 20, 4 << 20);

    private final ProxiedLinks links;
    private final ProcessThrottler throttler = new ProcessThrottler();
    private final Supplier<Map<Integer, String>> nodesByPeerPort;
    private final EventLoopGroup eventLoops;
    private final Map<EventExecutor, PollingLoop> pollingLoops = new HashMap<>();

    /** Separate, so that heartbeats do not wait for busy connections. */
    private final EventLoopGroup relayLoops;

    private final Channel listener;

    LinkProxy(int port, NetworkProfile network, int nodeCount, Supplier<Map<Integer, String>> nodesByPeerPort) {
        links = new ProxiedLinks(network);
        this.nodesByPeerPort = nodesByPeerPort;
        int threadCount = Math.clamp(
                Math.min(Runtime.getRuntime().availableProcessors() / 6, Math.ceilDiv(nodeCount, NODES_PER_THREAD)),
                1,
                4);
        eventLoops = EventLoops.createGroup("link-proxy", threadCount);
        eventLoops.forEach(eventLoop -> pollingLoops.put(eventLoop, new PollingLoop(eventLoop, STREAM_TICK_NANOS)));
        listener = new ServerBootstrap()
                .group(eventLoops)
                .channelFactory(EventLoops.createListenerFactory())
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        new HttpServerCodec(),
                                        new HttpObjectAggregator(MAX_CONTROL_BYTES),
                                        new RequestHandler());
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), port)
                .syncUninterruptibly()
                .channel();
        // The kernel assigns each sender to one of the sockets, so a link's datagrams keep their order.
        int relayCount = Epoll.isAvailable() ? Math.ceilDiv(threadCount, 2) : 1;
        relayLoops = EventLoops.createGroup("datagram-relay", relayCount);
        for (int index = 0; index < relayCount; index++) {
            EventLoops.createDatagramBootstrap(relayLoops)
                    .option(UnixChannelOption.SO_REUSEPORT, relayCount > 1 ? true : null)
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            channel.pipeline().addLast(new DatagramRelay(channel, links, nodesByPeerPort));
                        }
                    })
                    .bind(listener.localAddress())
                    .syncUninterruptibly();
        }
    }

    /** Serves the local cluster in the directory {@code arguments[0]} until the process is stopped. */
    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        ClusterOptions options = ClusterOptions.readFrom(directory);
        PeerPorts ports = new PeerPorts(directory);
        try (LinkProxy proxy = new LinkProxy(
                options.getProxyPort(),
                options.network(),
                NodeIds.SITE_COUNT * options.nodesPerSite(),
                ports::getNodesByPort)) {
            proxy.listener.closeFuture().syncUninterruptibly();
        }
    }

    int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    ProxiedLinks getLinks() {
        return links;
    }

    @Override
    public void close() {
        throttler.close();
        EventLoops.shutDownGroup(relayLoops);
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private void openTunnel(Channel dialer, Link link, int port) {
        dialer.config().setAutoRead(false);
        new Bootstrap()
                .group(dialer.eventLoop())
                .channelFactory(EventLoops.createSocketFactory())
                .option(ChannelOption.AUTO_READ, false)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(InetAddress.getLoopbackAddress(), port)
                .addListener((ChannelFutureListener) connection -> {
                    if (!connection.isSuccess() || !dialer.isActive()) {
                        var _ = connection.channel().close();
                        respondAndClose(dialer, HttpResponseStatus.BAD_GATEWAY);
                        return;
                    }
                    var _ = dialer.writeAndFlush(
                            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK));
                    while (dialer.pipeline().last() != null) {
                        dialer.pipeline().removeLast();
                    }
                    // The dialer announces its limit for both directions.
                    int maxSegmentBytes = dialer instanceof EpollSocketChannel socket
                            ? (int) socket.tcpInfo().sndMss()
                            : Integer.MAX_VALUE;
                    addPipe(dialer, connection.channel(), link, maxSegmentBytes);
                    addPipe(connection.channel(), dialer, new Link(link.to(), link.from()), maxSegmentBytes);
                });
    }

    private void addPipe(Channel source, Channel target, Link link, int maxSegmentBytes) {
        PollingLoop loop = Objects.requireNonNull(pollingLoops.get(source.eventLoop()));
        source.pipeline().addLast(new DelayedPipe(loop, source, target, links.getLink(link), maxSegmentBytes));
        source.config()
                .setAllocator(PooledByteBufAllocator.DEFAULT)
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2048, 16 << 10, 512 << 10))
                .setWriteBufferWaterMark(WATER_MARK)
                .setAutoRead(true);
    }

    private void applyFault(String path, String body) throws IOException {
        if (path.equals(CONDITION_PATH)) {
            links.assignCondition(ClusterFile.MAPPER.readValue(body, LinkCondition.Assignment.class));
        } else if (path.equals(THROTTLE_PATH)) {
            throttler.applyThrottle(ClusterFile.MAPPER.readValue(body, Throttle.class));
        } else {
            links.setCutLinks(Set.of(ClusterFile.MAPPER.readValue(body, Link[].class)));
        }
    }

    private static void respondAndClose(Channel channel, HttpResponseStatus status) {
        channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status))
                .addListener(ChannelFutureListener.CLOSE);
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) throws IOException {
            if (request.method().equals(HttpMethod.PUT)) {
                applyFault(request.uri(), request.content().toString(StandardCharsets.UTF_8));
                respondAndClose(context.channel(), HttpResponseStatus.OK);
                return;
            }
            int port = URI.create("tcp://" + request.uri()).getPort();
            String fromNode = request.headers().get("Sagaledger-Node", "");
            Map<Integer, String> nodes = nodesByPeerPort.get();
            String toNode = nodes.get(port);
            if (request.method().equals(HttpMethod.CONNECT) && toNode != null && nodes.containsValue(fromNode)) {
                openTunnel(context.channel(), new Link(fromNode, toNode), port);
            } else {
                respondAndClose(context.channel(), HttpResponseStatus.FORBIDDEN);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
