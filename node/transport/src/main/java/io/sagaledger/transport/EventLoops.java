package io.sagaledger.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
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
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.sagaledger.transport.session.SegmentLimit;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Selects the epoll transport where its native library loads, and NIO elsewhere. */
public final class EventLoops {
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 2;

    /** How long a loop runs queued tasks before it serves its sockets and timers. With Netty's 1 s, a busy loop would count as paused. */
    private static final long MAX_TASK_BURST_MILLIS = 20;

    /** The kernel grants at most its own limit. With a smaller buffer, a pause of this process costs retransmissions. */
    private static final int DATAGRAM_BUFFER_BYTES = 4 << 20;

    private static final int DATAGRAMS_PER_READ = 16;

    /** One poll empties the buffer. Otherwise a node that polls seldom would leave a growing queue there, and heartbeats behind it. */
    private static final int MAX_DATAGRAMS_PER_POLL = DATAGRAM_BUFFER_BYTES / DatagramCipher.MAX_DATAGRAM_BYTES;

    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION_OPTION = 13;
    private static final IntegerUnixChannelOption TCP_MAXSEG =
            new IntegerUnixChannelOption("TCP_MAXSEG", IPPROTO_TCP, 2);

    private EventLoops() {}

    public static EventLoopGroup createGroup(String threadName, int threadCount) {
        return createGroup(threadName, threadCount, () -> 0);
    }

    /** Creates event loops that poll their sockets at most once per {@code pollIntervalNanos}. */
    public static EventLoopGroup createGroup(String threadName, int threadCount, LongSupplier pollIntervalNanos) {
        IoHandlerFactory handlers = createHandlerFactory();
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(threadName, true),
                executor -> new PacedIoHandler(handlers.newHandler(executor), pollIntervalNanos)) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... arguments) {
                return new SingleThreadIoEventLoop(
                        this,
                        executor,
                        factory,
                        Integer.MAX_VALUE,
                        RejectedExecutionHandlers.reject(),
                        MAX_TASK_BURST_MILLIS);
            }
        };
    }

    public static IoHandlerFactory createHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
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
        preferCongestionControl(channel, "cubic");
        return channel;
    }

    /** Has no effect unless the kernel has {@code algorithm} and permits this process to select it. */
    static void preferCongestionControl(Channel channel, String algorithm) {
        byte[] name = algorithm.getBytes(StandardCharsets.US_ASCII);
        try {
            channel.config()
                    .setOption(
                            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION_OPTION, name.length),
                            ByteBuffer.wrap(name));
        } catch (ChannelException _) {
            // The socket keeps its algorithm.
        }
    }

    /** Limits the segments of both directions of a socket that is not yet connected. Has no effect without epoll. */
    static void limitSegmentSize(Channel channel, SegmentLimit limit) {
        if (limit != SegmentLimit.NONE) {
            channel.config().setOption(TCP_MAXSEG, limit.getMaxBytes());
        }
    }

    /** Closes the group's channels and waits for its threads to end. */
    public static void shutDownGroup(EventLoopGroup group) {
        group.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
