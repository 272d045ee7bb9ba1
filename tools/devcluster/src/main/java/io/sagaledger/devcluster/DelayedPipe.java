package io.sagaledger.devcluster;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Forwards one direction of a proxied connection after its delay. During a cut it keeps the bytes, as TCP retransmission would. */
final class DelayedPipe extends ChannelInboundHandlerAdapter implements PollingLoop.DelayQueue {
    private static final long MAX_BUFFERED_BYTES = 32 << 20;

    /** Bytes, or the end of the stream if {@code data} is null. */
    private record Segment(long dueNanos, @Nullable ByteBuf data) {
        int getByteCount() {
            return data == null ? 0 : data.readableBytes();
        }
    }

    private final PollingLoop loop;
    private final Channel source;
    private final Channel target;
    private final ProxiedLink link;
    private final int maxSegmentBytes;
    private final long openNanos = System.nanoTime();
    private final ArrayDeque<Segment> segments = new ArrayDeque<>();
    private long bufferedBytes;

    /** A copy, so that a tick reads no segment that is not due. */
    private long firstDueNanos;

    DelayedPipe(PollingLoop loop, Channel source, Channel target, ProxiedLink link, int maxSegmentBytes) {
        this.loop = loop;
        this.source = source;
        this.maxSegmentBytes = maxSegmentBytes;
        this.target = target;
        this.link = link;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf data = (ByteBuf) message;
        bufferedBytes += data.capacity();
        enqueueData(data);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        enqueueData(null);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    private void enqueueData(@Nullable ByteBuf data) {
        segments.add(new Segment(
                link.transmitStreamBytes(data == null ? 0 : data.readableBytes(), System.nanoTime()), data));
        if (segments.size() == 1) {
            firstDueNanos = segments.element().dueNanos();
            loop.activateQueue(this);
        }
        if (bufferedBytes >= MAX_BUFFERED_BYTES) {
            source.config().setAutoRead(false);
        }
    }

    @Override
    public boolean deliverDueData(long nowNanos) {
        if (firstDueNanos > nowNanos || (target.isActive() && !target.isWritable())) {
            return true;
        }
        while (!segments.isEmpty()
                && segments.element().dueNanos() <= nowNanos
                && !link.blocksStreamBytes(segments.element().getByteCount(), maxSegmentBytes, openNanos)) {
            ByteBuf data = segments.remove().data();
            if (data == null) {
                target.writeAndFlush(target.alloc().buffer(0)).addListener(ChannelFutureListener.CLOSE);
            } else {
                bufferedBytes -= data.capacity();
                var _ = target.write(data, target.voidPromise());
            }
        }
        target.flush();
        source.config().setAutoRead(bufferedBytes < MAX_BUFFERED_BYTES);
        if (segments.isEmpty()) {
            return false;
        }
        firstDueNanos = segments.element().dueNanos();
        return true;
    }
}
