package io.sagaledger.bench.client;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import io.sagaledger.bench.cluster.Node;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Sends each request as its own HTTP/2 stream. A request beyond the server's limits waits for a later flush. */
final class Http2Connection extends ExchangeConnection implements Http2ClientCodec.ResponseListener {
    private final AsciiString scheme;
    private final List<AsciiString> otherHeaders = new ArrayList<>();
    private final Http2ClientCodec codec = new Http2ClientCodec(this);

    Http2Connection(Node node, ClientConfig config, boolean keepRawBody, Listener listener) {
        super(node, config, keepRawBody, listener);
        scheme = AsciiString.of(node.url().getScheme());
    }

    @Override
    void addHandlers(ChannelPipeline pipeline) {
        pipeline.addLast(codec);
    }

    @Override
    void writeBufferedRequests(Channel connectedChannel) {
        if (!codec.canOpenStream()) {
            return;
        }
        try {
            while (!bufferedRequests.isEmpty() && codec.canOpenStream()) {
                BufferedRequest request = bufferedRequests.remove();
                requestBuilder.buildRequest(request);
                codec.encodeRequest(request.exchange(), createHeaders(request.exchange()), requestBuilder.getBody());
            }
            var _ = connectedChannel.writeAndFlush(codec.drainRequests(connectedChannel.alloc()));
        } catch (Http2Exception exception) {
            closeAfterFailure(exception);
        }
    }

    @Override
    public void onContent(HttpExchange exchange, ByteBuf content, boolean endOfStream) {
        try {
            readContent(exchange, content, endOfStream);
        } catch (IOException | RuntimeException exception) {
            closeAfterFailure(exception);
        }
    }

    @Override
    public void onReset(HttpExchange exchange) {
        deliverToAll(exchange, new Result());
    }

    @Override
    public void onGoAway() {
        close();
    }

    private Http2Headers createHeaders(HttpExchange exchange) {
        otherHeaders.clear();
        addHeader(HttpHeaderNames.AUTHORIZATION, authorization);
        if (requestBuilder.hasBody()) {
            addHeader(HttpHeaderNames.CONTENT_TYPE, requestBuilder.getContentType());
        }
        if (exchange.isBatch()) {
            addHeader(
                    HttpHeaderNames.CONTENT_LENGTH,
                    AsciiString.of(Integer.toString(requestBuilder.getBody().getLength())));
        }
        AsciiString key = requestBuilder.getIdempotencyKey();
        if (key != null) {
            addHeader(HttpRequestBuilder.IDEMPOTENCY_KEY, key);
        }
        return ReadOnlyHttp2Headers.clientHeaders(
                false,
                requestBuilder.getMethod().asciiName(),
                new AsciiString(requestBuilder.getPath().toString().getBytes(StandardCharsets.ISO_8859_1), false),
                scheme,
                authority,
                otherHeaders.toArray(AsciiString[]::new));
    }

    private void addHeader(AsciiString name, AsciiString value) {
        otherHeaders.add(name);
        otherHeaders.add(value);
    }
}
