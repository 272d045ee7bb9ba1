package io.sagaledger.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/**
 * Fails a connection whose session receives nothing on either carrier for a timeout. It counts checks rather than time, so that a
 * pause of this process does not close every connection.
 */
final class SilenceDetector extends ChannelInboundHandlerAdapter {
    private static final int CHECKS_PER_TIMEOUT = 4;

    private final long timeoutMillis;
    private int silentCheckCount;

    SilenceDetector(long timeoutMillis) {
        this.timeoutMillis = timeoutMillis;
    }

    void recordInput() {
        silentCheckCount = 0;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        long intervalMillis = timeoutMillis / CHECKS_PER_TIMEOUT;
        ScheduledFuture<?> checks = context.executor()
                .scheduleWithFixedDelay(
                        () -> checkSilence(context), intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
        var _ = context.channel().closeFuture().addListener(_ -> checks.cancel(false));
        context.fireChannelActive();
    }

    private void checkSilence(ChannelHandlerContext context) {
        if (++silentCheckCount > CHECKS_PER_TIMEOUT) {
            context.fireExceptionCaught(new IOException("nothing received for timeoutMillis=" + timeoutMillis));
        }
    }
}
