package io.sagaledger.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response, independent of the HTTP version and confined to one event loop. The request body is
 * queued, under the transport's flow control, until a listener is set and while reading is paused.
 */
public abstract class Exchange {
    /** How long the rest of a request is discarded after its response, so that the client can read the response. */
    private static final long DISCARD_TIMEOUT_MILLIS = 5_000;

    final Connection connection;
    private final RequestHead head;
    private final ArrayDeque<ByteBuf> queuedContent = new ArrayDeque<>(0);
    private @Nullable ExchangeListener listener;
    private @Nullable Future<?> discardTimer;
    private long unsentBytes;
    private boolean paused;
    private boolean requestEnded;
    private boolean requestEndDelivered;
    private boolean idleTimeoutSuspended;
    private boolean closed;

    Exchange(Connection connection, RequestHead head) {
        this.connection = connection;
        this.head = head;
    }

    abstract void writeResponse(ResponseHead responseHead, ByteBuf body, ChannelPromise promise);

    abstract void writeStreamHead(ResponseHead responseHead);

    abstract void writeStreamContent(ByteBuf content, boolean last, ChannelPromise promise);

    /** Reports that request content is queued, so the transport must stop reading. */
    abstract void onContentQueued();

    /** Reports that {@code byteCount} bytes of request content were processed or discarded. */
    abstract void onContentConsumed(int byteCount, boolean queueEmpty);

    /** Terminates the exchange in a way that the client cannot mistake for a complete response. */
    public abstract void abortResponse();

    public final RequestHead getHead() {
        return head;
    }

    public final boolean isClosed() {
        return closed;
    }

    /** Returns the bytes of streamed content that the socket has not accepted yet. */
    public final long getUnsentBytes() {
        return unsentBytes;
    }

    /** Returns the unsent response bytes of all connections of the gateway. */
    public final long getGatewayUnsentBytes() {
        return connection.getGatewayUnsentBytes();
    }

    public final ByteBuf allocateBuffer(int initialCapacity) {
        return connection.getChannel().alloc().ioBuffer(initialCapacity);
    }

    /** Sets the listener of an exchange that is not closed, and delivers the content that has arrived. */
    public final void setListener(ExchangeListener listener) {
        this.listener = listener;
        deliverQueuedInput();
    }

    public final void pauseReading() {
        paused = true;
    }

    public final void resumeReading() {
        if (paused) {
            paused = false;
            deliverQueuedInput();
        }
    }

    /** Keeps the connection open until the response ends, provided that the client reads what is written. */
    public final void suspendIdleTimeout() {
        if (!idleTimeoutSuspended && !closed) {
            idleTimeoutSuspended = true;
            connection.addWaitingExchanges(1);
        }
    }

    /** Sends a complete response, and takes ownership of {@code body}. */
    public final void sendResponse(ResponseHead responseHead, ByteBuf body) {
        if (closed) {
            body.release();
            return;
        }
        writeResponse(responseHead, body, connection.trackWrite(body.readableBytes()));
        onResponseEnd();
    }

    public final void startStream(ResponseHead responseHead) {
        if (!closed) {
            writeStreamHead(responseHead);
        }
    }

    /** Sends a part of a streamed response, and takes ownership of {@code content}. */
    public final void sendContent(ByteBuf content) {
        if (closed) {
            content.release();
            return;
        }
        int byteCount = content.readableBytes();
        unsentBytes += byteCount;
        ChannelPromise promise = connection.trackWrite(byteCount);
        // Write listeners run inside the transport's flush, which the exchange's listener must not reenter.
        promise.addListener(_ -> connection.getChannel().eventLoop().execute(() -> onContentSent(byteCount)));
        writeStreamContent(content, false, promise);
    }

    public final void endStream() {
        if (!closed) {
            writeStreamContent(Unpooled.EMPTY_BUFFER, true, connection.trackWrite(0));
            onResponseEnd();
        }
    }

    private void onContentSent(int byteCount) {
        unsentBytes -= byteCount;
        if (listener != null) {
            listener.onContentSent();
        }
    }

    void onResponseEnd() {
        if (!requestEnded) {
            discardTimer = connection
                    .getChannel()
                    .eventLoop()
                    .schedule(this::abortResponse, DISCARD_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        }
        close();
    }

    final boolean isRequestEnded() {
        return requestEnded;
    }

    /** Accepts a part of the request body. The caller keeps its reference to {@code content}. */
    final void receiveContent(ByteBuf content, boolean last) {
        connection.recordProgress();
        if (content.isReadable()) {
            queuedContent.add(content.retainedSlice());
        }
        requestEnded = last;
        if (last && discardTimer != null) {
            discardTimer.cancel(false);
        }
        deliverQueuedInput();
        if (!queuedContent.isEmpty()) {
            onContentQueued();
        }
    }

    /** Ends the listener's events and discards the rest of the request. */
    final void close() {
        if (closed) {
            return;
        }
        closed = true;
        if (idleTimeoutSuspended) {
            connection.addWaitingExchanges(-1);
        }
        ExchangeListener closedListener = listener;
        listener = null;
        deliverQueuedInput();
        if (closedListener != null) {
            closedListener.onClose();
        }
    }

    private void deliverQueuedInput() {
        while (!queuedContent.isEmpty() && (closed || (listener != null && !paused))) {
            ByteBuf content = queuedContent.remove();
            try {
                onContentConsumed(content.readableBytes(), queuedContent.isEmpty());
                if (listener != null) {
                    listener.onContent(content);
                }
            } finally {
                content.release();
            }
        }
        if (requestEnded && !requestEndDelivered && queuedContent.isEmpty() && listener != null) {
            requestEndDelivered = true;
            listener.onRequestEnd();
        }
    }
}
