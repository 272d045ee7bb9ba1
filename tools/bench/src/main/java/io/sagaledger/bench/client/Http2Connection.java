package io.sagaledger.bench.client;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.sagaledger.bench.cluster.Node;
import java.io.IOException;
import java.util.ArrayDeque;

/** Sends each operation as its own HTTP/2 stream. A request beyond the server's limits waits for a later flush. */
final class Http2Connection extends Connection implements Http2ClientCodec.ResponseListener {
    private record BufferedRequest(int streamId, ApiRequest request) {}

    private final JsonBuffer body = new JsonBuffer();
    private final Http2RequestEncoder encoder;
    private final Http2ClientCodec codec = new Http2ClientCodec(this);
    private final ArrayDeque<BufferedRequest> bufferedRequests = new ArrayDeque<>();

    Http2Connection(Node node, ClientConfig config, Listener listener) {
        super(node, listener);
        encoder = new Http2RequestEncoder(node.url(), config.token(), body);
    }

    @Override
    void addHandlers(ChannelPipeline pipeline) {
        pipeline.addLast(codec);
    }

    @Override
    void bufferRequest(long index, ApiRequest request) {
        // A client's stream ids are the odd numbers, in order.
        bufferedRequests.add(new BufferedRequest(Math.toIntExact(2 * index + 1), request));
    }

    @Override
    void writeBufferedRequests(Channel connectedChannel) {
        if (bufferedRequests.isEmpty() || !codec.canOpenStream()) {
            return;
        }
        try {
            while (!bufferedRequests.isEmpty() && codec.canOpenStream()) {
                BufferedRequest buffered = bufferedRequests.remove();
                Http2Headers headers = encoder.encodeRequest(buffered.request());
                codec.encodeRequest(buffered.streamId(), headers, body);
            }
            var _ = connectedChannel.writeAndFlush(codec.drainRequests(connectedChannel.alloc()));
        } catch (Http2Exception | IOException exception) {
            closeAfterFailure(exception);
        }
    }

    @Override
    public void onResponse(int streamId, int status, byte[] responseBody) {
        try {
            Result result =
                    status == Result.NO_RESPONSE ? new Result() : ResultParser.parseResponse(status, responseBody);
            deliverResult(streamId / 2, result, System.nanoTime());
        } catch (IOException | RuntimeException exception) {
            closeAfterFailure(exception);
        }
    }

    @Override
    public void onGoAway() {
        close();
    }
}
