package io.sagaledger.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last handler of a client connection. Coalesces flushes and enforces the limits on idle time and unsent bytes. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close needs no handling.
final class Connection extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

    /** Backpressure stops new requests earlier; this bounds the results of requests that were already admitted. */
    private static final long MAX_UNSENT_BYTES = 256L << 20;

    private static final int IDLE_CHECKS_PER_TIMEOUT = 4;

    private final Channel channel;
    private final RequestHandler requestHandler;
    private final FlushQueue.Flush flush;
    private final AtomicLong gatewayUnsentBytes;
    private long unsentBytes;
    private int waitingExchangeCount;
    private int idleCheckCount;

    Connection(Channel channel, ConnectionInitializer.LoopServices services, AtomicLong gatewayUnsentBytes) {
        this.channel = channel;
        this.requestHandler = services.requestHandler();
        this.flush = services.flushQueue().createFlush(this::flushChannel);
        this.gatewayUnsentBytes = gatewayUnsentBytes;
    }

    void startIdleTimer(long idleTimeoutMillis) {
        long periodMillis = Math.ceilDiv(idleTimeoutMillis, IDLE_CHECKS_PER_TIMEOUT);
        Future<?> timer = channel.eventLoop()
                .scheduleWithFixedDelay(this::closeIfIdle, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> timer.cancel(false));
    }

    Channel getChannel() {
        return channel;
    }

    RequestHandler getRequestHandler() {
        return requestHandler;
    }

    long getGatewayUnsentBytes() {
        return gatewayUnsentBytes.get();
    }

    void recordProgress() {
        idleCheckCount = 0;
    }

    void addWaitingExchanges(int count) {
        waitingExchangeCount += count;
    }

    /** Returns the promise for a write of {@code byteCount} bytes, and schedules a flush. */
    ChannelPromise trackWrite(int byteCount) {
        if (unsentBytes == 0) {
            recordProgress();
        }
        unsentBytes += byteCount;
        gatewayUnsentBytes.addAndGet(byteCount);
        flush.scheduleFlush();
        return channel.newPromise().addListener(_ -> {
            unsentBytes -= byteCount;
            gatewayUnsentBytes.addAndGet(-byteCount);
            recordProgress();
        });
    }

    void scheduleFlush() {
        flush.scheduleFlush();
    }

    void close() {
        channel.close();
    }

    private void flushChannel() {
        channel.flush();
        if (unsentBytes > MAX_UNSENT_BYTES) {
            LOGGER.warn(
                    "Closing the connection of {}: unsentBytes={} exceeds {}",
                    channel.remoteAddress(),
                    unsentBytes,
                    MAX_UNSENT_BYTES);
            close();
        }
    }

    private void closeIfIdle() {
        if (waitingExchangeCount > 0 && unsentBytes == 0) {
            recordProgress();
        } else if (++idleCheckCount > IDLE_CHECKS_PER_TIMEOUT) {
            close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException
                || cause instanceof DecoderException
                || cause instanceof PrematureChannelClosureException) {
            LOGGER.debug("Closing the connection of {}", channel.remoteAddress(), cause);
        } else {
            LOGGER.error("Closing the connection of {} after an unexpected exception", channel.remoteAddress(), cause);
        }
        close();
    }
}
