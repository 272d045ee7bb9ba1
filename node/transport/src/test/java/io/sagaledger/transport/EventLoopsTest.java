package io.sagaledger.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EventLoopsTest {
    /** Fits the smallest default receive buffer. */
    private static final int DATAGRAM_COUNT = 200;

    @Test
    void readsAllWaitingDatagramsInOnePoll() throws Exception {
        EventLoopGroup group = EventLoops.createGroup("peer-io", 1);
        var counter = new FirstPollCounter();
        try (var sender = new DatagramSocket()) {
            Channel channel = EventLoops.createDatagramBootstrap(group)
                    .option(ChannelOption.AUTO_READ, false)
                    .handler(counter)
                    .bind(InetAddress.getLoopbackAddress(), 0)
                    .sync()
                    .channel();
            for (int index = 0; index < DATAGRAM_COUNT; index++) {
                sender.send(new DatagramPacket(new byte[1], 1, channel.localAddress()));
            }

            channel.config().setAutoRead(true);

            assertThat(counter.result.get()).isEqualTo(DATAGRAM_COUNT);
        } finally {
            EventLoops.shutDownGroup(group);
        }
    }

    @Test
    void runsATimerWhileEachTaskQueuesAnother() throws Exception {
        EventLoopGroup group = EventLoops.createGroup("api", 1);
        try {
            EventLoop loop = group.next();
            var taskCount = new AtomicInteger();
            var countAtTimer = new CompletableFuture<Integer>();
            loop.execute(new Runnable() {
                @Override
                public void run() {
                    if (taskCount.getAndIncrement() == 0) {
                        var _ = loop.schedule(() -> countAtTimer.complete(taskCount.get()), 1, TimeUnit.MILLISECONDS);
                    }
                    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(1);
                    while (System.nanoTime() < endNanos) {
                        Thread.onSpinWait();
                    }
                    if (!countAtTimer.isDone()) {
                        loop.execute(this);
                    }
                }
            });

            // The loop reads its clock after every 64 tasks.
            assertThat(countAtTimer.get()).isLessThanOrEqualTo(128);
        } finally {
            EventLoops.shutDownGroup(group);
        }
    }

    private static final class FirstPollCounter extends SimpleChannelInboundHandler<Object> {
        final CompletableFuture<Integer> result = new CompletableFuture<>();
        private int datagramCount;

        @Override
        protected void channelRead0(ChannelHandlerContext context, Object datagram) {
            datagramCount++;
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            result.complete(datagramCount);
        }
    }
}
