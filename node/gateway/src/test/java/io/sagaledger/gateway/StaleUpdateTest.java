package io.sagaledger.gateway;

import static io.sagaledger.gateway.FakeBackend.OPERATOR_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.concurrent.EventExecutor;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.audit.RecordAction;
import io.sagaledger.model.operation.cluster.FencedWrite;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StaleUpdateTest extends GatewayTestBase {
    private static final long PAUSE_MILLIS = 1_200;
    private static final String UPDATE_LINE = "{'op':'update_account','id':1,'status':'open'}\n";
    private static final String READ_LINE = "{'op':'get_account','id':1}\n";
    private static final String HEADERS =
            " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + OPERATOR_TOKEN + "\r\n";
    private static final String UPDATE = "PATCH /v1/accounts/1" + HEADERS
            + "Connection: close\r\nContent-Length: 17\r\n\r\n" + toJson("{'status':'open'}");

    @Test
    void refusesUpdatesThatWereInSocketsOrTheAcceptQueueDuringAPause() throws Exception {
        Socket accepted = sendRaw("");
        Socket idle = sendRaw("");
        List<DuplexClient> batches = List.of(openBatch(false), openBatch(true));

        CompletableFuture<Void> resume = pauseEventLoops(eventLoops);
        writeUpdate(accepted);
        List<Socket> sockets = new ArrayList<>(List.of(accepted));
        // More than the 16 connections that one poll accepts.
        for (int count = 0; count < 40; count++) {
            sockets.add(sendRaw(UPDATE));
        }
        batches.forEach(batch -> batch.writeJson(UPDATE_LINE + READ_LINE));
        Thread.sleep(PAUSE_MILLIS);
        resume.complete(null);

        for (Socket socket : sockets) {
            assertThat(readResponses(socket)).startsWith("HTTP/1.1 503").contains("no_quorum");
        }
        for (DuplexClient batch : batches) {
            assertThat(List.of(readStatus(batch), readStatus(batch))).containsExactly(503, 200);
        }
        assertThat(backend.requests).hasOnlyElementsOfType(GetAccount.class);

        Thread.sleep(PAUSE_MILLIS);
        writeUpdate(idle);
        assertThat(readResponses(idle)).startsWith("HTTP/1.1 200");
        assertThat(exchangeRaw(UPDATE)).startsWith("HTTP/1.1 200");
        for (DuplexClient batch : batches) {
            batch.writeJson(UPDATE_LINE);
            assertThat(readStatus(batch)).isEqualTo(200);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesStaleUpdatesWhileTheAcceptQueueDrainsSlowly(boolean epoll) throws Exception {
        assumeTrue(!epoll || Epoll.isAvailable());
        IoHandlerFactory handlers = epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
        var pollDelayMillis = new AtomicLong();
        EventLoopGroup slowLoops = new MultiThreadIoEventLoopGroup(
                1, executor -> createSlowHandler(handlers.newHandler(executor), pollDelayMillis));
        List<Socket> sockets = new ArrayList<>();
        try {
            restartGateway(GatewayLimits.DEFAULT, null, slowLoops);

            assertThat(exchangeRaw(UPDATE)).startsWith("HTTP/1.1 200");
            backend.requests.clear();

            CompletableFuture<Void> resume = pauseEventLoops(slowLoops);

            for (int count = 0; count < 80; count++) {
                sockets.add(sendRaw(UPDATE));
            }
            Thread.sleep(PAUSE_MILLIS);
            pollDelayMillis.set(60);
            resume.complete(null);

            for (Socket socket : sockets) {
                assertThat(readResponses(socket)).startsWith("HTTP/1.1 503");
            }
            assertThat(backend.requests).isEmpty();
        } finally {
            restartGateway(GatewayLimits.DEFAULT, null);
            slowLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    /** A shard can refuse such an update only if it shows that it is older than a freeze that was sent during the pause. */
    @Test
    void datesAnUpdateBeforeTheEndOfAShortPause() throws Exception {
        assertThat(exchangeRaw(UPDATE)).startsWith("HTTP/1.1 200");
        backend.fencedWrites.clear();
        long startNanos = System.nanoTime();
        CompletableFuture<Void> resume = pauseEventLoops(eventLoops);
        Socket socket = sendRaw(UPDATE);
        Thread.sleep(400);
        resume.complete(null);
        readResponses(socket);
        assumeTrue(
                !backend.fencedWrites.isEmpty() || System.nanoTime() - startNanos < TimeUnit.MILLISECONDS.toNanos(500),
                "the host extended the pause");

        assertThat(backend.fencedWrites).allMatch(write -> write.waitMillis() >= 400);
    }

    /** A sender's kernel keeps what exceeds the receive window, and sends it only after the node has emptied its socket. */
    @Test
    void refusesAnUpdateThatFollowsALargeBacklogOfAPause() throws Exception {
        String body = toJson(READ_LINE.replace("}", " ".repeat(300) + "}").repeat(100));
        String batch = "POST /v1/batch" + HEADERS + "Content-Length: " + body.length() + "\r\n\r\n" + body;

        CompletableFuture<Void> resume = pauseEventLoops(eventLoops);
        Socket earlySocket = sendRaw(batch);
        Socket lateSocket = sendRaw(batch);
        Thread.sleep(PAUSE_MILLIS);
        resume.complete(null);
        Thread.sleep(500);
        writeUpdate(earlySocket);

        assertThat(readResponses(earlySocket)).containsSubsequence("HTTP/1.1 200", "HTTP/1.1 503");
        assertThat(backend.fencedWrites).isEmpty();
        Thread.sleep(6_000);
        writeUpdate(lateSocket);
        assertThat(readResponses(lateSocket)).containsSubsequence("HTTP/1.1 200", "HTTP/1.1 200");
    }

    @Test
    void refusesUpdatesThatWaitedForAStalledListener() throws Exception {
        // The listener has the first event loop, so the next connection gets the second.
        CompletableFuture<Void> resume =
                pauseEventLoops(List.of(eventLoops.iterator().next()));
        Socket socket = sendRaw(UPDATE);
        Thread.sleep(PAUSE_MILLIS);
        resume.complete(null);

        assertThat(readResponses(socket)).startsWith("HTTP/1.1 503");
    }

    @Test
    void reportsUnknownOutcomeOnlyAfterTheDeadlineOfTheUpdate() throws Exception {
        backend.override = _ -> new Response.Problem(ErrorCode.OUTCOME_UNKNOWN, "interrupted");
        DuplexClient batch = openStream(false, OPERATOR_TOKEN, HttpMethod.POST, "/v1/batch");
        long startNanos = System.nanoTime();
        batch.writeJson(UPDATE_LINE);
        List<CompletableFuture<Long>> responseNanos = new ArrayList<>();
        for (String route :
                List.of("PATCH /v1/accounts/1", "PUT /v1/retention", "POST /v1/participants/bank/holds/release")) {
            HttpRequest request = buildRequest(
                            OPERATOR_TOKEN, route, route.startsWith("PUT") ? "{'key_hours':1}" : "{}")
                    .build();
            responseNanos.add(client.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                    .thenApply(response -> {
                        assertThat(response.statusCode()).as(response.body()).isEqualTo(504);
                        return System.nanoTime();
                    }));
        }
        assertThat(readStatus(batch)).isEqualTo(504);
        responseNanos.add(CompletableFuture.completedFuture(System.nanoTime()));

        assertThat(responseNanos)
                .allSatisfy(nanos -> assertThat(TimeUnit.NANOSECONDS.toMillis(nanos.join() - startNanos))
                        .isGreaterThan(FencedWrite.TIMEOUT_MILLIS));
    }

    @ParameterizedTest
    @CsvSource({"true,200", "false,503"})
    void refusesPipelinedUpdateOnlyIfTheQuorumWasLostWhileItWaited(boolean hasQuorum, int expected) throws Exception {
        backend.deferredRequests = GetAccount.class::isInstance;
        Socket socket = sendRaw("GET /v1/accounts/1" + HEADERS + "\r\n" + UPDATE);
        Runnable firstResponse = backend.deferredResponses.take();

        backend.hasQuorum = hasQuorum;
        Thread.sleep(2 * PAUSE_MILLIS);
        backend.hasQuorum = true;
        firstResponse.run();

        assertThat(readResponses(socket)).containsSubsequence("HTTP/1.1 200", "HTTP/1.1 " + expected);
    }

    @Test
    void datesAPipelinedUpdateFromItsArrival() throws Exception {
        assertThat(exchangePipelinedUpdate(600)).containsSubsequence("HTTP/1.1 200", "HTTP/1.1 200");

        assertThat(backend.fencedWrites).singleElement().matches(write -> write.waitMillis() >= 600);
    }

    /** A shard compares an update only with those of the last {@code TIMEOUT_MILLIS}. */
    @Test
    void refusesAPipelinedUpdateThatWaitedBeyondItsTimeout() throws Exception {
        assertThat(exchangePipelinedUpdate(FencedWrite.TIMEOUT_MILLIS + 100))
                .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 503");

        assertThat(backend.fencedWrites).isEmpty();
    }

    @Test
    void datesEachUpdateOfASteadyPipelineFromItsOwnArrival() throws Exception {
        String read = "GET /v1/accounts/1" + HEADERS + "\r\n";
        backend.deferredRequests = GetAccount.class::isInstance;
        Socket socket = sendRaw(read.repeat(3));
        // Two requests always wait behind the one that is being served.
        for (int count = 0; count < 12; count++) {
            Runnable response = backend.deferredResponses.take();
            socket.getOutputStream().write(read.getBytes(StandardCharsets.UTF_8));
            Thread.sleep(100);
            response.run();
        }
        long sentNanos = System.nanoTime();
        writeUpdate(socket);
        for (int count = 0; count < 3; count++) {
            backend.deferredResponses.take().run();
        }
        readResponses(socket);

        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sentNanos);
        assertThat(backend.fencedWrites).singleElement().matches(write -> write.waitMillis() < elapsedMillis + 1_000);
    }

    /** The node itself has stopped reading, so the update may have waited in the sender's kernel. */
    @Test
    void datesAnUpdateFromTheStartOfALargePipeline() throws Exception {
        String paddedRead = "GET /v1/accounts/1" + HEADERS + "X-Padding: " + "x".repeat(1_000) + "\r\n\r\n";
        int readCount = 40;
        backend.deferredRequests = GetAccount.class::isInstance;
        Socket socket = sendRaw(paddedRead.repeat(readCount));
        Runnable firstResponse = backend.deferredResponses.take();
        Thread.sleep(1_000);
        firstResponse.run();
        for (int count = 1; count < readCount; count++) {
            backend.deferredResponses.take().run();
        }
        Thread.sleep(100);
        writeUpdate(socket);

        String responses = readResponses(socket);

        assertThat(backend.fencedWrites).allMatch(write -> write.waitMillis() >= 1_000);
        assertThat(backend.fencedWrites.isEmpty()).isEqualTo(responses.contains("HTTP/1.1 503"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/audited", "/v1/deferred"})
    void refusesAFencedExtraRouteThatWaitedThroughAPause(String path) throws Exception {
        CompletableFuture<Void> resume = pauseEventLoops(eventLoops);
        Socket socket = sendRaw(formatPost(path));
        Thread.sleep(PAUSE_MILLIS);
        resume.complete(null);

        assertThat(readResponses(socket)).startsWith("HTTP/1.1 503").contains("no_quorum");
        assertThat(backend.requests).isEmpty();
        Thread.sleep(PAUSE_MILLIS);
        assertThat(exchangeRaw(formatPost(path))).startsWith("HTTP/1.1 200");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAFencedExtraRouteWhoseAuditRecordIsDelayed(boolean paused) throws Exception {
        backend.deferredRequests = RecordAction.class::isInstance;
        Socket socket = sendRaw(formatPost("/v1/audited"));
        Runnable recordResponse = backend.deferredResponses.take();

        CompletableFuture<Void> resume = pauseEventLoops(paused ? eventLoops : List.of());
        Thread.sleep(paused ? PAUSE_MILLIS : FencedWrite.TIMEOUT_MILLIS + 100);
        resume.complete(null);
        recordResponse.run();

        assertThat(readResponses(socket)).startsWith("HTTP/1.1 503").contains("no_quorum");
    }

    @Test
    void runsAFencedExtraRouteWithDeferredAuditingWithoutAQuorum() throws Exception {
        backend.hasQuorum = false;
        Thread.sleep(2 * PAUSE_MILLIS);

        assertThat(exchangeRaw(formatPost("/v1/deferred"))).startsWith("HTTP/1.1 200");
        assertThat(backend.deferredActions).hasSize(1);
    }

    private static String formatPost(String path) {
        return "POST " + path + HEADERS + "Connection: close\r\nContent-Length: 0\r\n\r\n";
    }

    private String exchangePipelinedUpdate(long delayMillis) throws Exception {
        backend.deferredRequests = GetAccount.class::isInstance;
        Socket socket = sendRaw("GET /v1/accounts/1" + HEADERS + "\r\n" + UPDATE);
        Runnable firstResponse = backend.deferredResponses.take();
        Thread.sleep(delayMillis);
        firstResponse.run();
        return readResponses(socket);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "PATCH /v1/accounts/1|'status':'open'|'update_account','id':1",
                "PUT /v1/participants/bank|'approval_url':null|'put_participant','name':'bank'",
                "PUT /v1/fees/EUR|'fixed':1,'basis_points':2|'put_fee','currency':'EUR'",
                "PUT /v1/retention|'key_hours':1|'put_retention'"
            })
    void submitsUpdateWithADeadlineAndItsOptionalKey(String route, String fields, String line) throws Exception {
        String body = "{" + fields + "}";
        assertThat(sendRequest(buildRequest(OPERATOR_TOKEN, route, body)).status())
                .isEqualTo(200);
        assertThat(sendAsOperator(route, body).status()).isEqualTo(200);
        DuplexClient batch = openBatch(false);
        batch.writeJson("{'op':" + line + ",'key':'line'," + fields + "}\n");
        assertThat(readStatus(batch)).isEqualTo(200);

        assertThat(backend.fencedWrites).extracting(FencedWrite::key).containsExactly(null, "key", "line");
        assertThat(backend.fencedWrites)
                .extracting(FencedWrite::deadlineMillis)
                .containsOnly(FakeBackend.TIME_MILLIS + FencedWrite.TIMEOUT_MILLIS);
    }

    private static IoHandler createSlowHandler(IoHandler handler, AtomicLong pollDelayMillis) {
        return (IoHandler) Proxy.newProxyInstance(
                IoHandler.class.getClassLoader(), new Class<?>[] {IoHandler.class}, (_, method, arguments) -> {
                    Object result = method.invoke(handler, arguments);
                    if (method.getName().equals("run")) {
                        Thread.sleep(pollDelayMillis.get());
                    }
                    return result;
                });
    }

    private static CompletableFuture<Void> pauseEventLoops(Iterable<EventExecutor> eventLoops)
            throws InterruptedException {
        var resume = new CompletableFuture<Void>();
        for (EventExecutor eventLoop : eventLoops) {
            var paused = new CountDownLatch(1);
            eventLoop.execute(() -> {
                paused.countDown();
                resume.join();
            });
            paused.await();
        }
        return resume;
    }

    private DuplexClient openBatch(boolean http2) throws Exception {
        DuplexClient batch = openStream(http2, OPERATOR_TOKEN, HttpMethod.POST, "/v1/batch");
        batch.writeJson(READ_LINE);
        assertThat(readStatus(batch)).isEqualTo(200);
        return batch;
    }

    private static int readStatus(DuplexClient batch) throws Exception {
        return batch.readLine().get("status").asInt();
    }

    private static void writeUpdate(Socket socket) throws IOException {
        socket.getOutputStream().write(UPDATE.getBytes(StandardCharsets.UTF_8));
    }

    private static String readResponses(Socket socket) throws IOException {
        try (socket) {
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
