package io.sagaledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class NodeConnectionTest {
    /** Closing an unfinished body closes its connection, even if another request has just taken that from the pool. */
    @Test
    void reusesTheConnectionWhenABodyEndsAfterItsJsonValue() throws IOException {
        Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            clientPorts.add(exchange.getRemoteAddress().getPort());
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"id\":1}".getBytes(UTF_8));
            exchange.getResponseBody().flush();
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
            exchange.close();
        });
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        try (var node = new NodeConnection(new ClientConfig(List.of(url), "token"), url)) {
            var request = new NodeConnection.Request("GET", "/v1/status", "", HttpRequest.BodyPublishers.noBody());

            for (int index = 0; index < 3; index++) {
                node.sendRequest(request, new Failover(5, Exchange::abortExchange), JsonParser::readValueAsTree);
            }
        } finally {
            server.stop(0);
        }

        assertThat(clientPorts).hasSize(1);
    }

    @Test
    void staysReadyWhenTheReaderReachesTheEndOfTheBody() throws IOException {
        try (var mock = new MockNode(request -> MockNode.COMPLETED);
                var node = new NodeConnection(new ClientConfig(List.of(mock.getUrl()), "token"), mock.getUrl())) {
            var request = new NodeConnection.Request("GET", "/v1/status", "", HttpRequest.BodyPublishers.noBody());

            node.sendRequest(request, new Failover(5, Exchange::abortExchange), parser -> {
                while (parser.nextToken() != null) {
                    parser.skipChildren();
                }
            });

            assertThat(node.isReady()).isTrue();
        }
    }

    @Test
    void closedClientBecomesUnreachable() throws IOException, InterruptedException {
        try (var mock = new MockNode(request -> MockNode.COMPLETED)) {
            WeakReference<ClientConfig> config = useAndCloseClient(mock);

            for (int attempt = 0; attempt < 100 && config.get() != null; attempt++) {
                System.gc();
                Thread.sleep(100);
            }

            assertThat(config.get()).isNull();
        }
    }

    private static WeakReference<ClientConfig> useAndCloseClient(MockNode mock) {
        var config = new ClientConfig(List.of(mock.getUrl()), "token");
        try (var client = new SagaledgerClient(config)) {
            client.getTransfer("1").join();
        }
        return new WeakReference<>(config);
    }

    /** Otherwise each page of a backlog of events would read the whole backlog. */
    @Test
    void stopsReadingALongEventStreamAfterThePage() throws IOException, InterruptedException {
        byte[] lines = "{\"transfer\":{\"id\":\"1\"}}\n{\"cursor\":\"next\"}\n"
                .repeat(10_000)
                .getBytes(UTF_8);
        BlockingQueue<Boolean> sentCompletely = new LinkedBlockingQueue<>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/events", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            try (OutputStream body = exchange.getResponseBody()) {
                for (int index = 0; index < 500; index++) {
                    body.write(lines);
                }
                sentCompletely.add(true);
            } catch (IOException exception) {
                sentCompletely.add(false);
            }
        });
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());

        try (var client = new SagaledgerClient(new ClientConfig(List.of(url), "token"))) {
            assertThat(client.listEvents(null, 3).join().transfers()).hasSize(3);
            assertThat(sentCompletely.take()).isFalse();
        } finally {
            server.stop(0);
        }
    }
}
