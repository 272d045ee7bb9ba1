package io.sagaledger.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.ExportPage;
import io.sagaledger.client.ExportQuery;
import io.sagaledger.client.TimeRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class NodePoolTest {
    private static final Duration RETRY_TIMEOUT = Duration.ofMillis(1);

    private final List<String> queries = new CopyOnWriteArrayList<>();
    private final List<Long> requestNanos = new CopyOnWriteArrayList<>();

    @Test
    void repeatsAnOverloadedPageAfterADelayAndBeyondTheRetryTimeout() throws Exception {
        assertThat(readPageAfterRefusals("overloaded", 3).shardCount()).isEqualTo(7);

        assertThat(queries).hasSize(4).allMatch(query -> query.contains("cursor=1-9-00000001"));
        assertThat(Duration.ofNanos(requestNanos.get(3) - requestNanos.get(1))).isGreaterThan(Duration.ofMillis(200));
    }

    @Test
    void continuesAtAnotherNodeIfOneCannotReadTheArchive() throws Exception {
        assertThat(readPageAfterRefusals("archive_unavailable", 1).shardCount()).isEqualTo(7);
    }

    @Test
    void failsIfNoNodeCanReadTheArchive() {
        assertThatThrownBy(() -> readPageAfterRefusals("archive_unavailable", Integer.MAX_VALUE))
                .hasMessageContaining("archive_unavailable");
        assertThat(queries).hasSize(2);
    }

    @Test
    void failsAfterAnotherRefusal() {
        assertThatThrownBy(() -> readPageAfterRefusals("capacity_exceeded", Integer.MAX_VALUE))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("capacity_exceeded");
    }

    private ExportPage readPageAfterRefusals(String code, int refusalCount) throws IOException, InterruptedException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/export", exchange -> {
            try (exchange) {
                queries.add(exchange.getRequestURI().getQuery());
                requestNanos.add(System.nanoTime());
                boolean refused = queries.size() <= refusalCount;
                String body =
                        refused ? "{\"code\":\"%s\",\"detail\":\"refused\"}".formatted(code) : "{\"shard_count\":7}";
                int refusalStatus = code.equals("archive_unavailable") ? 424 : 429;
                exchange.sendResponseHeaders(refused ? refusalStatus : 200, 0);
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        });
        server.start();
        var defaults = new ClientConfig(
                Collections.nCopies(
                        2, URI.create("http://127.0.0.1:" + server.getAddress().getPort())),
                "token");
        try (var nodes = new NodePool(
                new ClientConfig(
                        defaults.nodes(), "token", RETRY_TIMEOUT, defaults.maxOutstanding(), defaults.sslContext()),
                2)) {
            var query = new ExportQuery(0, new TimeRange(null, null), null, 10, "1-9-00000001");
            return nodes.executeRead(client -> client.exportTransfers(query, null));
        } finally {
            server.stop(0);
        }
    }
}
