package io.sagaledger.server.approval;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReadPacerTest {
    @Test
    void pausesAfterAReadThatTookLongerThanItsFixedCharge() {
        var channel = new EmbeddedChannel(new ReadPacer(), new SimpleChannelInboundHandler<>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, Object message) throws InterruptedException {
                Thread.sleep(20);
            }
        });
        channel.freezeTime();

        channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(new byte[1]));

        assertThat(channel.config().isAutoRead()).isFalse();
        channel.advanceTimeBy(51, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();
        assertThat(channel.config().isAutoRead()).isTrue();
    }
}
