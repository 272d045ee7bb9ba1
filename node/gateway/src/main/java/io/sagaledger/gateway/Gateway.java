package io.sagaledger.gateway;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.sagaledger.gateway.api.EventFeed;
import io.sagaledger.gateway.api.HttpRouter;
import io.sagaledger.gateway.http.AnonymousMemory;
import io.sagaledger.gateway.http.ConnectionInitializer;
import io.sagaledger.gateway.http.FlushQueue;
import io.sagaledger.gateway.http.InterruptionMonitor;
import io.sagaledger.gateway.operation.GatewayContext;
import io.sagaledger.gateway.operation.GatewayMetrics;
import io.sagaledger.gateway.operation.ParticipantQueues;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;

/** Serves the HTTP API of one node. */
public final class Gateway implements AutoCloseable {
    /** The ALPN configuration for {@code SslContextBuilder.applicationProtocolConfig}. */
    public static final ApplicationProtocolConfig APPLICATION_PROTOCOLS = new ApplicationProtocolConfig(
            ApplicationProtocolConfig.Protocol.ALPN,
            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
            ApplicationProtocolNames.HTTP_2,
            ApplicationProtocolNames.HTTP_1_1);

    /** How many connections can be open beyond {@link GatewayLimits#maxConnections}, until the ones that they replace have closed. */
    public static final int MAX_EXCESS_CONNECTIONS = 32;

    /** Limits how long one connection occupies its event loop: a read of 64 KiB takes about 1 ms to process. */
    private static final int MAX_READS_PER_ITERATION = 4;

    private final Channel serverChannel;
    private final ChannelGroup connections;
    private final GatewayContext context;

    private Gateway(Channel serverChannel, ChannelGroup connections, GatewayContext context) {
        this.serverChannel = serverChannel;
        this.connections = connections;
        this.context = context;
    }

    /** Binds the address. {@code eventLoops} uses epoll or NIO and stays owned by the caller. */
    public static Gateway start(GatewayConfig config, Backend backend, EventLoopGroup eventLoops) throws IOException {
        WarmUp.runBatch();
        ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
        GatewayContext context = GatewayContext.create(config, backend, connections::size);

        boolean nio = eventLoops instanceof IoEventLoopGroup group && group.isCompatible(NioIoHandle.class);
        ConnectionInitializer initializer = createInitializer(context, connections, eventLoops);
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(nio ? NioServerSocketChannel.class : EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(MAX_READS_PER_ITERATION))
                .handler(initializer.createListenerHandler())
                .childHandler(initializer)
                .bind(config.address())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot bind the API address %s: %s"
                            .formatted(config.address(), binding.cause().getMessage()),
                    binding.cause());
        }
        return new Gateway(binding.channel(), connections, context);
    }

    static ConnectionInitializer createInitializer(
            GatewayContext context, ChannelGroup connections, Iterable<EventExecutor> eventLoops) {
        List<ExtraRoute> extraRoutes = context.backend().getExtraRoutes();
        Map<EventExecutor, ConnectionInitializer.LoopServices> services = new HashMap<>();
        int eventLoopCount =
                (int) StreamSupport.stream(eventLoops.spliterator(), false).count();
        EventFeed eventFeed = new EventFeed(context, eventLoops.iterator().next());
        for (EventExecutor eventLoop : eventLoops) {
            FlushQueue flushQueue = new FlushQueue(eventLoop);
            HttpRouter dispatcher = new HttpRouter(context, eventLoop, flushQueue, extraRoutes, eventFeed);
            var anonymousMemory =
                    new AnonymousMemory(context.config().memoryBudget(), eventLoopCount, System::nanoTime);
            var interruptions = new InterruptionMonitor(
                    eventLoop, () -> context.backend().getClusterView().hasQuorum());
            services.put(
                    eventLoop,
                    new ConnectionInitializer.LoopServices(flushQueue, anonymousMemory, dispatcher, interruptions));
        }
        return new ConnectionInitializer(context.config(), connections, services);
    }

    public GatewayMetrics getMetrics() {
        return context.metrics();
    }

    public ParticipantQueues getQueues() {
        return context.queues();
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) serverChannel.localAddress();
    }

    /** Returns whether {@link #close} would truncate or lose a response. */
    public boolean hasUnsentResponses() {
        return connections.stream().anyMatch(ConnectionInitializer::hasUnsentResponses);
    }

    /** Closes the listening socket and all connections. Must not be called from an event loop. */
    @Override
    public void close() {
        serverChannel.close().awaitUninterruptibly();
        connections.close().awaitUninterruptibly();
    }
}
