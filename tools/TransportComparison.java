import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import io.netty.handler.codec.quic.*;
import io.netty.handler.ssl.*;
import io.sagaledger.transport.*;
import java.io.File;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Sends the load of one node pair over one candidate transport, with TLS, and reports the rate and the delay of in-order delivery.
 *
 * <p>Arguments: {@code send|receive CANDIDATE RECEIVER_HOST PORT NODE_DIRECTORY}. The candidates are {@code tcp-ALGORITHM-CONNECTIONS},
 * {@code quic-ALGORITHM} and {@code session}. The directories are those of s1n1 (sender) and s5n1 from {@code init}.
 */
public class TransportComparison {
    static final int FRAME_BYTES = 500;
    static final int FRAMES_PER_SECOND = 1_600;
    static final int WARMUP_SECONDS = 10;
    static final int MEASURED_SECONDS = 15;
    static final EventLoopGroup GROUP = EventLoops.createGroup("io", 1);
    static final TreeMap<Long, Long> EARLY_FRAMES = new TreeMap<>();
    static final List<Long> TRANSIT_NANOS = new ArrayList<>();
    static final CountDownLatch STARTED = new CountDownLatch(1);
    static String[] candidate;
    static InetSocketAddress address;
    static File directory;
    static long nextSequence;
    static long minTransitNanos = Long.MAX_VALUE;
    static volatile boolean measuring;

    public static void main(String[] arguments) throws Exception {
        candidate = arguments[1].split("-");
        address = new InetSocketAddress(arguments[2], Integer.parseInt(arguments[3]));
        directory = new File(arguments[4]);
        boolean sends = arguments[0].equals("send");
        if (sends) {
            Consumer<byte[]> sender = openSender();
            Thread.ofPlatform().daemon().start(() -> sendFrames(sender));
        } else {
            startReceiver();
            STARTED.await();
        }
        Thread.sleep(WARMUP_SECONDS * 1_000);
        long startCpuNanos = readCpuNanos();
        measuring = true;
        Thread.sleep(MEASURED_SECONDS * 1_000);
        measuring = false;
        System.out.println(arguments[1] + " cores=%.3f".formatted((readCpuNanos() - startCpuNanos) / 1e9 / MEASURED_SECONDS)
                + (sends ? "" : describeDeliveries()));
        Thread.sleep(sends ? 2_000 : 0);
        System.exit(0);
    }

