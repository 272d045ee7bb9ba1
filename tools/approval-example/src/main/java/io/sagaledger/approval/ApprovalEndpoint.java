package io.sagaledger.approval;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** An approval endpoint for one participant. Everything runs on one event loop, so nothing needs a lock. */
public final class ApprovalEndpoint implements AutoCloseable {
    private static final int MAX_BODY_BYTES = 16 << 20;
    private static final long TIMER_PERIOD_MILLIS = 5;

    private final Channel serverChannel;
    private final Future<?> timer;

    /**
     * Starts listening on {@code address}, for any path.
     *
     * @param eventLoop an NIO event loop, which the caller shuts down
     */
    public ApprovalEndpoint(
            EventLoop eventLoop,
            InetSocketAddress address,
            String signingSecret,
            ApprovalPolicy policy,
            VerdictSender verdictSender) {
        var service = new ApprovalService(policy, verdictSender);
        var handler = new ApprovalHandler(new SignatureVerifier(signingSecret), service);
        serverChannel = new ServerBootstrap()
                .group(eventLoop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(new HttpServerCodec(), new HttpObjectAggregator(MAX_BODY_BYTES), handler);
                    }
                })
                .bind(address)
                .syncUninterruptibly()
                .channel();
        timer = eventLoop.scheduleWithFixedDelay(
                () -> service.runTimers(System.currentTimeMillis()), 0, TIMER_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    public int getPort() {
        return ((InetSocketAddress) serverChannel.localAddress()).getPort();
    }

    @Override
    public void close() {
        timer.cancel(false);
        serverChannel.close().syncUninterruptibly();
    }
}
