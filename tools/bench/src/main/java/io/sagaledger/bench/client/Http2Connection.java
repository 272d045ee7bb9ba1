package io.sagaledger.bench.client;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.sagaledger.bench.cluster.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Sends each operation as its own HTTP/2 stream. It uses frames directly, which avoids a child channel per request. */
final class Http2Connection extends Connection {
    private static final int CONNECTION_WINDOW_BYTES = 64 << 20;

    private record BufferedRequest(int streamId, ApiRequest request) {}

    private record PartialResponse(int status, byte[] body) {}

    private final JsonBuffer body = new JsonBuffer();
    private final Http2RequestEncoder encoder;
    private final Http2ConnectionHandler handler;
    private final List<BufferedRequest> bufferedRequests = new ArrayList<>();
    private final IntObjectMap<PartialResponse> partialResponses = new IntObjectHashMap<>();

    Http2Connection(Node node, ClientConfig config, Listener listener) {
        super(node, listener);
        encoder = new Http2RequestEncoder(node.url(), config.token(), body);
        handler = new Http2ConnectionHandlerBuilder()
                .server(false)
                .encoderEnforceMaxConcurrentStreams(true)
                .gracefulShutdownTimeoutMillis(0)
                .frameListener(new ResponseListener())
                .build();
    }

    @Override
    void addHandlers(ChannelPipeline pipeline) {
        pipeline.addLast(handler);
    }

    @Override
    void bufferRequest(long index, ApiRequest request) {
        // A client's stream ids are the odd numbers, in order.
        bufferedRequests.add(new BufferedRequest(Math.toIntExact(2 * index + 1), request));
    }

    @Override
    void writeBufferedRequests(Channel connectedChannel) {
        ChannelHandlerContext context = connectedChannel.pipeline().context(handler);
        if (bufferedRequests.isEmpty() || context == null) {
            return;
        }
        for (BufferedRequest buffered : bufferedRequests) {
            Http2Headers headers = encoder.encodeRequest(buffered.request());
            boolean hasBody = body.getLength() > 0;
            var _ = handler.encoder()
                    .writeHeaders(context, buffered.streamId(), headers, 0, !hasBody, context.newPromise());
            if (hasBody) {
                var _ = handler.encoder()
                        .writeData(
                                context,
                                buffered.streamId(),
                                body.drainToByteBuf(context.alloc()),
                                0,
                                true,
                                context.newPromise());
            }
        }
        bufferedRequests.clear();
        connectedChannel.flush();
    }

    private void updateResponse(int streamId, PartialResponse response, boolean endOfStream) {
        if (!endOfStream) {
            partialResponses.put(streamId, response);
            return;
        }
        try {
            deliverResult(
                    streamId / 2, ResultParser.parseResponse(response.status(), response.body()), System.nanoTime());
        } catch (IOException | RuntimeException exception) {
            closeAfterFailure(exception);
        }
    }

    private final class ResponseListener extends Http2FrameAdapter {
        @Override
        public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
            var connectionStream = handler.connection().connectionStream();
            var flowController = handler.connection().local().flowController();
            flowController.incrementWindowSize(
                    connectionStream, CONNECTION_WINDOW_BYTES - flowController.initialWindowSize(connectionStream));
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers headers,
                int streamDependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean endOfStream) {
            int status = HttpResponseStatus.parseLine(headers.status()).code();
            updateResponse(streamId, new PartialResponse(status, new byte[0]), endOfStream);
        }

        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
            int byteCount = data.readableBytes();
            PartialResponse response = partialResponses.remove(streamId);
            if (response != null) {
                byte[] longerBody = Arrays.copyOf(response.body(), response.body().length + byteCount);
                data.getBytes(data.readerIndex(), longerBody, response.body().length, byteCount);
                updateResponse(streamId, new PartialResponse(response.status(), longerBody), endOfStream);
            }
            return byteCount + padding;
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
            partialResponses.remove(streamId);
            deliverResult(streamId / 2, new Result(), System.nanoTime());
        }

        @Override
        public void onGoAwayRead(ChannelHandlerContext context, int lastStreamId, long errorCode, ByteBuf debugData) {
            close();
        }
    }
}
