package io.sagaledger.devcluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Prints the proxy's CPU time and the error of its delays, for the frames of 15 busy nodes. It needs a core for itself, on which it spins. */
final class LinkProxyBenchmark {
    private static final int CONNECTION_COUNT = 90;
    private static final int FRAMES_PER_SECOND = 20_000;
    private static final int FRAME_BYTES = 1_000;
    private static final int ROUND_SECONDS = 4;
    private static final long DELAY_NANOS = NetworkProfile.WAN.getDelayNanos("s1n1", "s2n1");

    private LinkProxyBenchmark() {}

    static void main() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var listener = ServerSocketChannel.open().bind(new InetSocketAddress(loopback, 0));
                var selector = Selector.open();
                var proxy = new LinkProxy(
                        0,
                        NetworkProfile.WAN,
                        15,
                        () -> Map.of(0, "s1n1", listener.socket().getLocalPort(), "s2n1"))) {
            List<SocketChannel> sockets = new ArrayList<>();
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                SocketChannel dialer = SocketChannel.open(new InetSocketAddress(loopback, proxy.getPort()));
                dialer.write(US_ASCII.encode("CONNECT 127.0.0.1:%d HTTP/1.1\r\nSagaledger-Node: s1n1\r\n\r\n"
                        .formatted(listener.socket().getLocalPort())));
                dialer.read(ByteBuffer.allocate(FRAME_BYTES));
                sockets.addAll(List.of(dialer, listener.accept()));
            }
            for (SocketChannel socket : sockets) {
                socket.setOption(StandardSocketOptions.TCP_NODELAY, true)
                        .configureBlocking(false)
                        .register(selector, SelectionKey.OP_READ, ByteBuffer.allocateDirect(FRAME_BYTES));
            }
            // The first round includes the JIT warm-up.
            for (int round = 0; round < 3; round++) {
                measureRound(sockets, selector);
            }
        }
    }

    private static void measureRound(List<SocketChannel> sockets, Selector selector) throws IOException {
        var random = new SplittableRandom(1);
        long[] errorMicros = new long[ROUND_SECONDS * FRAMES_PER_SECOND];
        ByteBuffer output = ByteBuffer.allocateDirect(FRAME_BYTES);
        long startCpuNanos = sumProxyCpuNanos();
        long startNanos = System.nanoTime();
        for (int sentCount = 0, receivedCount = 0; receivedCount < errorMicros.length; ) {
            long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(sentCount) / FRAMES_PER_SECOND;
            if (sentCount < errorMicros.length && System.nanoTime() >= dueNanos) {
                sockets.get(random.nextInt(sockets.size())).write(output.clear().putLong(0, System.nanoTime()));
                sentCount++;
            }
            selector.selectNow();
            for (SelectionKey key : selector.selectedKeys()) {
                var input = (ByteBuffer) key.attachment();
                ((SocketChannel) key.channel()).read(input);
                if (!input.hasRemaining()) {
                    errorMicros[receivedCount++] =
                            (System.nanoTime() - input.clear().getLong(0) - DELAY_NANOS) / 1_000;
                }
            }
            selector.selectedKeys().clear();
        }
        Arrays.sort(errorMicros);
        System.out.printf(
                "%.1f us of CPU per frame; delay error in us: least %d, p50 %d, p99 %d%n",
                (sumProxyCpuNanos() - startCpuNanos) / 1e3 / errorMicros.length,
                errorMicros[0],
                errorMicros[errorMicros.length / 2],
                errorMicros[errorMicros.length * 99 / 100]);
    }

    private static long sumProxyCpuNanos() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches("(link-proxy|datagram-relay).*"))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }
}
