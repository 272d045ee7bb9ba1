package io.sagaledger.devcluster;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Forwards one direction of a proxied connection after its delay. During a cut it keeps the bytes, as TCP retransmission would. */
final class DelayedPipe extends ChannelInboundHandlerAdapter {
    private static final long MAX_BUFFERED_BYTES = 32 << 20;
    private static final long BLOCKED_RETRY_NANOS = 2_000_000;
    /** Due times are rounded up to this, so that one timer wakeup serves many pipes. */
    private static final long TIMER_RESOLUTION_NANOS = 250_000;

    /** Bytes, or the end of the stream if {@code data} is null. */
    private record Segment(long dueNanos, @Nullable ByteBuf data) {
        int getByteCount() {
            return data == null ? 0 : data.readableBytes();
        }
    }

    private final Channel target;
    private final ProxiedLink link;
    private final int maxSegmentBytes;
    private final long openNanos = System.nanoTime();
    private final ArrayDeque<Segment> segments = new ArrayDeque<>();
    private long bufferedBytes;

    DelayedPipe(Channel target, ProxiedLink link, int maxSegmentBytes) {
        this.maxSegmentBytes = maxSegmentBytes;
        this.target = target;
        this.link = link;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf data = (ByteBuf) message;
        bufferedBytes += data.capacity();
        enqueueData(context.channel(), data);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        enqueueData(context.channel(), null);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    private void enqueueData(Channel source, @Nullable ByteBuf data) {
        segments.add(new Segment(
                link.transmitStreamBytes(data == null ? 0 : data.readableBytes(), System.nanoTime()), data));
        if (segments.size() == 1) {
            deliverDueSegments(source);
        } else if (bufferedBytes >= MAX_BUFFERED_BYTES) {
            source.config().setAutoRead(false);
        }
    }

    private void deliverDueSegments(Channel source) {
        long nowNanos = System.nanoTime();
        boolean blocked = target.isActive() && !target.isWritable();
        while (!blocked && !segments.isEmpty() && segments.element().dueNanos() <= nowNanos) {
            if (link.blocksStreamBytes(segments.element().getByteCount(), maxSegmentBytes, openNanos)) {
                blocked = true;
                break;
            }
            ByteBuf data = segments.remove().data();
            if (data == null) {
                target.writeAndFlush(target.alloc().buffer(0)).addListener(ChannelFutureListener.CLOSE);
            } else {
                bufferedBytes -= data.capacity();
                var _ = target.write(data);
            }
        }
        target.flush();
        source.config().setAutoRead(bufferedBytes < MAX_BUFFERED_BYTES);
        if (!segments.isEmpty()) {
            long dueNanos =
                    Math.ceilDiv(segments.element().dueNanos(), TIMER_RESOLUTION_NANOS) * TIMER_RESOLUTION_NANOS;
            var _ = source.eventLoop()
                    .schedule(
                            () -> deliverDueSegments(source),
                            blocked ? BLOCKED_RETRY_NANOS : dueNanos - System.nanoTime(),
                            TimeUnit.NANOSECONDS);
        }
    }
}
