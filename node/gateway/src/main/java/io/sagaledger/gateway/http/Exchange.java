package io.sagaledger.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.util.concurrent.Future;
import io.sagaledger.memory.MemoryBudget;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response, independent of the HTTP version and confined to one event loop. The request body is
 * queued, under the transport's flow control, until a listener is set and while reading is paused. Queued content and
 * unsent responses count in the request's {@link RequestMemory}.
 */
public abstract class Exchange {
    /** How long the rest of a request is discarded after its response, so that the client can read the response. */
    private static final long DISCARD_TIMEOUT_MILLIS = 5_000;

    /** The objects of one write that awaits the socket. */
    private static final int WRITE_OVERHEAD_BYTES = 512;

    private static final long KEEP_ALIVE_INTERVAL_MILLIS = 200;

    final Connection connection;
    private final RequestHead head;
    private final RequestMemory memory;
    private final ContentQueue queuedContent = new ContentQueue();
    private @Nullable Runnable closeAction;
    /** The head of a streamed response that {@link #startStream} has not written yet. */
    private @Nullable ResponseHead deferredHead;

    private @Nullable ExchangeListener listener;
    private @Nullable Future<?> discardTimer;
    private @Nullable Future<?> keepAliveTimer;
    private long unsentBytes;
    private long earliestArrivalNanos;
    private long reservedInputBytes;
    private boolean awaitingContinue;
    private boolean contentReceived;
    private boolean responseStarted;
    private boolean paused;
    private boolean requestEnded;
    private boolean requestEndDelivered;
    private boolean idleTimeoutSuspended;
    private boolean responseDue;
    private boolean closed;

    Exchange(Connection connection, RequestHead head) {
        this.connection = connection;
        this.head = head;
        this.earliestArrivalNanos = connection.getThrottle().getEarliestArrivalNanos();
        this.memory = new RequestMemory(connection.getMemory(), head);
        this.awaitingContinue = head.expectsContinue();
    }

    abstract void writeContinue();

    /** Refuses the request in a way that leaves nothing buffered, even if the client does not read. */
    abstract void writeRefusal();

    /** Returns how much content the client can send while none is consumed. */
    abstract int getInputWindowBytes(boolean enlarged);

    /** Lets the client send more content per round trip. Call it only if that content is consumed or has memory reserved. */
    public abstract void enlargeInputWindow();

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

    /** Returns the hash of the request's bearer token, or null if it has none. */
    public final @Nullable String findTokenHash() {
        return connection.getTokenHasher().findHash(head.authorization());
    }

    /** Returns whether the node was paused, or had no quorum, after the input that is being processed may have reached it. */
    public final boolean isInputStale() {
        return connection.getArrivals().getMonitor().wasInterruptedAfter(earliestArrivalNanos);
    }

    /** Returns whether requests of this connection wait for the responses to earlier ones. */
    public final boolean isPipelined() {
        return connection.getArrivals().isPipelined();
    }

    /** Returns how long the input that is being processed may have waited, if that was in a pipeline or through a recent stall of the event loop, and otherwise 0. */
    public final long getStallWaitNanos() {
        return isPipelined() || connection.getArrivals().getMonitor().wasStalledAfter(earliestArrivalNanos)
                ? System.nanoTime() - earliestArrivalNanos
                : 0;
    }

    public final boolean isClosed() {
        return closed;
    }

    /** Returns the bytes of streamed content that the socket has not accepted yet. */
    public final long getUnsentBytes() {
        return unsentBytes;
    }

    public final RequestMemory getMemory() {
        return memory;
    }

    /** Reserves the memory for all content that can arrive while reading is paused. A request must do so before it pauses. */
    public final boolean tryReserveInputWindow() {
        int enlargedBytes = getInputWindowBytes(true);
        // The window must leave the request room for its results.
        if (memory.getReservation().hasRoom(4L * enlargedBytes) && tryReserveInput(enlargedBytes)) {
            enlargeInputWindow();
            return true;
        }
        return tryReserveInput(getInputWindowBytes(false));
    }

    private boolean tryReserveInput(long contentBytes) {
        long missingBytes = ContentQueue.estimateBytes(contentBytes) - reservedInputBytes;
        if (missingBytes > 0 && !memory.tryRetainBytes(missingBytes)) {
            return false;
        }
        reservedInputBytes += Math.max(0, missingBytes);
        return true;
    }

    /** Sets what runs if the exchange closes before it has a listener. */
    public final void setCloseAction(Runnable closeAction) {
        this.closeAction = closeAction;
    }

    public final ByteBuf allocateBuffer(int initialCapacity) {
        return connection.getChannel().alloc().ioBuffer(initialCapacity);
    }

    /** Sets the listener of an exchange that is not closed, requests the content, and delivers what that has arrived. */
    public final void setListener(ExchangeListener listener) {
        this.listener = listener;
        closeAction = null;
        if (awaitingContinue && !closed) {
            awaitingContinue = false;
            writeContinue();
        }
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
        responseStarted = true;
        boolean hadNoEffect =
                head.method().equals("GET") || HttpStatusClass.CLIENT_ERROR.contains(responseHead.status());
        if (memory.tryRetainResponse(body.capacity(), hadNoEffect)) {
            writeResponse(responseHead, body, connection.trackWrite(body.readableBytes()));
            onResponseEnd();
        } else {
            body.release();
            writeRefusal();
            terminateExchange();
        }
    }

