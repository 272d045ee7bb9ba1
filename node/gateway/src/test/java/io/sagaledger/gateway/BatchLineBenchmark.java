package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.group.DefaultChannelGroup;
import io.sagaledger.gateway.operation.GatewayContext;
import io.sagaledger.memory.MemoryPlan;
import io.sagaledger.model.AliasHasher;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Tokens;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferResponseRow;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.routing.ClientSink;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Executor;

/**
 * Prints the gateway's CPU time and allocation per batch line of several shapes, without sockets and with warm caches. The shapes take
 * turns, so that the compiler specializes for none.
 */
final class BatchLineBenchmark {
    private static final int LINES_PER_CHUNK = 200;
    private static final int CHUNKS_PER_ROUND = 1_000;
    private static final int ROUND_COUNT = 12;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private static final String TERMS = "'op':'create_transfer','key':'%1$s','payer':%2$d,'payee':%3$d,'amount':%4$d";
    private static final String REFERENCE = "Invoice 2027-0042 of 8 January, customer 88213, delivery note 7731";
    private static final Map<String, String> METADATA =
            Map.of("end_to_end_id", "E2E-20270108-000042-7731", "debtor", "Example Trading Company", "purpose", "SUPP");

    /** {@code line} has a key, a payer, a payee and an amount as arguments. {@code response} answers it. */
    private record Shape(String name, String line, ResponseRow response) {}

    private BatchLineBenchmark() {}

