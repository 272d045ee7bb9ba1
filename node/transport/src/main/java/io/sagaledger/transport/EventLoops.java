package io.sagaledger.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Selects the epoll transport where its native library loads, and NIO elsewhere. */
public final class EventLoops {
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 2;

    /** The kernel grants at most its own limit. With a smaller buffer, a pause of this process costs retransmissions. */
    private static final int DATAGRAM_BUFFER_BYTES = 4 << 20;

    private static final int DATAGRAMS_PER_READ = 16;
    private static final int MAX_DATAGRAMS_PER_POLL = 64;
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION_OPTION = 13;
    private static final byte[] CUBIC = "cubic".getBytes(StandardCharsets.US_ASCII);
    private static final RawUnixChannelOption TCP_CONGESTION =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION_OPTION, CUBIC.length);

    private EventLoops() {}

    public static EventLoopGroup createGroup(String threadName, int threadCount) {
        return createGroup(threadName, threadCount, () -> 0);
    }

    /** Creates event loops that poll their sockets at most once per {@code pollIntervalNanos}. */
    public static EventLoopGroup createGroup(String threadName, int threadCount, LongSupplier pollIntervalNanos) {
        IoHandlerFactory handlers = Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(threadName, true),
                executor -> new PacedIoHandler(handlers.newHandler(executor), pollIntervalNanos));
    }

    public static Class<? extends SocketChannel> getSocketChannelType() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    /** Creates sockets for traffic between nodes. */
    public static ChannelFactory<Channel> createSocketFactory() {
        return () -> preferCubic(Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel());
    }

    /** Creates listeners for traffic between nodes. Accepted sockets inherit the congestion control. */
    public static ChannelFactory<ServerSocketChannel> createListenerFactory() {
        return () -> preferCubic(Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel());
    }

    /** Returns a bootstrap for a UDP socket that reads many datagrams of peers per system call. */
    public static Bootstrap createDatagramBootstrap(EventLoopGroup group) {
        Bootstrap bootstrap = new Bootstrap()
                .group(group)
                .channel(Epoll.isAvailable() ? EpollDatagramChannel.class : NioDatagramChannel.class)
                .option(ChannelOption.SO_RCVBUF, DATAGRAM_BUFFER_BYTES)
                .option(ChannelOption.SO_SNDBUF, DATAGRAM_BUFFER_BYTES)
                .option(
                        ChannelOption.WRITE_BUFFER_WATER_MARK,
                        new WriteBufferWaterMark(DATAGRAM_BUFFER_BYTES / 2, DATAGRAM_BUFFER_BYTES));
        int datagramsPerRead = Epoll.isAvailable() ? DATAGRAMS_PER_READ : 1;
        if (Epoll.isAvailable()) {
            bootstrap.option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, DatagramCipher.MAX_DATAGRAM_BYTES);
        }
        return bootstrap.option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(datagramsPerRead * DatagramCipher.MAX_DATAGRAM_BYTES)
                        .maxMessagesPerRead(MAX_DATAGRAMS_PER_POLL));
    }

    /** Selects CUBIC where the kernel permits it. BBR paces each burst of frames and periodically drains the connection. */
    private static <C extends Channel> C preferCubic(C channel) {
        try {
            channel.config().setOption(TCP_CONGESTION, ByteBuffer.wrap(CUBIC));
        } catch (ChannelException _) {
            // The process may not select it, so the system's default applies.
        }
        return channel;
    }

    /** Closes the group's channels and waits for its threads to end. */
    public static void shutDownGroup(EventLoopGroup group) {
        group.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
