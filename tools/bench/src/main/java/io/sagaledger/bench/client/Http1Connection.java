package io.sagaledger.bench.client;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import io.sagaledger.bench.cluster.Node;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends one HTTP/1.1 request at a time. */
final class Http1Connection extends ExchangeConnection {
    private final Consumer<Http1Connection> idleListener;
    private @Nullable HttpExchange exchange;

    /** {@code idleListener} is called after each complete response. */
    Http1Connection(
            Node node,
            ClientConfig config,
            boolean keepRawBody,
            Listener listener,
            Consumer<Http1Connection> idleListener) {
        super(node, config, keepRawBody, listener);
        this.idleListener = idleListener;
    }

    @Override
    void addHandlers(ChannelPipeline pipeline) {
        pipeline.addLast(new HttpRequestEncoder(), new HttpResponseDecoder(), new ResponseHandler());
    }

    @Override
    void writeBufferedRequests(Channel connectedChannel) {
        BufferedRequest buffered = bufferedRequests.remove();
        exchange = buffered.exchange();
        requestBuilder.buildRequest(buffered);
        var request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                requestBuilder.getMethod(),
                requestBuilder.getPath().toString(),
                requestBuilder.getBody().drainToByteBuf(connectedChannel.alloc()));
        request.headers().add(HttpHeaderNames.HOST, authority).add(HttpHeaderNames.AUTHORIZATION, authorization);
        if (request.content().isReadable()) {
            request.headers().add(HttpHeaderNames.CONTENT_TYPE, requestBuilder.getContentType());
            HttpUtil.setContentLength(request, request.content().readableBytes());
        }
        AsciiString key = requestBuilder.getIdempotencyKey();
        if (key != null) {
            request.headers().add(HttpRequestBuilder.IDEMPOTENCY_KEY, key);
        }
        var _ = connectedChannel.writeAndFlush(request);
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<HttpObject> {
        private boolean keepAlive;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws IOException {
            if (exchange == null || message.decoderResult().isFailure()) {
                close();
                return;
            }
            if (message instanceof HttpResponse response) {
                exchange.status = response.status().code();
                keepAlive = HttpUtil.isKeepAlive(response);
            }
            if (message instanceof HttpContent content) {
                readContent(exchange, content.content(), content instanceof LastHttpContent);
            }
            if (message instanceof LastHttpContent) {
                exchange = null;
                if (keepAlive) {
                    idleListener.accept(Http1Connection.this);
                } else {
                    close();
                }
            }
        }
    }
}
