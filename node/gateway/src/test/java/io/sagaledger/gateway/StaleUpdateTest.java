package io.sagaledger.gateway;

import static io.sagaledger.gateway.FakeBackend.OPERATOR_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.concurrent.EventExecutor;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.cluster.FencedWrite;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

        CompletableFuture<Void> resume = pauseEventLoops();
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

    private CompletableFuture<Void> pauseEventLoops() throws InterruptedException {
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
