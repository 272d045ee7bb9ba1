package io.sagaledger.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.group.ChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerUpgradeHandler;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.CleartextHttp2ServerUpgradeHandler;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ServerUpgradeCodec;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ApplicationProtocolNegotiationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.EventExecutor;
import io.sagaledger.gateway.Gateway;
import io.sagaledger.gateway.GatewayConfig;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds the pipeline of an accepted connection: TLS with ALPN, or cleartext with HTTP/2 by upgrade or prior knowledge. */
public final class ConnectionInitializer extends ChannelInitializer<Channel> {
    /** Fits a multi-account read of 1,000 ids of 16 digits with percent-encoded commas. */
    static final int MAX_HEAD_BYTES = 32 << 10;

    /** The state of an idle connection in Netty and in the gateway. */
    private static final int CONNECTION_BYTES = 16 << 10;

    private static final int TLS_ENGINE_BYTES = 48 << 10;

    private final GatewayConfig config;
    private final ChannelGroup connections;
    private final ConnectionShares shares;
    private final Map<EventExecutor, LoopServices> services;
    private volatile @Nullable AcceptLimiter acceptLimiter;

    /** The objects that the connections of one event loop share. */
    public record LoopServices(
            FlushQueue flushQueue,
            AnonymousMemory anonymousMemory,
            RequestHandler requestHandler,
            InterruptionMonitor interruptions) {}

    public ConnectionInitializer(
            GatewayConfig config, ChannelGroup connections, Map<EventExecutor, LoopServices> services) {
        this.config = config;
        this.connections = connections;
        this.shares = new ConnectionShares(config.limits().maxConnections());
        this.services = services;
    }

    /** Returns the handler of the listening socket, whose closing also stops the timers of all event loops. */
    public ChannelHandler createListenerHandler() {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel listener) {
                LoopServices own = Objects.requireNonNull(services.get(listener.eventLoop()));
                var limiter = new AcceptLimiter(
                        listener, (long) config.limits().maxConnections() + Gateway.MAX_EXCESS_CONNECTIONS);
                acceptLimiter = limiter;
                listener.config().setRecvByteBufAllocator(ArrivalTracker.createAcceptAllocator());
                listener.pipeline().addLast(new ArrivalTracker(own.interruptions()), limiter);
                var _ = listener.closeFuture()
                        .addListener(_ -> services.values()
                                .forEach(loop -> loop.interruptions().close()));
            }
        };
    }

    @Override
    protected void initChannel(Channel channel) {
        AcceptLimiter limiter = acceptLimiter;
        if (limiter != null) {
            var _ = channel.closeFuture().addListener(_ -> limiter.recordClose());
        }
        Connection connection = new Connection(
                channel, Objects.requireNonNull(services.get(channel.eventLoop())), config.memoryBudget(), shares);
        shares.addConnection(connection);
        var _ = channel.closeFuture().addListener(_ -> shares.removeConnection(connection));
        connections.add(channel);
        connection.startIdleTimer(config.limits().idleTimeoutMillis());
        SslContext sslContext =
                config.sslContext() == null ? null : config.sslContext().get();
        Http1Handler http1Handler = new Http1Handler(connection);
        channel.pipeline().addLast(connection.getArrivals());
        if (sslContext != null) {
            channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
        }
        channel.pipeline()
                .addLast(
                        connection.getThrottle(),
                        sslContext == null
                                ? createCleartextNegotiator(connection, http1Handler)
                                : createAlpnNegotiator(connection),
                        http1Handler,
                        connection);
        connection.getMemory().addBufferBytes(CONNECTION_BYTES + (sslContext == null ? 0 : TLS_ENGINE_BYTES));
    }

    private CleartextHttp2ServerUpgradeHandler createCleartextNegotiator(
            Connection connection, Http1Handler http1Handler) {
        int maxBodyBytes = Math.min(config.limits().maxBodyBytes(), Http2CodecUtil.DEFAULT_WINDOW_SIZE);
        HttpServerCodec http1Codec = createHttp1Codec();
        Http2Handler http2Handler = Http2Handler.create(connection);
        HttpServerUpgradeHandler.UpgradeCodecFactory codecFactory =
                protocol -> AsciiString.contentEquals(Http2CodecUtil.HTTP_UPGRADE_PROTOCOL_NAME, protocol)
                        ? new Http2ServerUpgradeCodec(http2Handler)
                        : null;
        HttpServerUpgradeHandler upgradeHandler = new HttpServerUpgradeHandler(http1Codec, codecFactory, maxBodyBytes) {
            // An upgrade buffers the whole request, so one with a streamed, large or anonymous body stays on HTTP/1.1.
            @Override
            protected boolean shouldHandleUpgradeRequest(HttpRequest request) {
                RequestHead head = RequestHead.of(request);
                return head.violation() == null
                        && request.protocolVersion().equals(HttpVersion.HTTP_1_1)
                        && http1Handler.isIdle()
                        && !request.headers().contains(HttpHeaderNames.EXPECT)
                        && (head.contentLength() == 0
                                || (head.contentLength() > 0
                                        && head.contentLength() <= maxBodyBytes
                                        && connection.getRequestHandler().isAuthenticated(head.authorization())));
            }
        };
        // Each component retains a whole read buffer.
        upgradeHandler.setMaxCumulationBufferComponents(2);
        return new CleartextHttp2ServerUpgradeHandler(http1Codec, upgradeHandler, http2Handler);
    }

    private static ApplicationProtocolNegotiationHandler createAlpnNegotiator(Connection connection) {
        return new ApplicationProtocolNegotiationHandler(ApplicationProtocolNames.HTTP_1_1) {
            @Override
            protected void configurePipeline(ChannelHandlerContext context, String protocol) {
                boolean http2 = protocol.equals(ApplicationProtocolNames.HTTP_2);
                context.pipeline()
                        .addAfter(context.name(), null, http2 ? Http2Handler.create(connection) : createHttp1Codec());
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                connection.exceptionCaught(context, cause);
            }

            // Netty would log a warning for each connection that any caller opens and closes.
            @Override
            protected void handshakeFailure(ChannelHandlerContext context, Throwable cause) {
                connection.exceptionCaught(context, cause);
            }
        };
    }

    private static HttpServerCodec createHttp1Codec() {
        return new HttpServerCodec(new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_HEAD_BYTES)
                .setMaxHeaderSize(MAX_HEAD_BYTES)
                .setHeadersFactory(new BoundedHeadersFactory())
                .setTrailersFactory(new BoundedHeadersFactory()));
    }

    /** Returns whether closing {@code channel} would truncate or lose a response. Any thread may call it. */
    public static boolean hasUnsentResponses(Channel channel) {
        Connection connection = channel.pipeline().get(Connection.class);
        return connection != null && connection.hasUnsentResponses();
    }
}
