package io.sagaledger.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.util.concurrent.Future;
import io.sagaledger.memory.MemoryBudget;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last handler of a client connection. Coalesces flushes and enforces the limit on idle time. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close needs no handling.
final class Connection extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

    private static final int IDLE_CHECKS_PER_TIMEOUT = 4;

    private final Channel channel;
    private final RequestHandler requestHandler;
    private final FlushQueue.Flush flush;
    private final ConnectionMemory memory;
    private final InputThrottle throttle;
    private final ArrivalTracker arrivals;
    private final TokenHasher tokenHasher = new TokenHasher();
    private final AtomicLong unsentBytes = new AtomicLong();
    /** The unfinished responses to complete requests other than GET, whose streams need not end. */
    private final AtomicInteger dueResponseCount = new AtomicInteger();

    private final AtomicInteger waitingExchangeCount = new AtomicInteger();
    private int idleCheckCount;

    Connection(
            Channel channel,
            ConnectionInitializer.LoopServices services,
            MemoryBudget budget,
            ConnectionShares shares) {
        this.channel = channel;
        this.requestHandler = services.requestHandler();
        this.flush = services.flushQueue().createFlush(channel::flush);
        this.memory = new ConnectionMemory(
                budget,
                services.anonymousMemory().createHolder(channel.remoteAddress(), this::closeAbruptly),
                shareId -> shares.assignShare(this, shareId));
        this.arrivals = new ArrivalTracker(services.interruptions());
        this.throttle = new InputThrottle(channel, memory, arrivals);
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

    ConnectionMemory getMemory() {
        return memory;
    }

    InputThrottle getThrottle() {
        return throttle;
    }

    ArrivalTracker getArrivals() {
        return arrivals;
    }

    TokenHasher getTokenHasher() {
        return tokenHasher;
    }

    void recordProgress() {
        idleCheckCount = 0;
    }

    void addWaitingExchanges(int count) {
        waitingExchangeCount.addAndGet(count);
    }

    void addDueResponses(int count) {
        dueResponseCount.addAndGet(count);
    }

    /** Any thread may call it. */
    boolean hasUnsentResponses() {
        return dueResponseCount.get() > 0 || unsentBytes.get() > 0;
    }

    /** Any thread may call it. */
    boolean isIdle() {
        return waitingExchangeCount.get() == 0 && !hasUnsentResponses();
    }

    /** Any thread may call it. */
    void scheduleEviction() {
        channel.eventLoop().execute(() -> {
            if (channel.isOpen()) {
                closeAbruptly();
            }
        });
    }

    /** Returns the promise for a write of {@code byteCount} bytes, and schedules a flush. */
    ChannelPromise trackWrite(int byteCount) {
        if (unsentBytes.getAndAdd(byteCount) == 0) {
            recordProgress();
        }
        flush.scheduleFlush();
        return channel.newPromise().addListener(_ -> {
            unsentBytes.addAndGet(-byteCount);
            recordProgress();
        });
    }

    void scheduleFlush() {
        flush.scheduleFlush();
    }

    void close() {
        channel.close();
    }

    /** Skips the closing messages of HTTP/2 and TLS, which would keep the buffers allocated until the client reads. */
    private void closeAbruptly() {
        LOGGER.debug("Closing the connection of {} to make room for others", channel.remoteAddress());
        channel.pipeline().firstContext().close();
    }

    private void closeIfIdle() {
        if (waitingExchangeCount.get() > 0 && unsentBytes.get() == 0) {
            recordProgress();
        } else if (++idleCheckCount > IDLE_CHECKS_PER_TIMEOUT) {
            close();
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        memory.releaseBuffers();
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
