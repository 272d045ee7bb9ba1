package io.sagaledger.server.thread;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.transport.EventLoops;
import io.sagaledger.transport.Lane;
import io.sagaledger.transport.PeerTransport;
import io.sagaledger.transport.TransportConfig;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Reads the TCP stream that a scheduler's transport writes. Each write of frames starts a new record there. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CycleWriteTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final int PEER = 2;
    private static final int RECORD_HEADER_BYTES = 16;
    private static final long LONG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Actor<int[]> consensus = new Actor<>();
    private final List<Actor<int[]>> workers = List.of(new Actor<>(), new Actor<>());
    private final AtomicReference<Runnable> nextCycleInput = new AtomicReference<>();
    private final CycleScheduler<int[]> scheduler = new CycleScheduler<>(
            this::beginCycle,
            consensus,
            _ -> {},
            workers,
            new WorkerThread.Timeouts(LONG_INTERVAL_NANOS, LONG_INTERVAL_NANOS),
            name -> Thread.ofPlatform().name(name, 0).daemon().factory());

    @Test
    void writesFramesOfConsensusAndAllWorkersTogether() throws Exception {
        consensus.start(new int[0], _ -> Long.MAX_VALUE);
        workers.forEach(worker -> worker.start(new int[0], _ -> Long.MAX_VALUE));
        scheduler.startThreads();
        try (var sender = new PeerTransport(createConfig(1), scheduler.getEventLoop());
                var receiver = new PeerTransport(createConfig(PEER), EventLoops.createGroup("peer-io", 1));
                var relay = new ServerSocket(0, 1, LOOPBACK)) {
            InetSocketAddress address = receiver.startListening(new InetSocketAddress(LOOPBACK, 0), (_, _, _, _) -> {});
            sender.setPeerAddress(PEER, new InetSocketAddress(LOOPBACK, relay.getLocalPort()));
            try (Socket senderSide = relay.accept();
                    var receiverSide = new Socket(LOOPBACK, address.getPort())) {
                relayRecord(senderSide, receiverSide);
                relayRecord(receiverSide, senderSide);
                while (!sender.isConnected(PEER)) {
                    Thread.sleep(10);
                }

                nextCycleInput.set(() -> postFrames(sender));
                consensus.postTask(_ -> {});

                String record;
                do {
                    record = relayRecord(senderSide, receiverSide);
                } while (!record.contains("frame of"));
                assertThat(record)
                        .contains(
                                "frame of input",
                                "frame of first worker",
                                "frame of second worker",
                                "frame of proposal");
            }
        } finally {
            scheduler.stopThreads();
        }
    }

    /** Returns the cycle's interval. The cycle with the input gets one in which no worker misses the deadline. */
    private long beginCycle() {
        Runnable input = nextCycleInput.getAndSet(null);
        if (input == null) {
            return TimeUnit.MILLISECONDS.toNanos(1);
        }
        input.run();
        return LONG_INTERVAL_NANOS;
    }

    private void postFrames(PeerTransport sender) {
        consensus.postTask(_ -> sendText(sender, Lane.CONSENSUS, "frame of input"));
        workers.getFirst().postTask(_ -> sendText(sender, Lane.SHARD, "frame of first worker"));
        workers.getLast().postTask(_ -> {
            sendText(sender, Lane.SHARD, "frame of second worker");
            consensus.postTask(_ -> sendText(sender, Lane.CONSENSUS, "frame of proposal"));
        });
    }

    private static void sendText(PeerTransport sender, Lane lane, String text) {
        sender.sendFrame(PEER, lane, 0, text.getBytes(ISO_8859_1));
    }

    /** Copies one record, and returns its payload. */
    private static String relayRecord(Socket source, Socket destination) throws IOException {
        var input = new DataInputStream(source.getInputStream());
        byte[] header = new byte[RECORD_HEADER_BYTES];
        input.readFully(header);
        byte[] payload = input.readNBytes(ByteBuffer.wrap(header).getInt());
        destination.getOutputStream().write(header);
        destination.getOutputStream().write(payload);
        return new String(payload, ISO_8859_1);
    }

    private static TransportConfig createConfig(int node) {
        return new TransportConfig(
                "cluster",
                "settings",
                node,
                () -> new byte[0],
                _ -> false,
                id -> "node" + id,
                _ -> Optional.empty(),
                null,
                TimeUnit.MINUTES.toMillis(1),
                0);
    }
}
