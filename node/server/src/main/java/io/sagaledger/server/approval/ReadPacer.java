package io.sagaledger.server.approval;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which all connections of one endpoint are read, because decoding and parsing occupy the event loop on which the
 * other endpoints' posts wait. It is the first handler of each of them, and confined to that event loop.
 */
@ChannelHandler.Sharable
final class ReadPacer extends ChannelDuplexHandler {
    /** At most 16 MB/s, or 200,000 verdicts/s. */
    private static final long NANOS_PER_BYTE = 60;

    /** Decoding a chunk takes about as long as parsing this much content. */
    private static final int BYTES_PER_MESSAGE = 64;

    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Bounds what an endpoint pays for a collector pause during one of its reads. */
    private static final long MAX_ELAPSED_CHARGE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private long drainedAtNanos = System.nanoTime();

    /** Charges a decoded head or chunk. */
    void chargeMessage() {
        drainedAtNanos += BYTES_PER_MESSAGE * NANOS_PER_BYTE;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        long startNanos = System.nanoTime();
        drainedAtNanos = Math.max(drainedAtNanos, startNanos) + ((ByteBuf) message).readableBytes() * NANOS_PER_BYTE;
        context.fireChannelRead(message);
        long nowNanos = System.nanoTime();
        // On a thread that is slower than the fixed charge assumes, that charge would drain during the read itself.
        long elapsedNanos = nowNanos - startNanos;
        drainedAtNanos += elapsedNanos + Math.min(2 * elapsedNanos, MAX_ELAPSED_CHARGE_NANOS);
        long backlogNanos = drainedAtNanos - nowNanos;
        var config = context.channel().config();
        if (backlogNanos > BURST_NANOS && config.isAutoRead()) {
            config.setAutoRead(false);
            var _ = context.executor().schedule(() -> config.setAutoRead(true), backlogNanos, TimeUnit.NANOSECONDS);
        }
    }

    /** Decoders request more input by themselves, even without auto-read. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (context.channel().config().isAutoRead()) {
            context.read();
        }
    }
}
