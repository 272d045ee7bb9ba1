package io.sagaledger.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.util.AttributeKey;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the time at which a channel's input reached the kernel, by the last time at which the kernel's queue was empty. It is the
 * first handler of a connection, and of the listening socket, whose connections inherit its bound.
 *
 * <p>Three observations show an empty queue: a read that does not fill its buffer, an accept that finds no connection, and a poll that
 * reports every readable socket but not this one. None counts shortly after an interruption that may have filled the receive window,
 * because the sender's kernel then has more input of the same age.
 */
final class ArrivalTracker extends ChannelDuplexHandler {
    private static final int MAX_ACCEPTS_PER_POLL = 16;

    /** An age that precedes the interruption time of every {@link InterruptionMonitor}. */
    private static final long UNKNOWN_AGE_NANOS = Long.MAX_VALUE / 2;

    /** A quarter of the initial receive window of TCP and of HTTP/2. */
    private static final int MIN_BACKLOG_BYTES = 16 << 10;

    /** Allows a send buffer of 4 MiB to arrive from the most distant site. */
    private static final long BACKLOG_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final AttributeKey<Long> EARLIEST_CONNECT_NANOS =
            AttributeKey.valueOf(ArrivalTracker.class, "earliestConnectNanos");

    /** A sender that has input in its kernel is not silent for this long, 1 s, while the node reads. */
    private static final int MIN_IDLE_TICK_COUNT = 20;

    private final InterruptionMonitor monitor;
    private long queueEmptyNanos;
    private long earliestArrivalNanos;
    private long lastActiveTick;
    private long lastCountedTick = -1;
    private int acceptedCount;
    /** The bytes that may have waited through the last interruption. */
    private long staleByteCount;
    /** The bytes that were read since {@code queueEmptyNanos}. */
    private long burstByteCount;

    private boolean pipelined;

    ArrivalTracker(InterruptionMonitor monitor) {
        this.monitor = monitor;
    }

    /** Returns the allocator that a listening socket needs. With the default one, epoll accepts one connection per poll, however many wait. */
    static RecvByteBufAllocator createAcceptAllocator() {
        return new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(MAX_ACCEPTS_PER_POLL);
    }

    /** Returns a time that is not after the arrival of the input that was read last. */
    long getEarliestArrivalNanos() {
        return earliestArrivalNanos;
    }

    /** Records that a request has waited for the response to an earlier one. The node then stops reading, which can fill the window too. */
    void recordPipelining() {
        pipelined = true;
    }

    boolean isPipelined() {
        return pipelined;
    }

    InterruptionMonitor getMonitor() {
        return monitor;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        queueEmptyNanos = Objects.requireNonNullElse(
                context.channel().attr(EARLIEST_CONNECT_NANOS).get(), monitor.getPreviousTickNanos());
        earliestArrivalNanos = queueEmptyNanos;
        lastActiveTick = monitor.getTickCount();
    }

    /** A channel that resumes reading has not been polled meanwhile. */
    @Override
    public void read(ChannelHandlerContext context) {
        lastActiveTick = monitor.getTickCount();
        context.read();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (monitor.getCompletePollTick() >= lastActiveTick + MIN_IDLE_TICK_COUNT) {
            burstByteCount = 0;
        }
        if (monitor.getCompletePollTick() > lastActiveTick && !mayHaveRemoteBacklog()) {
            queueEmptyNanos = monitor.getCompletePollNanos();
            burstByteCount = 0;
        }
        lastActiveTick = monitor.getTickCount();
        earliestArrivalNanos = queueEmptyNanos;
        if (message instanceof Channel connection) {
            // The connection's own event loop may not have been interrupted.
            connection
                    .attr(EARLIEST_CONNECT_NANOS)
                    .set(
                            monitor.wasInterruptedAfter(earliestArrivalNanos)
                                    ? earliestArrivalNanos - UNKNOWN_AGE_NANOS
                                    : earliestArrivalNanos);
            acceptedCount++;
        } else {
            recordRead((ByteBuf) message);
        }
        context.fireChannelRead(message);
    }

    private void recordRead(ByteBuf input) {
        staleByteCount = monitor.wasInterruptedAfter(queueEmptyNanos) ? staleByteCount + input.readableBytes() : 0;
        burstByteCount += input.readableBytes();
        // A writable buffer is one that the read did not fill.
        if (input.isWritable() && !mayHaveRemoteBacklog()) {
            recordEmptyQueue();
        }
    }

    private boolean mayHaveRemoteBacklog() {
        return (pipelined && burstByteCount >= MIN_BACKLOG_BYTES)
                || (staleByteCount >= MIN_BACKLOG_BYTES
                        && monitor.wasInterruptedAfter(System.nanoTime() - BACKLOG_DRAIN_NANOS));
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (lastCountedTick != monitor.getTickCount()) {
            lastCountedTick = monitor.getTickCount();
            monitor.recordActiveChannel();
        }
        if (acceptedCount > 0 && acceptedCount < MAX_ACCEPTS_PER_POLL) {
            recordEmptyQueue();
        }
        acceptedCount = 0;
        context.fireChannelReadComplete();
    }

    /** An accept that fails, as for lack of descriptors, ends the poll although connections wait. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        queueEmptyNanos = earliestArrivalNanos;
        context.fireExceptionCaught(cause);
    }

    /** Not the present time, because a pause can have followed the read. */
    private void recordEmptyQueue() {
        queueEmptyNanos = monitor.getPreviousTickNanos();
        burstByteCount = 0;
    }
}
