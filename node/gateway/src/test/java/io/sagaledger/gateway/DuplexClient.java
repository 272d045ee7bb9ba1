package io.sagaledger.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** One streamed request over HTTP/1.1 or HTTP/2 with prior knowledge. The JDK's client supports neither full duplex nor the latter. */
@SuppressWarnings("FutureReturnValueIgnored")
final class DuplexClient extends SimpleChannelInboundHandler<HttpObject> {
    private static final String END_OF_RESPONSE = "";

    private final HttpRequest request;
    private final Channel channel;
    private final BlockingQueue<String> lines = new LinkedBlockingQueue<>();
    private final ByteArrayOutputStream partialLine = new ByteArrayOutputStream();

    DuplexClient(EventLoopGroup eventLoops, InetSocketAddress address, boolean http2, HttpRequest request) {
        this.request = request;
        Channel connection = new Bootstrap()
                .group(eventLoops)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel newChannel) {
                        if (http2) {
                            newChannel
                                    .pipeline()
                                    .addLast(
                                            Http2FrameCodecBuilder.forClient()
                                                    .gracefulShutdownTimeoutMillis(0)
                                                    .build(),
                                            new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
                        } else {
                            newChannel.pipeline().addLast(new HttpClientCodec());
                        }
                    }
                })
                .connect(address)
                .syncUninterruptibly()
                .channel();
        channel = http2
                ? new Http2StreamChannelBootstrap(connection)
                        .handler(new Http2StreamFrameToHttpObjectCodec(false))
                        .open()
                        .syncUninterruptibly()
                        .getNow()
                : connection;
        channel.pipeline().addLast(this);
        channel.writeAndFlush(request);
    }

    static HttpRequest createRequest(HttpMethod method, String uri, String token) {
        HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, uri);
        request.headers().set(HttpHeaderNames.HOST, "localhost").set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
        HttpUtil.setTransferEncodingChunked(request, true);
        return request;
    }

    void writeJson(String text) {
        channel.writeAndFlush(
                new DefaultHttpContent(Unpooled.copiedBuffer(GatewayTestBase.toJson(text), StandardCharsets.UTF_8)));
    }

    void endRequest() {
        channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
    }

    void stopReading() {
        channel.config().setAutoRead(false);
    }

    void resumeReading() {
        channel.config().setAutoRead(true);
    }

    void cancelRequest() {
        channel.close().syncUninterruptibly();
    }

    /** Returns the next line after checking it against the OpenAPI file, or null at the regular end of the response. */
    JsonNode readLine() throws InterruptedException, IOException {
        String line = lines.take();
        if (line.equals(END_OF_RESPONSE)) {
            return null;
        }
        JsonNode value = GatewayTestBase.MAPPER.readTree(line);
        OpenApiValidator.checkResponse(
                request.method().name(), URI.create(request.uri()).getPath(), 200, "application/x-ndjson", value);
        return value;
    }

    String readRawLine() throws InterruptedException {
        return lines.take();
    }

    List<JsonNode> readRemainingLines() throws InterruptedException, IOException {
        List<JsonNode> values = new ArrayList<>();
        for (JsonNode value = readLine(); value != null; value = readLine()) {
            values.add(value);
        }
        return values;
    }

    int countRemainingLines(String substring) throws InterruptedException {
        int lineCount = 0;
        for (String line = lines.take(); !line.equals(END_OF_RESPONSE); line = lines.take()) {
            lineCount += line.contains(substring) ? 1 : 0;
        }
        return lineCount;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpContent content) {
            for (byte value : ByteBufUtil.getBytes(content.content())) {
                partialLine.write(value);
                if (value == '\n') {
                    lines.add(partialLine.toString(StandardCharsets.UTF_8));
                    partialLine.reset();
                }
            }
        }
        if (message instanceof LastHttpContent) {
            lines.add(END_OF_RESPONSE);
        }
    }
}
