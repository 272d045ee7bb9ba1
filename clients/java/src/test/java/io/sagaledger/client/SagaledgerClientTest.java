package io.sagaledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class SagaledgerClientTest {
    private static final NewTransfer TRANSFER = new NewTransfer("key-1", 1, 2, 500);

    private final Queue<Integer> scriptedStatuses = new ConcurrentLinkedQueue<>();
    private final List<List<String>> receivedBatches = new CopyOnWriteArrayList<>();
    private HttpServer server;
    private URI serverUrl;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/batch", this::answerBatch);
        server.createContext("/readyz", exchange -> sendResponse(exchange, 200, "ready"));
        server.start();
        serverUrl = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void batchesOperationsAndMatchesResultsByIndex() {
        try (var client = createClient(serverUrl)) {
            var results = IntStream.range(0, 3000)
                    .mapToObj(index -> client.createTransfer(new NewTransfer("key-" + index, 1, 2, 5)))
                    .toList();
            for (int index = 0; index < results.size(); index++) {
                assertThat(results.get(index).join().key()).isEqualTo("key-" + index);
            }
        }
        assertThat(receivedBatches).anyMatch(batch -> batch.size() > 1).allMatch(batch -> batch.size() <= 1000);
    }

    @Test
    void retriesWithTheSameLine() {
        scriptedStatuses.addAll(List.of(429, 503, 504));
        try (var client = createClient(serverUrl)) {
            assertThat(client.createTransfer(TRANSFER).join().state()).isEqualTo(Transfer.State.COMPLETED);
        }
        assertThat(receivedBatches).hasSize(4).containsOnly(receivedBatches.getFirst());
    }

    @Test
    void keepsOutcomeUnknownAfterLaterRefusal() {
        scriptedStatuses.addAll(List.of(504, 429, 404));
        try (var client = createClient(serverUrl)) {
            assertThat(getFailure(client.createTransfer(TRANSFER)).isOutcomeUnknown())
                    .isTrue();
        }
    }

    @Test
    void reportsDefiniteRefusal() {
        scriptedStatuses.addAll(List.of(503, 404));
        try (var client = createClient(serverUrl)) {
            var failure = getFailure(client.createTransfer(TRANSFER));
            assertThat(failure.getStatus()).isEqualTo(404);
            assertThat(failure.isOutcomeUnknown()).isFalse();
        }
    }

    @Test
    void repeatsAccountUpdateWithItsOwnKeyAfterAnUnknownOutcome() {
        scriptedStatuses.add(504);
        try (var client = createClient(serverUrl)) {
            client.setAccountStatus(1, Account.Status.FROZEN).join();
            client.setAccountStatus(1, Account.Status.FROZEN).join();
            client.withUpdateKey("chosen")
                    .setAccountStatus(1, Account.Status.FROZEN)
                    .join();
        }
        List<String> lines = receivedBatches.stream().map(List::getFirst).toList();
        assertThat(lines).hasSize(4);
        assertThat(lines.getFirst())
                .contains("\"status\":\"frozen\"", "\"key\"")
                .isEqualTo(lines.get(1))
                .isNotEqualTo(lines.get(2));
        assertThat(lines.getLast()).contains("\"key\":\"chosen\"");
    }

    @Test
    void failsOverFromSilentNode() throws IOException {
        try (var silentNode = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                var client = createClient(URI.create("http://127.0.0.1:" + silentNode.getLocalPort()), serverUrl)) {
            assertThat(client.createTransfer(TRANSFER).join().key()).isEqualTo(TRANSFER.key());
        }
    }

    @ParameterizedTest
    @CsvSource({"'', true", "'{\"message\":\"upstream reset\"}', true", "'{\"code\":\"no_quorum\"}', false"})
    void treats503AsDefiniteOnlyWithCodeNoQuorum(String body, boolean expectedUnknown) {
        server.createContext("/v1/participants", exchange -> sendResponse(exchange, 503, body));
        try (var client =
                new SagaledgerClient(new ClientConfig(List.of(serverUrl), "token").withRetryTimeout(Duration.ZERO))) {
            assertThat(getFailure(client.createToken("bank")).isOutcomeUnknown())
                    .isEqualTo(expectedUnknown);
        }
    }

    @Test
    void rejectsPortOutOfRange() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new ClientConfig(List.of(URI.create("http://127.0.0.1:71000")), "token"))
                .withMessageContaining("port above 65535");
    }

    @Test
    void rejectsMaxOutstandingOfZero() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new ClientConfig(List.of(serverUrl), "token", Duration.ZERO, 0, null))
                .withMessageContaining("maxOutstanding=0");
    }

    @Test
    void rejectsEmptyCertificateFile(@TempDir Path directory) throws IOException {
        Path pemFile = Files.createFile(directory.resolve("ca.pem"));
        assertThatIOException()
                .isThrownBy(() -> TlsTrust.loadAuthorities(pemFile))
                .withMessageContaining("has no valid certificate");
    }

    private static SagaledgerClient createClient(URI... nodes) {
        return new SagaledgerClient(new ClientConfig(List.of(nodes), "token").withRetryTimeout(Duration.ofSeconds(30)));
    }

    private static SagaledgerException getFailure(CompletableFuture<?> result) {
        return (SagaledgerException) catchThrowable(result::join).getCause();
    }

    private void answerBatch(HttpExchange exchange) throws IOException {
        // Like a node, this skips the blank lines that replace the operations of a batch that failed over before it was
        // sent.
        List<String> lines = new String(exchange.getRequestBody().readAllBytes(), UTF_8)
                .lines()
                .filter(line -> !line.isBlank())
                .toList();
        if (!lines.isEmpty()) {
            receivedBatches.add(lines);
        }
        StringBuilder results = new StringBuilder();
        for (int index = lines.size() - 1; index >= 0; index--) {
            int status = scriptedStatuses.isEmpty() ? 200 : scriptedStatuses.remove();
            String key = ApiJson.MAPPER.readTree(lines.get(index)).path("key").asText();
            results.append("{\"index\":%d,\"status\":%d,\"body\":{\"key\":\"%s\",\"state\":\"completed\"}}\n"
                    .formatted(index, status, key));
        }
        sendResponse(exchange, 200, results.toString());
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
