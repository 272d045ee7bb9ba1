package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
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

    @Test
    void repeatsOnlyRequestsWhoseRouteUsesTheKeyHeader(@TempDir Path directory) throws Exception {
        HttpServer node = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::handleRequest);
        node.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        node.start();
        int port;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = socket.getLocalPort();
        }
        String config = Files.readString(Path.of("../../deploy/haproxy.cfg"))
                        .replace(":7000", ":" + port)
                        .replaceAll("(?m)^ *(server|default-server ssl) .*\n", "")
                + "  server node 127.0.0.1:" + node.getAddress().getPort() + "\n";
        Process proxy = ReverseProxy.HAPROXY.startProcess(directory, config);
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptions()
                    .until(() -> sendRequest(client, port, "/readyz").join() == 200);

            List<CompletableFuture<Integer>> statuses = Stream.concat(KEYED_PATHS.stream(), UNKEYED_PATHS.stream())
                    .map(path -> sendRequest(client, port, path))
                    .toList();

            assertThat(statuses).map(CompletableFuture::join).containsOnly(200);
            assertThat(repeatedPaths).containsExactlyInAnyOrderElementsOf(KEYED_PATHS);
        } finally {
            proxy.destroyForcibly().waitFor();
            node.stop(0);
        }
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
            exchange.getRequestBody().readAllBytes();
            String path = exchange.getRequestURI().getPath();
            if (path.startsWith("/v1/")) {
                if (requestedPaths.add(path)) {
                    Thread.sleep(FIRST_RESPONSE_DELAY);
                } else {
                    repeatedPaths.add(path);
                }
            }
            exchange.sendResponseHeaders(200, -1);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
