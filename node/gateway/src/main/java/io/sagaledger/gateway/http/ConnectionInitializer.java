package io.sagaledger.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.group.ChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerUpgradeHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http2.CleartextHttp2ServerUpgradeHandler;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ServerUpgradeCodec;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ApplicationProtocolNegotiationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.EventExecutor;
import io.sagaledger.gateway.GatewayConfig;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** Builds the pipeline of an accepted connection: TLS with ALPN, or cleartext with HTTP/2 by upgrade or prior knowledge. */
public final class ConnectionInitializer extends ChannelInitializer<Channel> {
    /** Fits a multi-account read of 1,000 ids of 16 digits with percent-encoded commas. */
    static final int MAX_HEAD_BYTES = 32 << 10;

    private final GatewayConfig config;
    private final ChannelGroup connections;
    private final Map<EventExecutor, LoopServices> services;
    private final AtomicLong unsentBytes = new AtomicLong();

    /** The objects that the connections of one event loop share. */
    public record LoopServices(FlushQueue flushQueue, RequestHandler requestHandler) {}

    public ConnectionInitializer(
            GatewayConfig config, ChannelGroup connections, Map<EventExecutor, LoopServices> services) {
        this.config = config;
        this.connections = connections;
        this.services = services;
    }

    @Override
    protected void initChannel(Channel channel) {
        Connection connection =
                new Connection(channel, Objects.requireNonNull(services.get(channel.eventLoop())), unsentBytes);
        if (connections.size() >= config.limits().maxConnections()) {
            connection.close();
            return;
        }
        connections.add(channel);
        connection.startIdleTimer(config.limits().idleTimeoutMillis());
        SslContext sslContext = config.sslContext();
        if (sslContext == null) {
            channel.pipeline().addLast(createCleartextNegotiator(connection));
        } else {
            channel.pipeline().addLast(sslContext.newHandler(channel.alloc()), createAlpnNegotiator(connection));
        }
        channel.pipeline().addLast(new Http1Handler(connection), connection);
    }

    private CleartextHttp2ServerUpgradeHandler createCleartextNegotiator(Connection connection) {
        int maxBodyBytes = config.limits().maxBodyBytes();
        HttpServerCodec http1Codec = createHttp1Codec();
        Http2Handler http2Handler = Http2Handler.create(connection);
        HttpServerUpgradeHandler.UpgradeCodecFactory codecFactory =
                protocol -> AsciiString.contentEquals(Http2CodecUtil.HTTP_UPGRADE_PROTOCOL_NAME, protocol)
                        ? new Http2ServerUpgradeCodec(http2Handler)
                        : null;
        HttpServerUpgradeHandler upgradeHandler = new HttpServerUpgradeHandler(http1Codec, codecFactory, maxBodyBytes) {
            // An upgrade buffers the whole request, so a streamed or large request stays on HTTP/1.1.
            @Override
            protected boolean shouldHandleUpgradeRequest(HttpRequest request) {
                return request.decoderResult().isSuccess()
                        && !HttpUtil.isTransferEncodingChunked(request)
                        && !HttpUtil.is100ContinueExpected(request)
                        && HttpUtil.getContentLength(request, 0L) <= maxBodyBytes;
            }
        };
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
        };
    }

    private static HttpServerCodec createHttp1Codec() {
        return new HttpServerCodec(
                new HttpDecoderConfig().setMaxInitialLineLength(MAX_HEAD_BYTES).setMaxHeaderSize(MAX_HEAD_BYTES));
    }
}
