package io.sagaledger.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Stops a listening socket from accepting while too many of its connections are open. {@link ConnectionShares} closes the excess, but on
 * the connections' event loops, which can lag behind the listener's.
 */
final class AcceptLimiter extends ChannelInboundHandlerAdapter {
    private final Channel listener;
    private final long maxOpenCount;
    private final AtomicInteger openCount = new AtomicInteger();

    AcceptLimiter(Channel listener, long maxOpenCount) {
        this.listener = listener;
        this.maxOpenCount = maxOpenCount;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object connection) {
        if (openCount.incrementAndGet() >= maxOpenCount) {
            updateAutoRead();
        }
        context.fireChannelRead(connection);
    }

    /** Any thread may call it. */
    void recordClose() {
        if (openCount.getAndDecrement() >= maxOpenCount && listener.isOpen()) {
            listener.eventLoop().execute(this::updateAutoRead);
        }
    }

    private void updateAutoRead() {
        listener.config().setAutoRead(openCount.get() < maxOpenCount);
    }
}
