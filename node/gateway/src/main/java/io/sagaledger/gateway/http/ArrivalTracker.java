package io.sagaledger.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.util.AttributeKey;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Bounds the time at which a channel's input reached the kernel, by the last time at which the kernel's queue was empty. It is the
 * first handler of a connection, and of the listening socket, whose connections inherit its bound.
 */
final class ArrivalTracker extends ChannelDuplexHandler {
    private static final AttributeKey<Long> EARLIEST_CONNECT_NANOS =
            AttributeKey.valueOf(ArrivalTracker.class, "earliestConnectNanos");

    private final InterruptionMonitor monitor;
    private final BooleanSupplier hasUnprocessedInput;
    private long queueEmptyNanos;
    private long earliestArrivalNanos;
    private long lastActiveTick;
    private int acceptedCount;

    /** {@code hasUnprocessedInput} tells whether a later handler still holds input that was read earlier. */
    ArrivalTracker(InterruptionMonitor monitor, BooleanSupplier hasUnprocessedInput) {
        this.monitor = monitor;
        this.hasUnprocessedInput = hasUnprocessedInput;
    }

    /** Returns a time that is not after the arrival of the input that is being processed. */
    long getEarliestArrivalNanos() {
        return earliestArrivalNanos;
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
        // The polls between the last two ticks found nothing.
        if (monitor.getTickCount() - lastActiveTick >= 2) {
            recordEmptyQueue();
        }
        lastActiveTick = monitor.getTickCount();
        if (!hasUnprocessedInput.getAsBoolean()) {
            earliestArrivalNanos = queueEmptyNanos;
        }
        if (message instanceof Channel connection) {
            connection.attr(EARLIEST_CONNECT_NANOS).set(earliestArrivalNanos);
            acceptedCount++;
        } else if (((ByteBuf) message).isWritable()) {
            // The read did not fill its buffer.
            recordEmptyQueue();
        }
        context.fireChannelRead(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (acceptedCount > 0
                && acceptedCount
                        < context.channel()
                                .config()
                                .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
                                .maxMessagesPerRead()) {
            recordEmptyQueue();
        }
        acceptedCount = 0;
        context.fireChannelReadComplete();
    }

    /** Not the present time, because a pause can have followed the read. */
    private void recordEmptyQueue() {
        queueEmptyNanos = monitor.getPreviousTickNanos();
    }
}
