package io.sagaledger.bench.client;

import com.fasterxml.jackson.core.JacksonException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.sagaledger.bench.cluster.Node;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A long-lived {@code GET} over HTTP/1.1 whose response is NDJSON. It is opened again whenever it ends. Confined to one event loop. */
public final class LineStream {
    private static final int MAX_CHUNK_BYTES = 64 << 10;
    private static final long MIN_RETRY_DELAY_MILLIS = 100;
    private static final long MAX_RETRY_DELAY_MILLIS = 2_000;

    /** The consumer of a stream. */
    public interface Listener {
        /** Returns the path and query of the next attempt. */
        String getPath();

        /** Precedes the lines of each response. */
        void onOpen(Node node);

        /** Reads every complete line. */
        void readLines(JsonLineReader reader) throws IOException;
    }

    private final EventLoop eventLoop;
    private final ClientContext context;
    private final String token;
    private final Affinity affinity;
    private final Listener listener;
    private @Nullable Channel channel;
    private @Nullable Node node;
    private long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
    private boolean paused;
    private boolean stopped;
    private volatile boolean open;
    private volatile String lastFailure = "no response";

    /** Only the nodes of {@code affinity} are used. */
    public LineStream(EventLoop eventLoop, ClientContext context, String token, Affinity affinity, Listener listener) {
        this.eventLoop = eventLoop;
        this.context = context;
        this.token = token;
        this.affinity = affinity;
        this.listener = listener;
    }

    public void openStream() {
        if (stopped) {
            return;
        }
        Node selected = paused ? null : affinity.findReadyNode(context.health(), Operation.ANY_SITE);
        node = selected;
        if (selected == null) {
            scheduleAttempt();
            return;
        }
        channel = NodeChannels.openChannel(
                eventLoop,
                selected,
                context.cluster().getSslContext(ApplicationProtocolNames.HTTP_1_1),
                pipeline -> pipeline.addLast(
                        new HttpRequestEncoder(),
                        new HttpResponseDecoder(new HttpDecoderConfig().setMaxChunkSize(MAX_CHUNK_BYTES)),
                        new ResponseHandler(selected)),
                this::scheduleAttempt);
    }

    /** Returns why the stream is not open, or null if it is. Thread-safe. */
    public @Nullable String findFailure() {
        return open ? null : lastFailure;
    }

    /** A paused site resets no connection, so its streams are closed when it fails its health check. */
    public void closeIfUnhealthy() {
        if (node != null && context.health().failsHealthCheck(node)) {
            NodeChannels.closeChannel(channel);
        }
    }

    /** A paused stream is neither read nor opened again. */
    public void setPaused(boolean isPaused) {
        if (paused != isPaused && channel != null && channel.isRegistered()) {
            channel.config().setAutoRead(!isPaused);
        }
        paused = isPaused;
    }

    public void stopStream() {
        stopped = true;
        NodeChannels.closeChannel(channel);
    }

    private void scheduleAttempt() {
        open = false;
        channel = null;
        // The jitter keeps the streams of a lost node from reconnecting at once.
        var _ = eventLoop.schedule(
                this::openStream,
                ThreadLocalRandom.current().nextLong(retryDelayMillis, 2 * retryDelayMillis),
                TimeUnit.MILLISECONDS);
        retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_DELAY_MILLIS / 2);
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<HttpObject> {
        private final Node peer;
        private final JsonLineReader input = new JsonLineReader();
        private int status;

        ResponseHandler(Node peer) {
            this.peer = peer;
        }

        @Override
        public void channelActive(ChannelHandlerContext handlerContext) {
            var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, listener.getPath());
            request.headers()
                    .add(HttpHeaderNames.HOST, peer.url().getAuthority())
                    .add(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
            var _ = handlerContext.writeAndFlush(request);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext handlerContext, HttpObject message) throws IOException {
            if (message instanceof HttpResponse response) {
                status = response.status().code();
                if (status == Result.OK) {
                    open = true;
                    retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
                    listener.onOpen(peer);
                }
            }
            if (message instanceof HttpContent content) {
                input.appendBytes(content.content());
                if (status == Result.OK) {
                    listener.readLines(input);
                }
            }
            if (message instanceof LastHttpContent) {
                lastFailure = status == Result.OK
                        ? "the response ended"
                        : ResultParser.readResponse(status, input, false).toString();
                var _ = handlerContext.close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
            lastFailure = cause.toString();
            // Socket errors are expected under faults.
            if (cause instanceof JacksonException) {
                context.violationSink().accept("node=%s sent an invalid line: %s".formatted(peer.id(), cause));
            }
            var _ = handlerContext.close();
        }
    }
}
