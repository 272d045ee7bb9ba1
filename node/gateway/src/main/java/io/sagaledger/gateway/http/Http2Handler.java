package io.sagaledger.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerUpgradeHandler;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2LocalFlowController;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import java.nio.channels.ClosedChannelException;
import org.jspecify.annotations.Nullable;

/** Turns HTTP/2 streams into exchanges. It listens to frames directly, which avoids a channel and pipeline per request. */
@SuppressWarnings("FutureReturnValueIgnored") // Connection.trackWrite observes each write.
final class Http2Handler extends Http2ConnectionHandler {
    /** A transfer occupies its stream for several WAN round trips, so the usual limit of 100 would allow 400 requests/s. */
    private static final int MAX_CONCURRENT_STREAMS = 16_384;

    /** A stream starts with the protocol's window of 64 KiB, and gets this one only after authentication. */
    private static final int ENLARGED_WINDOW_BYTES = 1 << 20;

    /** Netty refills a window once half of it is consumed, so up to 16 paused batches do not block the other streams. */
    private static final int CONNECTION_WINDOW_BYTES = 32 << 20;

    /** Within this period, a client may cancel every stream once, as it does when its requests time out. */
    private static final int RESET_PERIOD_SECONDS = 10;

    private final Connection clientConnection;
    private final Http2Connection.PropertyKey exchangeKey;
    private final Http2FrameBuffer frames;
    private boolean completingRead;

    /** Starts the request that upgraded the connection, until the client's preface arrives. */
    private @Nullable Runnable upgradedRequest;

    private Http2Handler(
            Http2ConnectionDecoder decoder,
            Http2ConnectionEncoder encoder,
            Http2Settings settings,
            Connection clientConnection) {
        super(decoder, encoder, settings);
        this.clientConnection = clientConnection;
        this.exchangeKey = connection().newKey();
        // The builder does not expose the frame writer's HPACK encoder, but that is its own configuration object.
        this.frames = new Http2FrameBuffer(
                (Http2HeadersEncoder) encoder.configuration().headersConfiguration());
        FrameListener listener = new FrameListener();
        decoder.frameListener(listener);
        connection().addListener(listener);
    }

    static Http2Handler create(Connection connection) {
        return new HandlerBuilder(connection).build();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) throws Exception {
        clientConnection.getThrottle().limitOutput();
        context.pipeline().addBefore(context.name(), null, frames);
        super.handlerAdded(context);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        completingRead = true;
        try {
            super.channelReadComplete(context);
        } finally {
            completingRead = false;
        }
    }

    /** Netty flushes after each read. Those frames share a write with the results of the same iteration of the event loop instead. */
    @Override
    public void flush(ChannelHandlerContext context) {
        if (completingRead) {
            clientConnection.scheduleFlush();
        } else {
            super.flush(context);
        }
    }

