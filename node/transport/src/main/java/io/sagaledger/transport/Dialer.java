package io.sagaledger.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.resolver.NoopAddressResolverGroup;
import io.sagaledger.transport.session.SegmentLimit;
import java.net.InetSocketAddress;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Opens connections to peers: TCP, then the optional proxy tunnel, then optional TLS, then the handshake. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Dialer {
    private static final String PROXY_NODE_HEADER = "Sagaledger-Node";
    /** Below the kernel's SYN backoff, so that the end of a partition is noticed within this time. */
    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

    private static final WriteBufferWaterMark WRITE_BUFFER_BYTES = new WriteBufferWaterMark(512 << 10, 1 << 20);

    private final TransportConfig config;
    private final EventLoop eventLoop;
    private final DatagramEndpoint endpoint;
    private final IntFunction<InetSocketAddress> peerAddresses;

    Dialer(
            TransportConfig config,
            EventLoop eventLoop,
            DatagramEndpoint endpoint,
            IntFunction<InetSocketAddress> peerAddresses) {
        this.config = config;
        this.eventLoop = eventLoop;
        this.endpoint = endpoint;
        this.peerAddresses = peerAddresses;
    }

    String getNodeName(int node) {
        return config.getNodeName(node);
    }

    Handshake createHandshake(int node) {
        return Handshake.createRandom(config, node);
    }

    IdleTimeout startIdleTimeout(Runnable action) {
        return new IdleTimeout(eventLoop, config.silenceTimeoutMillis(), action);
    }

    /** Starts the session on a connection whose {@code handshake} was accepted. */
    OutboundSession createSession(
            Channel channel,
            Handshake handshake,
            ConnectionType type,
            BiConsumer<OutboundConnection.Failure, String> onFailed) {
        int node = handshake.destinationNode();
        boolean wideArea =
                type != ConnectionType.HEARTBEAT && config.wideAreaPeers().test(node);
        return new OutboundSession(config, channel, endpoint, handshake, wideArea, onFailed);
    }

    /** Connects and sends {@code handshake}. {@code handler} receives the acceptor's records. */
    ChannelFuture dialPeer(Handshake handshake, SegmentLimit segmentLimit, ChannelHandler handler) {
        int node = handshake.destinationNode();
        InetSocketAddress proxyAddress = config.proxyAddresses().apply(node).orElse(null);
        ChannelFuture connected = new Bootstrap()
                .group(eventLoop)
                .channelFactory(EventLoops.createSocketFactory())
                .resolver(proxyAddress == null ? BackgroundResolver.INSTANCE : NoopAddressResolverGroup.INSTANCE)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITE_BUFFER_BYTES)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        EventLoops.limitSegmentSize(channel, segmentLimit);
                        addHandlers(channel, node, proxyAddress, handler);
                    }
                })
                .connect(peerAddresses.apply(node));
        return connected.addListener(_ -> {
            Channel channel = connected.channel();
            if (connected.isSuccess()) {
                channel.writeAndFlush(StreamRecord.encode(StreamRecord.HANDSHAKE, handshake.encode(), channel.alloc()));
            }
        });
    }

    private void addHandlers(
            Channel channel, int node, @Nullable InetSocketAddress proxyAddress, ChannelHandler handler) {
        ChannelPipeline pipeline = channel.pipeline();
        if (proxyAddress != null) {
            HttpHeaders headers = new DefaultHttpHeaders().set(PROXY_NODE_HEADER, getNodeName(config.node()));
            HttpProxyHandler tunnel = new HttpProxyHandler(proxyAddress, headers);
            tunnel.setConnectTimeoutMillis(config.silenceTimeoutMillis());
            pipeline.addLast(tunnel);
        }
        if (config.tls() != null) {
            pipeline.addLast(PeerAuthentication.selectTls(config.tls(), channel)
                    .createDialerHandler(channel.alloc(), getNodeName(node)));
        }
        pipeline.addLast(new StreamRecordDecoder(), handler);
    }
}