    /** Returns the CPU time of the event loops. */
    static long readCpuNanos() {
        var threads = java.lang.management.ManagementFactory.getThreadMXBean();
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().contains("io-"))
                .mapToLong(thread -> threads.getThreadCpuTime(thread.threadId()))
                .sum();
    }

    static synchronized String describeDeliveries() {
        long[] delays = TRANSIT_NANOS.stream().mapToLong(nanos -> (nanos - minTransitNanos) / 1_000_000).sorted().toArray();
        return delays.length == 0 ? " delivered=0%" : " delivered=%d%% p50=%d p99=%d".formatted(
                Math.round(100.0 * delays.length / FRAMES_PER_SECOND / MEASURED_SECONDS), delays[delays.length / 2], delays[delays.length * 99 / 100]);
    }

    static void sendFrames(Consumer<byte[]> sender) {
        long startNanos = System.nanoTime();
        for (long sequence = 0; ; sequence++) {
            LockSupport.parkNanos(startNanos + sequence * 1_000_000_000 / FRAMES_PER_SECOND - System.nanoTime());
            byte[] frame = new byte[FRAME_BYTES];
            ThreadLocalRandom.current().nextBytes(frame);
            sender.accept(ByteBuffer.wrap(frame).putLong(sequence).putLong(System.nanoTime()).array());
        }
    }

    static synchronized void recordFrame(ByteBuf frame) {
        STARTED.countDown();
        EARLY_FRAMES.put(frame.readLong(), frame.readLong());
        for (Long sendNanos; (sendNanos = EARLY_FRAMES.remove(nextSequence)) != null; nextSequence++) {
            long transitNanos = System.nanoTime() - sendNanos;
            minTransitNanos = Math.min(minTransitNanos, transitNanos);
            if (measuring) {
                TRANSIT_NANOS.add(transitNanos);
            }
        }
    }

    static Consumer<byte[]> openSender() throws Exception {
        List<Channel> channels = new ArrayList<>();
        switch (candidate[0]) {
            case "session" -> {
                PeerTransport transport = startSession(0, new InetSocketAddress(0));
                transport.setPeerAddress(4, address);
                while (!transport.isConnected(4)) {
                    Thread.sleep(10);
                }
                return frame -> transport.sendFrame(4, Lane.CONSENSUS, 0, frame);
            }
            case "tcp" -> {
                SslContext tls = SslContextBuilder.forClient().trustManager(getFile("ca.crt")).build();
                byte[] algorithm = candidate[1].getBytes();
                var option = new RawUnixChannelOption("TCP_CONGESTION", 6, 13, algorithm.length);
                List<ChannelFuture> connections = new ArrayList<>();
                for (int index = 0; index < Integer.parseInt(candidate[2]); index++) {
                    connections.add(new Bootstrap().group(GROUP).channel(EpollSocketChannel.class)
                            .option(option, ByteBuffer.wrap(algorithm))
                            .handler(tls.newHandler(io.netty.buffer.ByteBufAllocator.DEFAULT, "s5n1", -1))
                            .connect(address));
                }
                for (ChannelFuture connection : connections) {
                    channels.add(connection.sync().channel().pipeline().get(SslHandler.class).handshakeFuture().sync().get());
                }
            }
            default -> {
                QuicSslContext tls = QuicSslContextBuilder.forClient().trustManager(getFile("ca.crt")).applicationProtocols("peer").build();
                ChannelHandler codec = configureQuic(new QuicClientCodecBuilder()).sslEngineProvider(quic -> tls.newEngine(quic.alloc(), "s5n1", -1)).build();
                Channel socket = new Bootstrap().group(GROUP).channel(EpollDatagramChannel.class).handler(codec).bind(0).sync().channel();
                QuicChannel connection = QuicChannel.newBootstrap(socket).streamHandler(new ChannelInboundHandlerAdapter()).remoteAddress(address).connect().get();
                channels.add(connection.createStream(QuicStreamType.BIDIRECTIONAL, new ChannelInboundHandlerAdapter()).get());
            }
        }
        return frame -> channels.get((int) (ByteBuffer.wrap(frame).getLong() % channels.size())).writeAndFlush(Unpooled.wrappedBuffer(frame));
    }

    static void startReceiver() throws Exception {
        switch (candidate[0]) {
            case "session" -> startSession(4, address);
            case "tcp" -> new ServerBootstrap().group(GROUP).channel(EpollServerSocketChannel.class).option(ChannelOption.SO_REUSEADDR, true)
                    .childHandler(createInitializer(SslContextBuilder.forServer(getFile("node.crt"), getFile("node.key")).build()))
                    .bind(address).sync();
            default -> {
                QuicSslContext tls = QuicSslContextBuilder.forServer(getFile("node.key"), null, getFile("node.crt")).applicationProtocols("peer").build();
                ChannelHandler codec = configureQuic(new QuicServerCodecBuilder()).sslContext(tls).streamHandler(createInitializer(null)).build();
                new Bootstrap().group(GROUP).channel(EpollDatagramChannel.class).option(ChannelOption.SO_RCVBUF, 4 << 20).handler(codec).bind(address).sync();
            }
        }
    }

    static <B extends QuicCodecBuilder<B>> B configureQuic(B builder) {
        return builder.congestionControlAlgorithm(QuicCongestionControlAlgorithm.valueOf(candidate[1].toUpperCase(Locale.ROOT)))
                .maxIdleTimeout(60, TimeUnit.SECONDS).initialMaxData(32 << 20).initialMaxStreamsBidirectional(1)
                .initialMaxStreamDataBidirectionalLocal(32 << 20).initialMaxStreamDataBidirectionalRemote(32 << 20);
    }

    static ChannelHandler createInitializer(SslContext tls) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                if (tls != null) {
                    channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                }
                channel.pipeline().addLast(new FixedLengthFrameDecoder(FRAME_BYTES), new SimpleChannelInboundHandler<ByteBuf>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                        recordFrame(frame);
                    }
                });
            }
        };
    }

    static PeerTransport startSession(int node, InetSocketAddress listenAddress) throws Exception {
        var tls = new PeerTls(getFile("ca.crt").toPath(), getFile("node.crt").toPath(), getFile("node.key").toPath());
        var transport = new PeerTransport(
                new TransportConfig("cluster", "", node, () -> new byte[0], _ -> true, id -> "s%dn1".formatted(id + 1), _ -> Optional.empty(), tls, 3_000, 0),
                () -> 0);
        transport.startListening(listenAddress, (_, _, _, payload) -> recordFrame(Unpooled.wrappedBuffer(payload)));
        return transport;
    }

    static File getFile(String name) {
        return new File(directory, name);
    }
}
