package io.sagaledger.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NodeHealthTest {
    private final List<HttpServer> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void avoidsNodesThatAreSlowOrNotReadyWithoutCountingThemAsFailed() throws Exception {
        Node fast = startNode(0, 200, 0);
        Node slow = startNode(0, 200, 200);
        Node notReady = startNode(0, 503, 0);
        Node distant = startNode(1, 200, 200);
        var cluster = new ClusterAccess(List.of(fast, slow, notReady, startNode(0, 200, 0), distant), "token", null);
        try (var admin = new OperatorApi(cluster);
                var health = new NodeHealth(cluster, admin)) {
            health.startProbes();

            while (health.isFast(slow) || !health.isFast(fast)) {
                Thread.sleep(50);
            }

            assertThat(health.isFast(notReady)).isFalse();
            assertThat(health.isFast(distant)).isTrue();
            assertThat(List.of(slow, notReady)).allMatch(health::isReady);
        }
    }

    private Node startNode(int siteIndex, int status, int delayMillis) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/readyz", exchange -> {
            LockSupport.parkNanos(Duration.ofMillis(delayMillis).toNanos());
            exchange.sendResponseHeaders(status, -1);
            exchange.close();
        });
        server.start();
        servers.add(server);
        String site = "s" + (siteIndex + 1);
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        return new Node(servers.size() - 1, site + "n" + servers.size(), siteIndex, site, url);
    }
}
