package io.sagaledger.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Turns HTTP/1.1 messages into exchanges. Pipelined requests are served one after another. */
@SuppressWarnings("FutureReturnValueIgnored") // Connection.trackWrite observes each write.
final class Http1Handler extends ChannelInboundHandlerAdapter {
    private final Connection connection;
    private final Channel channel;
    /** Bounded, because the socket is not read while a message waits here. */
    private final ArrayDeque<HttpObject> queuedMessages = new ArrayDeque<>();

    private @Nullable Http1Exchange current;
    private boolean contentQueued;

    Http1Handler(Connection connection) {
        this.connection = connection;
        this.channel = connection.getChannel();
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
            current.close();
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
        updateAutoRead();
    }

    private void processMessage(HttpObject message) {
        if (message instanceof HttpRequest request) {
            startExchange(request);
        } else if (message.decoderResult().isFailure()) {
            // A truncated body must not be executed as if it were complete.
            connection.close();
            return;
        }
        if (message instanceof HttpContent content && current != null) {
            current.receiveContent(content.content(), content instanceof LastHttpContent);
        }
    }

    private void startExchange(HttpRequest request) {
        Http1Exchange exchange = new Http1Exchange(connection, request);
        current = exchange;
        if (request.decoderResult().isFailure()) {
            connection
                    .getRequestHandler()
                    .onMalformedRequest(
                            exchange,
                            String.valueOf(request.decoderResult().cause().getMessage()));
            return;
        }
        if (HttpUtil.is100ContinueExpected(request)) {
            channel.write(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE),
                    connection.trackWrite(0));
        }
        connection.getRequestHandler().onRequest(exchange);
    }

    private void updateAutoRead() {
        boolean read = queuedMessages.isEmpty() && !contentQueued;
        if (channel.config().isAutoRead() != read) {
            channel.config().setAutoRead(read);
        }
    }

    private final class Http1Exchange extends Exchange {
        private final boolean supportsChunks;
        private final boolean keepAlive;
        private boolean responseSent;

        Http1Exchange(Connection connection, HttpRequest request) {
            super(connection, RequestHead.of(request));
            supportsChunks = !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
            keepAlive = supportsChunks && request.decoderResult().isSuccess() && HttpUtil.isKeepAlive(request);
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
            HttpUtil.setKeepAlive(response, keepAlive);
        }

        private void writeLastMessage(HttpObject message, ChannelPromise promise) {
            channel.write(message, promise.addListener(write -> {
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
            updateAutoRead();
        }

        @Override
        void onContentConsumed(int byteCount, boolean queueEmpty) {
            if (contentQueued && queueEmpty) {
                contentQueued = false;
                updateAutoRead();
            }
        }

        @Override
        public void abortResponse() {
            connection.close();
        }
    }
}