    static void main() {
        String uuid = new UUID(-1, -1).toString();
        ResponseRow plain = createTransfer(uuid, null, Map.of());
        var account = new ResponseRow();
        ResponseCodec.tryEncodeRow(FakeBackend.createAccount(12_345_678), account);
        List<Shape> shapes = List.of(
                new Shape("plain", "{" + TERMS + "}", plain),
                new Shape(
                        "reordered",
                        "{'amount':%4$d,'key':'%1$s','op':'create_transfer','payee':%3$d,'payer':%2$d}",
                        plain),
                new Shape("whitespace", "{ " + TERMS.replace(":", " : ").replace(",", " , ") + " }\r", plain),
                new Shape(
                        "text_key",
                        "{" + TERMS.replace("%1$s", "order-%2$d") + "}",
                        createTransfer("order-1234567", null, Map.of())),
                new Shape(
                        "reference",
                        "{" + TERMS + ",'reference':'" + REFERENCE + "'}",
                        createTransfer(uuid, REFERENCE, Map.of())),
                new Shape(
                        "escapes",
                        "{" + TERMS + ",'reference':'M\\u00fcller " + REFERENCE + "'}",
                        createTransfer(uuid, "M\u00fcller " + REFERENCE, Map.of())),
                new Shape(
                        "metadata",
                        "{" + TERMS + ",'reference':'" + REFERENCE
                                + "','metadata':{'end_to_end_id':'E2E-20270108-000042-7731','debtor':'Example Trading Company','purpose':'SUPP'}}",
                        createTransfer(uuid, REFERENCE, METADATA)),
                new Shape("get_transfer", "{'op':'get_transfer','payer':%2$d,'key':'%1$s'}", plain),
                new Shape("get_account", "{'op':'get_account','id':%2$d}", account));
        var backend = new RowBackend();
        var channel = new EmbeddedChannel();
        GatewayContext context = openBatch(channel, backend);
        double[] leastNanos = new double[shapes.size()];
        for (int round = 1; round <= ROUND_COUNT; round++) {
            for (int index = 0; index < shapes.size(); index++) {
                backend.response = shapes.get(index).response();
                ByteBuf chunk = ByteBufUtil.writeAscii(
                        channel.alloc(), createChunk(shapes.get(index).line()));
                long startBytes = THREADS.getCurrentThreadAllocatedBytes();
                long startNanos = THREADS.getCurrentThreadCpuTime();
                for (int count = 0; count < CHUNKS_PER_ROUND; count++) {
                    channel.writeInbound(chunk.retainedDuplicate());
                    channel.runPendingTasks();
                    channel.releaseOutbound();
                }
                double lineCount = LINES_PER_CHUNK * CHUNKS_PER_ROUND;
                double nanos = (THREADS.getCurrentThreadCpuTime() - startNanos) / lineCount;
                leastNanos[index] = round == 1 ? nanos : Math.min(leastNanos[index], nanos);
                if (round == ROUND_COUNT) {
                    System.out.printf(
                            "%s: %.0f ns, %.0f B%n",
                            shapes.get(index).name(),
                            leastNanos[index],
                            (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / lineCount);
                }
                chunk.release();
            }
        }
        assertThat(context.queues().getQueue(1).getResultCount())
                .isEqualTo(backend.answeredCount)
                .isEqualTo((long) ROUND_COUNT * shapes.size() * CHUNKS_PER_ROUND * LINES_PER_CHUNK);
        channel.finishAndReleaseAll();
    }

    private static GatewayContext openBatch(EmbeddedChannel channel, Backend backend) {
        var config = new GatewayConfig(
                new InetSocketAddress(0),
                0,
                FakeBackend.SHARD_COUNT,
                FakeBackend.HISTORY_ORIGIN,
                new AliasHasher(0),
                Tokens.hashToken(FakeBackend.OPERATOR_TOKEN),
                null,
                new GatewayLimits(1_000, 16 << 10, 1_000, 600_000, 1_000_000, 100_000_000),
                MemoryPlan.createFromJvmLimits(1).getRequestBudget());
        var connections = new DefaultChannelGroup(channel.eventLoop());
        GatewayContext context = GatewayContext.create(config, backend, connections::size);
        channel.pipeline().addLast(Gateway.createInitializer(context, connections, List.of(channel.eventLoop())));
        channel.writeInbound(ByteBufUtil.writeAscii(
                channel.alloc(),
                "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\nAuthorization: Bearer "
                        + FakeBackend.PAYER_TOKEN + "\r\n\r\n"));
        return context;
    }

    private static String createChunk(String line) {
        var random = new SplittableRandom(1);
        var lines = new StringBuilder();
        for (int index = 0; index < LINES_PER_CHUNK; index++) {
            long payer = random.nextLong(1, 40_000_000);
            lines.append(line.replace('\'', '"')
                            .formatted(
                                    new UUID(random.nextLong(), random.nextLong()),
                                    payer,
                                    payer + 1,
                                    random.nextInt(100, 2_000)))
                    .append('\n');
        }
        return Integer.toHexString(lines.length()) + "\r\n" + lines + "\r\n";
    }

    private static ResponseRow createTransfer(String key, String reference, Map<String, String> metadata) {
        var row = new ResponseRow();
        TransferResponseRow.setTransfer(row, FakeBackend.createCompletedTransfer(key));
        TransferResponseRow.setParties(row, 12_345_678, 2_345_678, 1, 2);
        var details = new SagaDetails(
                PackedKey.of(key), reference, null, TransferAttributes.of(Metadata.of(metadata), false));
        if (!details.fitsInRow()) {
            row.setTail(details.encode());
        }
        return row;
    }

    /** Answers all rows of a flush with {@link #response}, in the next task. */
    private static final class RowBackend extends FakeBackend {
        private ResponseRow response;
        private long answeredCount;

        @Override
        public RequestChannel openChannel(Executor eventLoop, ClientSink receiver) {
            return new RequestChannel() {
                private final long[] requestIds = new long[LINES_PER_CHUNK];
                private int requestCount;

                @Override
                public void submitRow(RequestRow request, long requestId) {
                    requestIds[requestCount++] = requestId;
                }

                @Override
                public void flushRequests() {
                    eventLoop.execute(() -> {
                        for (int index = 0; index < requestCount; index++) {
                            receiver.sendRow(requestIds[index], response);
                        }
                        answeredCount += requestCount;
                        requestCount = 0;
                    });
                }
            };
        }
    }
}