    /** Starts a streamed response to a request that has a participant. */
    public final void startStream(ResponseHead responseHead) {
        deferredHead = responseHead;
        // A client that receives the final status together with the 100 does not send its body.
        if (head.expectsContinue() && !contentReceived) {
            return;
        }
        // A proxy written in Go reads the end of a request body after it has sent the last byte.
        // If it has forwarded the response head by then, that read fails and closes the connection.
        // So the head waits for the first content.
        if (head.forwarded() && head.contentLength() > 0 && requestEnded) {
            startKeepAliveLines();
        } else {
            writeDeferredHead();
        }
    }

    private void writeDeferredHead() {
        ResponseHead responseHead = deferredHead;
        deferredHead = null;
        if (responseHead != null && !closed) {
            responseStarted = true;
            writeStreamHead(responseHead);
            startKeepAliveLines();
        }
    }

    private void startKeepAliveLines() {
        if (head.keepAliveLines() && keepAliveTimer == null && !closed) {
            keepAliveTimer = connection
                    .getChannel()
                    .eventLoop()
                    .scheduleWithFixedDelay(
                            this::sendKeepAliveLine,
                            KEEP_ALIVE_INTERVAL_MILLIS,
                            KEEP_ALIVE_INTERVAL_MILLIS,
                            TimeUnit.MILLISECONDS);
        }
    }

    private void sendKeepAliveLine() {
        if (unsentBytes == 0) {
            sendContent(allocateBuffer(1).writeByte('\n'));
        }
    }

    /** Sends whole lines of a streamed response, and takes ownership of {@code content}. */
    public final void sendContent(ByteBuf content) {
        if (closed) {
            content.release();
            return;
        }
        writeDeferredHead();
        int byteCount = content.readableBytes();
        long memoryBytes = (long) content.capacity() + WRITE_OVERHEAD_BYTES;
        MemoryBudget.Reservation reservation = memory.getReservation();
        reservation.forceReserve(memoryBytes);
        unsentBytes += byteCount;
        ChannelPromise promise = connection.trackWrite(byteCount);
        // Write listeners run inside the transport's flush, which the exchange's listener must not reenter.
        promise.addListener(_ -> {
            reservation.releaseBytes(memoryBytes);
            connection.getChannel().eventLoop().execute(() -> onContentSent(byteCount));
        });
        writeStreamContent(content, false, promise);
    }

    public final void endStream() {
        if (!closed) {
            writeDeferredHead();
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
        if (!requestEnded && !closed) {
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

    final boolean isResponseStarted() {
        return responseStarted;
    }

    /** Returns whether the client waits for a 100 response, and so may never send its body. */
    final boolean isAwaitingContinue() {
        return awaitingContinue && !contentReceived;
    }

    /** Consumes a part of the request body. The caller keeps its reference to {@code content}. */
    final void receiveContent(ByteBuf content, boolean last) {
        connection.recordProgress();
        connection.getThrottle().recordDecodedMessage();
        contentReceived |= last || content.isReadable();
        if (contentReceived) {
            writeDeferredHead();
        }
        // A listener that streams its response has processed all earlier content, unless it has paused reading.
        if (responseStarted && acceptsContent()) {
            earliestArrivalNanos = connection.getThrottle().getEarliestArrivalNanos();
        }
        if (last && !requestEnded && !closed && !head.method().equals("GET")) {
            responseDue = true;
            connection.addDueResponses(1);
        }
        requestEnded = last;
        if (last && discardTimer != null) {
            discardTimer.cancel(false);
        }
        if (content.isReadable()) {
            if (!acceptsContent() && !tryReserveInput(queuedContent.getQueuedBytes() + content.readableBytes())) {
                refuseQueuedContent();
            }
            if (acceptsContent()) {
                deliverContent(content);
            } else {
                queuedContent.addContent(content);
                onContentQueued();
            }
        }
        deliverQueuedInput();
    }

    private void refuseQueuedContent() {
        if (responseStarted) {
            abortResponse();
            close();
        } else {
            connection.getRequestHandler().onMemoryExhausted(this);
        }
    }

    /** Reports that the transport has finished with the exchange. */
    final void terminateExchange() {
        close();
        if (discardTimer != null) {
            discardTimer.cancel(false);
        }
        memory.releaseRetainedBytes();
    }

    /** Ends the listener's events and discards the rest of the request. */
    final void close() {
        if (closed) {
            return;
        }
        closed = true;
        if (keepAliveTimer != null) {
            keepAliveTimer.cancel(false);
        }
        if (idleTimeoutSuspended) {
            connection.addWaitingExchanges(-1);
        }
        if (responseDue) {
            connection.addDueResponses(-1);
        }
        ExchangeListener closedListener = listener;
        listener = null;
        deliverQueuedInput();
        if (closedListener != null) {
            closedListener.onClose();
        } else if (closeAction != null) {
            closeAction.run();
        }
    }

    private boolean acceptsContent() {
        return closed || (listener != null && !paused);
    }

    private void deliverContent(ByteBuf content) {
        onContentConsumed(content.readableBytes(), queuedContent.isEmpty());
        if (listener != null) {
            listener.onContent(content);
        }
    }

    private void deliverQueuedInput() {
        while (!queuedContent.isEmpty() && acceptsContent()) {
            deliverContent(queuedContent.removeBlock());
        }
        if (requestEnded && !requestEndDelivered && queuedContent.isEmpty() && listener != null) {
            requestEndDelivered = true;
            listener.onRequestEnd();
        }
    }
}
