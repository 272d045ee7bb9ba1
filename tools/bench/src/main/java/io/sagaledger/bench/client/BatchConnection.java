package io.sagaledger.bench.client;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.sagaledger.bench.cluster.Node;
import java.io.IOException;
import java.util.List;

/** Keeps one chunked {@code POST /v1/batch} open, and streams request and result lines over it. */
final class BatchConnection extends Connection {
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    private final DefaultHttpRequest requestHead;
    private final boolean keepRawBody;
    private final JsonBuffer output = new JsonBuffer();
    private final BatchLineEncoder encoder = new BatchLineEncoder(output);
    private final JsonLineReader input = new JsonLineReader();

    BatchConnection(Node node, ClientConfig config, boolean keepRawBody, Listener listener) {
        super(node, listener);
        this.keepRawBody = keepRawBody;
        requestHead = new DefaultHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.POST, config.includeSteps() ? "/v1/batch?steps=true" : "/v1/batch");
        requestHead
                .headers()
                .set(HttpHeaderNames.HOST, node.url().getAuthority())
                .set(HttpHeaderNames.AUTHORIZATION, "Bearer " + config.token())
                .set(HttpHeaderNames.CONTENT_TYPE, HttpRequestBuilder.NDJSON);
        HttpUtil.setTransferEncodingChunked(requestHead, true);
    }

    @Override
    void addHandlers(ChannelPipeline pipeline) {
        pipeline.addLast(
                new HttpRequestEncoder(),
                new HttpResponseDecoder(new HttpDecoderConfig().setMaxChunkSize(MAX_CHUNK_BYTES)),
                new ResponseHandler());
    }

    @Override
    void bufferRequest(long index, Operation operation) {
        encoder.encodeRequest(operation.getRequest());
        output.endLine();
    }

    @Override
    void bufferBatch(long firstIndex, List<? extends Operation> operations) {
        for (int offset = 0; offset < operations.size(); offset++) {
            bufferRequest(firstIndex + offset, operations.get(offset));
        }
    }

    @Override
    boolean hasBufferedRequests() {
        return output.getLength() > 0;
    }

    @Override
    void writeBufferedRequests(Channel connectedChannel) {
        var _ = connectedChannel.writeAndFlush(new DefaultHttpContent(output.drainToByteBuf(connectedChannel.alloc())));
    }

    private void readContent(ByteBuf content) throws IOException {
        input.appendBytes(content);
        while (input.hasNextLine()) {
            queueResult(ResultParser.readBatchLine(input, keepRawBody));
        }
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<HttpObject> {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            var _ = context.writeAndFlush(requestHead);
            context.fireChannelActive();
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws IOException {
            if (message instanceof HttpResponse response && response.status().code() != Result.OK) {
                throw new IllegalStateException("POST /v1/batch answered status=" + response.status());
            }
            if (message instanceof HttpContent content) {
                readContent(content.content());
            }
            if (message instanceof LastHttpContent) {
                close();
            }
        }
    }
}
