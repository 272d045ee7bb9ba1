package io.sagaledger.bench.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.sagaledger.bench.cluster.Node;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens sockets to nodes. */
final class NodeChannels {
    private NodeChannels() {}

    /** {@code closeListener} runs in a later task of {@code eventLoop} once the channel has closed, or has failed to open. */
    static Channel openChannel(
            EventLoop eventLoop,
            Node node,
            @Nullable SslContext sslContext,
            Consumer<ChannelPipeline> initializer,
            Runnable closeListener) {
        String host = node.url().getHost();
        int port = node.getPort();
        ChannelFuture future = new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel newChannel) {
                        if (sslContext != null) {
                            newChannel.pipeline().addLast(sslContext.newHandler(newChannel.alloc(), host, port));
                        }
                        initializer.accept(newChannel.pipeline());
                    }
                })
                .connect(host, port);
        // Without a free file descriptor there is no socket, and so no close event.
        ChannelFuture closeFuture =
                future.channel() instanceof NioSocketChannel ? future.channel().closeFuture() : future;
        var _ = closeFuture.addListener(_ -> eventLoop.execute(closeListener));
        return future.channel();
    }

    static void closeChannel(@Nullable Channel channel) {
        if (channel != null && channel.isRegistered()) {
            var _ = channel.close();
        }
    }
}
