package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code deploy/haproxy.cfg} in front of a mock node, which answers the first request for each path slowly. */
@Timeout(120)
class HaproxyConfigTest {
    private static final Duration FIRST_RESPONSE_DELAY = Duration.ofSeconds(3);

    private static final List<String> KEYED_PATHS = List.of(
            "/v1/transfers",
            "/v1/holds",
            "/v1/transfer-groups",
            "/v1/transfers/1/refunds",
            "/v1/accounts/1",
            "/v1/accounts/1/deposits",
            "/v1/accounts/1/withdrawals",
            "/v1/fees/EUR/sweeps");

    private static final List<String> UNKEYED_PATHS = List.of(
            "/v1/batch", "/v1/participants/bank/tokens", "/v1/participants/bank/holds/release", "/v1/cluster/moves");

    private final Set<String> requestedPaths = ConcurrentHashMap.newKeySet();
    private final Set<String> repeatedPaths = ConcurrentHashMap.newKeySet();

    /** Without the health checks, a pause of this process cannot mark the node as down. */
    private static final String HEALTH_CHECKS = "default-server .*| track \\S+";

    @TempDir
    private Path directory;

    private volatile boolean failsChecksDuringRequest;
    private HttpServer node;
    private Process proxy;
    private int port;
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /** Omits the lines that match {@code omittedPattern}, and those of TLS and of the other sites. */
    private void startProxy(String omittedPattern) throws Exception {
        startProxy(omittedPattern, "");
    }

    private void startProxy(String omittedPattern, String addedDefault) throws Exception {
        startNode(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        port = LoopbackPorts.reservePort();
        String config = Files.readString(Path.of("../../deploy/haproxy.cfg"))
                .replace("mode http", "mode http\n" + addedDefault)
                .replace(":7000", ":" + port)
                .replaceAll("(?m)^ *(server s[2-5]|default-server ssl) .*\n", "")
                .replaceAll(omittedPattern, "")
                .replace("192.0.2.1:7100", "127.0.0.1:" + node.getAddress().getPort());
        proxy = ReverseProxy.HAPROXY.startProcess(directory, config);
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(() -> sendRequest(client, port, "/readyz").join() == 200);
    }

    private void startNode(InetSocketAddress address) throws IOException {
        node = HttpServer.create(address, 0, "/", this::handleRequest);
        node.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        node.start();
    }

    @AfterEach
    void stopProxy() throws InterruptedException {
        client.shutdownNow();
        node.stop(0);
        if (proxy != null) {
            proxy.destroyForcibly().waitFor();
        }
    }

    @Test
    void repeatsOnlyRequestsWhoseRouteUsesTheKeyHeader() throws Exception {
        startProxy(HEALTH_CHECKS);
        List<CompletableFuture<Integer>> statuses = Stream.concat(KEYED_PATHS.stream(), UNKEYED_PATHS.stream())
                .map(path -> sendRequest(client, port, path))
                .toList();

        assertThat(statuses).map(CompletableFuture::join).containsOnly(200);
        assertThat(repeatedPaths).containsExactlyInAnyOrderElementsOf(KEYED_PATHS);
    }

    @Test
    void forwardsTheUrlOfAThousandLongIds() throws Exception {
        startProxy(HEALTH_CHECKS);
        String ids = "9007199254740991%2C".repeat(999) + "9007199254740991";

        assertThat(sendRequest(client, port, "/accounts?ids=" + ids).join()).isEqualTo(200);
    }

    @Test
    void doesNotRepeatARequestWhoseClientHasLeft() throws Exception {
        startProxy(HEALTH_CHECKS);
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream()
                    .write(
                            "PATCH /v1/accounts/1 HTTP/1.1\r\nHost: node\r\nIdempotency-Key: key\r\nContent-Length: 2\r\n\r\n{}"
                                    .getBytes(StandardCharsets.UTF_8));
            await().pollInterval(Duration.ofMillis(5))
                    .atMost(Duration.ofMinutes(1))
                    .until(() -> requestedPaths.contains("/v1/accounts/1"));
        }
        assumeTrue(repeatedPaths.isEmpty(), "the host delayed the client beyond the first repetition");

        // The response to this request follows its own repetition, which is due later.
        assertThat(sendRequest(client, port, "/v1/accounts/2").join()).isEqualTo(200);
        Thread.sleep(200);

        assertThat(repeatedPaths).containsExactly("/v1/accounts/2");
    }

    @Test
    void doesNotDeliverABatchWhoseClientHasLeft() throws Exception {
        startProxy(HEALTH_CHECKS);
        InetSocketAddress nodeAddress = node.getAddress();
        node.stop(0);
        String head = "POST /v1/batch HTTP/1.1\r\nHost: node\r\nContent-Length: 2\r\n\r\n";
        try (var singleWriteSocket = new Socket(InetAddress.getLoopbackAddress(), port);
                var lateBodySocket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            singleWriteSocket.getOutputStream().write((head + "{}").getBytes(StandardCharsets.UTF_8));
            lateBodySocket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
            // HAProxy misses the close if the body arrives after the first connection attempt.
            Thread.sleep(50);
            lateBodySocket.getOutputStream().write("{}".getBytes(StandardCharsets.UTF_8));
            Thread.sleep(200);
        }
        Thread.sleep(1_000);
        startNode(nodeAddress);

        // This takes several of the proxy's intervals between connection attempts.
        assertThat(sendRequest(client, port, "/v1/accounts/2").join()).isEqualTo(200);

        assertThat(requestedPaths).containsExactly("/v1/accounts/2");
    }

    @Test
    void keepsABatchWhoseBodyTheNodeReadsLate() throws Exception {
        startProxy(HEALTH_CHECKS);
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/batch"))
                .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[32 << 20]))
                .build();

        assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
                .isEqualTo(200);
    }

    @Test
    void keepsARunningBatchWhenItsNodeFailsTheHealthChecks() throws Exception {
        failsChecksDuringRequest = true;
        // An empty pattern omits nothing.
        startProxy("");

        int status = await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> sendRequest(client, port, "/v1/batch")
                                .exceptionally(_ -> 0)
                                .join(),
                        _ -> requestedPaths.contains("/v1/batch"));

        assertThat(status).isEqualTo(200);
    }

    @Test
    void keepsARunningRequestWhenItsNodeAnswersTheHealthChecksWith503() throws Exception {
        failsChecksDuringRequest = true;
        // A pause of this process cannot make a check time out.
        startProxy("", "  timeout check 60s");

        int status = sendRequest(client, port, "/v1/cluster/moves")
                .exceptionally(_ -> 0)
                .join();

        assertThat(status).isEqualTo(200);
        assertThat(sendRequest(client, port, "/v1/participants").join()).isEqualTo(503);
        assertThat(requestedPaths).containsExactly("/v1/cluster/moves");
    }

    private static CompletableFuture<Integer> sendRequest(HttpClient client, int port, String path) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .header("Idempotency-Key", "key")
                .POST(HttpRequest.BodyPublishers.ofString("{}"))
                .build();
        return client.sendAsync(request, HttpResponse.BodyHandlers.discarding()).thenApply(HttpResponse::statusCode);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            if (path.startsWith("/v1/")) {
                if (requestedPaths.add(path)) {
                    Thread.sleep(FIRST_RESPONSE_DELAY);
                } else {
                    repeatedPaths.add(path);
                }
            }
            exchange.getRequestBody().readAllBytes();
            boolean failsCheck = failsChecksDuringRequest && path.equals("/readyz") && !requestedPaths.isEmpty();
            exchange.sendResponseHeaders(failsCheck ? 503 : 200, -1);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