    /** Netty would visit every open stream for queued content, and a bank has thousands that wait for their payees' banks. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) throws Http2Exception {
        if (context.channel().isWritable()) {
            clientConnection.scheduleFlush();
        }
        encoder().flowController().channelWritabilityChanged();
        context.fireChannelWritabilityChanged();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
        if (event instanceof HttpServerUpgradeHandler.UpgradeEvent upgrade) {
            FullHttpRequest request = upgrade.upgradeRequest();
            RequestHead head = RequestHead.of(request);
            ByteBuf content = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(request.content()));
            Http2Stream stream = connection().stream(Http2CodecUtil.HTTP_UPGRADE_STREAM_ID);
            // The JDK's client can misread a large response that arrives while it switches the protocol.
            upgradedRequest = () -> startExchange(context, stream, head, false).receiveContent(content, true);
        }
        super.userEventTriggered(context, event);
    }

    private Exchange startExchange(
            ChannelHandlerContext context, Http2Stream stream, RequestHead head, boolean flowControlled) {
        Exchange exchange = new Http2Exchange(context, stream, head, flowControlled);
        stream.setProperty(exchangeKey, exchange);
        clientConnection.getRequestHandler().onRequest(exchange);
        return exchange;
    }

    private @Nullable Exchange findExchange(@Nullable Http2Stream stream) {
        return stream == null ? null : stream.getProperty(exchangeKey);
    }

    private static final class HandlerBuilder
            extends AbstractHttp2ConnectionHandlerBuilder<Http2Handler, HandlerBuilder> {
        private final Connection clientConnection;

        HandlerBuilder(Connection clientConnection) {
            this.clientConnection = clientConnection;
        }

        @Override
        protected Http2Handler build() {
            Http2Connection state = new DefaultHttp2Connection(true);
            state.remote()
                    .flowController(
                            new DefaultHttp2RemoteFlowController(state, new UniformStreamByteDistributor(state)));
            connection(state);
            initialSettings(new Http2Settings()
                    .maxConcurrentStreams(MAX_CONCURRENT_STREAMS)
                    .maxHeaderListSize(ConnectionInitializer.MAX_HEAD_BYTES));
            decoderEnforceMaxRstFramesPerWindow(MAX_CONCURRENT_STREAMS, RESET_PERIOD_SECONDS);
            gracefulShutdownTimeoutMillis(0);
            return super.build();
        }

        @Override
        protected Http2Handler build(
                Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
            return new Http2Handler(decoder, encoder, settings, clientConnection);
        }
    }

    private final class FrameListener extends Http2EventAdapter {
        @Override
        public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
            Http2LocalFlowController flowController = decoder().flowController();
            Http2Stream connectionStream = connection().connectionStream();
            int incrementBytes = CONNECTION_WINDOW_BYTES - flowController.initialWindowSize(connectionStream);
            if (incrementBytes > 0) {
                flowController.incrementWindowSize(connectionStream, incrementBytes);
            }
            Runnable request = upgradedRequest;
            if (request != null) {
                upgradedRequest = null;
                request.run();
            }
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
                boolean endStream) {
            onHeadersRead(context, streamId, headers, padding, endStream);
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context, int streamId, Http2Headers headers, int padding, boolean endStream) {
            Http2Stream stream = connection().stream(streamId);
            Exchange exchange = findExchange(stream);
            if (exchange == null) {
                exchange = startExchange(context, stream, RequestHead.of(headers, endStream), true);
            }
            exchange.receiveContent(Unpooled.EMPTY_BUFFER, endStream);
        }

        /** Returns only the padding to the flow-control window; the exchange returns the data when it is processed. */
        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
            Exchange exchange = findExchange(connection().stream(streamId));
            if (exchange == null) {
                return data.readableBytes() + padding;
            }
            exchange.receiveContent(data, endOfStream);
            return padding;
        }

        @Override
        public void onStreamClosed(Http2Stream stream) {
            Exchange exchange = findExchange(stream);
            if (exchange != null) {
                exchange.terminateExchange();
            }
        }
    }

    private final class Http2Exchange extends Exchange {
        private final ChannelHandlerContext context;
        private final Http2Stream stream;
        /** False for an upgrade request, whose body arrived over HTTP/1.1. */
        private final boolean flowControlled;

        Http2Exchange(ChannelHandlerContext context, Http2Stream stream, RequestHead head, boolean flowControlled) {
            super(clientConnection, head);
            this.context = context;
            this.stream = stream;
            this.flowControlled = flowControlled;
        }

        @Override
        void writeContinue() {
            Http2Headers headers = new DefaultHttp2Headers(false).status(HttpResponseStatus.CONTINUE.codeAsText());
            encoder().writeHeaders(context, stream.id(), headers, 0, false, connection.trackWrite(0));
        }

        /** Unlike a body, headers do not wait for the client's flow-control window. */
        @Override
        void writeRefusal() {
            Http2Headers headers = new DefaultHttp2Headers(false)
                    .status(HttpResponseStatus.TOO_MANY_REQUESTS.codeAsText())
                    .addInt(HttpHeaderNames.RETRY_AFTER, 1);
            encoder().writeHeaders(context, stream.id(), headers, 0, true, connection.trackWrite(0));
            if (getHead().contentLength() != 0 && !isRequestEnded()) {
                resetStream(context, stream.id(), Http2Error.NO_ERROR.code(), connection.trackWrite(0));
            }
        }

        @Override
        int getInputWindowBytes(boolean enlarged) {
            return enlarged ? ENLARGED_WINDOW_BYTES : Http2CodecUtil.DEFAULT_WINDOW_SIZE;
        }

        @Override
        public void enlargeInputWindow() {
            long contentLength = getHead().contentLength();
            if (!stream.state().remoteSideOpen()
                    || (contentLength != RequestHead.UNKNOWN_LENGTH && contentLength <= getInputWindowBytes(false))) {
                return;
            }
            try {
                decoder()
                        .flowController()
                        .incrementWindowSize(stream, ENLARGED_WINDOW_BYTES - getInputWindowBytes(false));
                connection.scheduleFlush();
            } catch (Http2Exception exception) {
                onError(context, false, exception);
            }
        }

        @Override
        void writeResponse(ResponseHead responseHead, ByteBuf body, ChannelPromise promise) {
            writeHeaders(responseHead);
            writeStreamContent(getHead().method().equals("HEAD") ? body.clear() : body, true, promise);
        }

        @Override
        void writeStreamHead(ResponseHead responseHead) {
            writeHeaders(responseHead);
            connection.scheduleFlush();
        }

        private void writeHeaders(ResponseHead responseHead) {
            try {
                frames.writeHeaders(stream.id(), responseHead.http2Headers());
                stream.headersSent(false);
            } catch (Http2Exception exception) {
                onError(context, true, exception);
            }
        }

        @Override
        void writeStreamContent(ByteBuf content, boolean last, ChannelPromise promise) {
            var payload = new Http2Payload(Http2Handler.this, frames, stream, content, last, promise);
            // The flow controller would never release content of a stream that a failed write of its headers has
            // closed.
            if (stream.state().localSideOpen()) {
                encoder().flowController().addFlowControlled(stream, payload);
            } else {
                payload.discardContent(new ClosedChannelException());
            }
        }

        @Override
        void onContentQueued() {
            // The stream's flow-control window bounds the queue.
        }

        @Override
        void onContentConsumed(int byteCount, boolean queueEmpty) {
            try {
                if (flowControlled && decoder().flowController().consumeBytes(stream, byteCount)) {
                    connection.scheduleFlush();
                }
            } catch (Http2Exception exception) {
                onError(context, false, exception);
            }
        }

        @Override
        public void abortResponse() {
            if (stream.state() != Http2Stream.State.CLOSED) {
                // After a complete response, NO_ERROR only asks the client to stop sending (RFC 9113, section 8.1).
                Http2Error error = stream.state().localSideOpen() ? Http2Error.INTERNAL_ERROR : Http2Error.NO_ERROR;
                resetStream(context, stream.id(), error.code(), connection.trackWrite(0));
            }
        }
    }
}
