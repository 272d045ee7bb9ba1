package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.sagaledger.memory.MemoryPlan;
import io.sagaledger.model.AliasHasher;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Tokens;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.routing.ClientSink;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Prints the event loop's CPU time per operation, against a backend that answers from another thread. The load comes from
 * {@code h2load} and {@code curl}, which must be on the PATH.
 */
final class GatewayBenchmark {
    private static final int RUN_COUNT = 4;
    private static final int BATCH_LINE_COUNT = 10_000;
    private static final int BATCH_COUNT = 300;
    private static final int REQUEST_COUNT = 500_000;
    private static final int EVENT_PAGES_PER_SHARD = 2_000;
    private static final String KEY = "3f2b8c1e-7d4a-4b6f-9e0c-5a1d2c3b4e5f";
    private static final String AUTHORIZATION = "Authorization: Bearer " + FakeBackend.PAYER_TOKEN;
    private static final String TRANSFER_FIELDS = "\"payer\":12345678,\"payee\":23456789,\"amount\":1250}\n";
    private static final List<Response.Transfer> EVENT_PAGE =
            Collections.nCopies(256, FakeBackend.createCompletedTransfer(KEY));

    private GatewayBenchmark() {}

    static void main() throws Exception {
        Path single = Files.writeString(Files.createTempFile("single", ".json"), "{" + TRANSFER_FIELDS);
        String line = "{\"op\":\"create_transfer\",\"key\":\"" + KEY + "\"," + TRANSFER_FIELDS;
        Path batch = Files.writeString(Files.createTempFile("batch", ".ndjson"), line.repeat(BATCH_LINE_COUNT));
        GatewayLimits limits = new GatewayLimits(1_000, 1_000, 1_000, 60_000, 1_000_000, 100_000_000);
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        GatewayConfig config = new GatewayConfig(
                address,
                0,
                FakeBackend.SHARD_COUNT,
                FakeBackend.HISTORY_ORIGIN,
                new AliasHasher(0),
                Tokens.hashToken(FakeBackend.OPERATOR_TOKEN),
                null,
                limits,
                MemoryPlan.createFromJvmLimits(1).getRequestBudget());
        EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try (ScheduledExecutorService worker = Executors.newSingleThreadScheduledExecutor();
                Gateway gateway = Gateway.start(config, new DelayingBackend(worker), eventLoop)) {
            String url = "http://127.0.0.1:" + gateway.getAddress().getPort();
            measureCommand(
                    "batch line",
                    eventLoop,
                    BATCH_COUNT * BATCH_LINE_COUNT,
                    "h2load --h1 -c4 -n%d -d %s %s/v1/batch".formatted(BATCH_COUNT, batch, url));
            measureCommand(
                    "HTTP/2 request",
                    eventLoop,
                    REQUEST_COUNT,
                    "h2load -c4 -m500 -n%d -d %s %s/v1/transfers".formatted(REQUEST_COUNT, single, url));
            measureCommand(
                    "HTTP/1.1 request",
                    eventLoop,
                    REQUEST_COUNT / 5,
                    "h2load --h1 -c500 -n%d -d %s %s/v1/transfers".formatted(REQUEST_COUNT / 5, single, url));
            measureCommand(
                    "event",
                    eventLoop,
                    FakeBackend.SHARD_COUNT * EVENT_PAGES_PER_SHARD * EVENT_PAGE.size(),
                    "curl -sf " + url + "/v1/events?follow=false");
        } finally {
            eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
            Files.delete(single);
            Files.delete(batch);
        }
    }

    /** Run 0 includes the JIT warm-up. */
    private static void measureCommand(String name, EventLoopGroup eventLoop, int operationCount, String command)
            throws Exception {
        List<String> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
        arguments.addAll(List.of("-H", AUTHORIZATION, "-H", "Idempotency-Key: " + KEY));
        for (int run = 0; run < RUN_COUNT; run++) {
            long startCpuNanos = getCpuNanos(eventLoop);
            long startNanos = System.nanoTime();
            assertThat(new ProcessBuilder(arguments)
                            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                            .start()
                            .waitFor())
                    .isZero();
            assertThat(DelayingBackend.TRANSFER_COUNT.sumThenReset()).isEqualTo(operationCount);
            System.out.printf(
                    "%s, run %d: %.2f us of CPU, %,.0f/s%n",
                    name,
                    run,
                    (getCpuNanos(eventLoop) - startCpuNanos) / 1e3 / operationCount,
                    operationCount * 1e9 / (System.nanoTime() - startNanos));
        }
    }

    private static long getCpuNanos(EventLoopGroup eventLoop) throws Exception {
        return eventLoop
                .submit(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime)
                .get();
    }

    /** Answers each burst of requests after 1 ms. */
    private static final class DelayingBackend extends FakeBackend {
        static final LongAdder TRANSFER_COUNT = new LongAdder();

        private final ScheduledExecutorService worker;

        DelayingBackend(ScheduledExecutorService worker) {
            this.worker = worker;
        }

        @Override
        public RequestChannel openChannel(Executor eventLoop, ClientSink receiver) {
            return new RequestChannel() {
                private List<Runnable> burst = new ArrayList<>();

                @Override
                public void submitRow(RequestRow row, long requestId) {
                    var request = (Request) row.decodeRequest(RequestFormat.INSTANCE);
                    Response response = createResponse(request);
                    burst.add(() -> deliverResponse(receiver, requestId, request, response));
                }

                @Override
                public void flushRequests() {
                    List<Runnable> responses = burst;
                    burst = new ArrayList<>();
                    var _ = worker.schedule(
                            () -> eventLoop.execute(() -> responses.forEach(Runnable::run)), 1, TimeUnit.MILLISECONDS);
                }
            };
        }

        @Override
        Response createResponse(Request request) {
            if (!(request instanceof ListEvents list)) {
                TRANSFER_COUNT.add(request instanceof CreateTransfer ? 1 : 0);
                return super.createResponse(request);
            }
            if (list.offset() < 0) {
                return Response.EventPage.createEmpty((long) EVENT_PAGES_PER_SHARD * EVENT_PAGE.size());
            }
            TRANSFER_COUNT.add(list.limit());
            return createFullPage(EVENT_PAGE.subList(0, list.limit()), list.offset());
        }
    }
}
