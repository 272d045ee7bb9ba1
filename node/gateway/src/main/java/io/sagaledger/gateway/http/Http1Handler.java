package io.sagaledger.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Turns HTTP/1.1 messages into exchanges. Pipelined requests are served one after another. */
@SuppressWarnings("FutureReturnValueIgnored") // Connection.trackWrite observes each write.
final class Http1Handler extends ChannelDuplexHandler {
    /** The decoded form of the requests in one slice of input. */
    private static final int PIPELINED_REQUESTS_BYTES = 32 * InputThrottle.SLICE_BYTES;

    private final Connection connection;
    private final Channel channel;
    /** Bounded, because no more input is decoded while a message waits here. */
    private final ArrayDeque<HttpObject> queuedMessages = new ArrayDeque<>();

    private @Nullable Http1Exchange current;
    private boolean contentQueued;
    private boolean resetsOnClose;

    Http1Handler(Connection connection) {
        this.connection = connection;
        this.channel = connection.getChannel();
    }

    /** Returns whether every earlier request has its response. */
    boolean isIdle() {
        return queuedMessages.isEmpty() && (current == null || current.responseSent);
    }

    /** A reset bypasses TLS, whose closing message would mark the body as complete. */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        (resetsOnClose ? context.pipeline().firstContext() : context).close(promise);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpObject httpObject) {
            queuedMessages.add(httpObject);
            processMessages();
        } else {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        queuedMessages.forEach(ReferenceCountUtil::release);
        queuedMessages.clear();
        if (current != null) {
            current.terminateExchange();
        }
        context.fireChannelInactive();
    }

    private void processMessages() {
        while (!queuedMessages.isEmpty() && (current == null || !current.isRequestEnded() || current.responseSent)) {
            HttpObject message = queuedMessages.remove();
            try {
                processMessage(message);
            } finally {
                ReferenceCountUtil.release(message);
            }
        }
        if (!queuedMessages.isEmpty()) {
            connection.getArrivals().recordPipelining();
            connection.getMemory().recordBufferUsage(PIPELINED_REQUESTS_BYTES);
        }
        updateThrottle();
    }

    private void processMessage(HttpObject message) {
        if (message instanceof HttpRequest request) {
            startExchange(request);
        } else if (message.decoderResult().isFailure()) {
            // A truncated body must not be executed as if it were complete.
            refuseMalformedBody(String.valueOf(message.decoderResult().cause().getMessage()));
            return;
        }
        if (message instanceof HttpContent content && current != null) {
            current.receiveContent(content.content(), content instanceof LastHttpContent);
        }
    }

    private void refuseMalformedBody(String cause) {
        if (current == null || current.isResponseStarted()) {
            connection.close();
        } else {
            current.keepAlive = false;
            connection.getRequestHandler().onViolation(current, HttpViolation.ofMalformedRequest(cause));
        }
    }

    private void startExchange(HttpRequest request) {
        if (current != null) {
            current.terminateExchange();
        }
        current = new Http1Exchange(connection, request);
        connection.getRequestHandler().onRequest(current);
    }

    /**
     * nginx takes a reset of a TLS connection for the end of the body, so only chunks show it a truncation. It decodes them, and its
     * HTTP/1.0 requests have {@code Connection: close}, which only HTTP/1.1 defines.
     */
    private boolean needsChunksDespiteHttp10(HttpRequest request) {
        return channel.pipeline().get(SslHandler.class) != null
                && request.headers().containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE, true);
    }

    private void updateThrottle() {
        connection.getThrottle().setPaused(!queuedMessages.isEmpty() || contentQueued);
    }

    private final class Http1Exchange extends Exchange {
        private final boolean supportsChunks;
        private boolean keepAlive;
        private boolean responseSent;

        Http1Exchange(Connection connection, HttpRequest request) {
            super(connection, RequestHead.of(request));
            boolean isHttp10 = request.protocolVersion().equals(HttpVersion.HTTP_1_0);
            supportsChunks = !isHttp10 || needsChunksDespiteHttp10(request);
            keepAlive = !isHttp10 && request.decoderResult().isSuccess() && HttpUtil.isKeepAlive(request);
        }

        @Override
        void writeContinue() {
            channel.write(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE),
                    connection.trackWrite(0));
        }

        @Override
        void writeRefusal() {
            connection.close();
        }

        @Override
        int getInputWindowBytes(boolean enlarged) {
            return InputThrottle.SLICE_BYTES;
        }

        @Override
        public void enlargeInputWindow() {
            // The window is in the socket's receive buffer, which the kernel sizes.
        }

        @Override
        void writeResponse(ResponseHead responseHead, ByteBuf body, ChannelPromise promise) {
            HttpResponse response = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(responseHead.status()), body);
            setHeaders(response, responseHead);
            response.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
            writeLastMessage(response, promise);
        }

        @Override
        void writeStreamHead(ResponseHead responseHead) {
            HttpResponse response =
                    new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(responseHead.status()));
            setHeaders(response, responseHead);
            HttpUtil.setTransferEncodingChunked(response, supportsChunks);
            if (!supportsChunks) {
                // A regular close would mark the body as complete. With this, the kernel resets the connection instead,
                // also after a crash.
                setResetOnClose(true);
            }
            channel.write(response, connection.trackWrite(0));
        }

        @Override
        void writeStreamContent(ByteBuf content, boolean last, ChannelPromise promise) {
            if (last) {
                writeLastMessage(new DefaultLastHttpContent(content), promise);
            } else {
                channel.write(new DefaultHttpContent(content), promise);
            }
        }

        private void setHeaders(HttpResponse response, ResponseHead responseHead) {
            response.headers().set(HttpHeaderNames.CONTENT_TYPE, responseHead.contentType());
            responseHead.extraHeaders().forEach(response.headers()::set);
            // A body that is never sent cannot be told from the next request.
            keepAlive &= !isAwaitingContinue();
            HttpUtil.setKeepAlive(response, keepAlive);
        }

        private void writeLastMessage(HttpObject message, ChannelPromise promise) {
            channel.write(message, promise.addListener(write -> {
                getMemory().releaseRetainedBytes();
                if (!supportsChunks && write.isSuccess()) {
                    setResetOnClose(false);
                }
                if (!keepAlive || !write.isSuccess()) {
                    closeAfterRequest();
                    return;
                }
                responseSent = true;
                if (!queuedMessages.isEmpty()) {
                    channel.eventLoop().execute(Http1Handler.this::processMessages);
                }
            }));
        }

        private void setResetOnClose(boolean enabled) {
            resetsOnClose = enabled;
            if (channel.isOpen()) {
                channel.config().setOption(ChannelOption.SO_LINGER, enabled ? 0 : -1);
            }
        }

        /** Closing a socket with unread input resets it, which can destroy the response before the client reads it. */
        private void closeAfterRequest() {
            if (!isRequestEnded() && channel instanceof DuplexChannel duplexChannel) {
                duplexChannel.shutdownOutput();
            } else {
                connection.close();
            }
        }

        @Override
        void onContentQueued() {
            contentQueued = true;
            updateThrottle();
        }

        @Override
        void onContentConsumed(int byteCount, boolean queueEmpty) {
            if (contentQueued && queueEmpty) {
                contentQueued = false;
                updateThrottle();
            }
        }

        @Override
        public void abortResponse() {
            connection.close();
        }
    }
}
