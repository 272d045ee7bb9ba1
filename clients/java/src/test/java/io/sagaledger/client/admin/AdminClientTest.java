package io.sagaledger.client.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.MockNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AdminClientTest {
    private record Result(int mapVersion) {}

    private static final AdminRequest REQUEST =
            new AdminRequest("PUT", "/v1/cluster", Map.of("shard", 1), Duration.ofSeconds(20));

    @Test
    void triesEveryNodeAndThenPrefersTheOneThatAnswered() throws Exception {
        try (var proxy = new MockNode(request -> new MockNode.Response(502, "<html>Bad Gateway</html>"));
                var node = new MockNode(request -> new MockNode.Response(200, "{\"map_version\":3}"));
                var admin = createClient(proxy.getUrl(), node.getUrl().resolve("/ledger/"))) {
            assertThat(admin.callAnyNode(REQUEST, Result.class)).isEqualTo(new Result(3));
            assertThat(admin.callAnyNode(REQUEST, Result.class)).isEqualTo(new Result(3));

            assertThat(proxy.getRequests()).hasSize(1);
            assertThat(node.getRequests())
                    .extracting(request -> request.url() + " " + request.body())
                    .containsOnly("/ledger/v1/cluster {\"shard\":1}");
        }
    }

    @Test
    void doesNotRetryAFinalRefusal() throws IOException {
        try (var node = new MockNode(
                        request -> new MockNode.Response(409, "{\"code\":\"invalid_state\",\"detail\":\"why\"}"));
                var admin = createClient(node.getUrl(), node.getUrl())) {
            assertThatIOException()
                    .isThrownBy(() -> admin.callAnyNode(REQUEST, Result.class))
                    .withMessageStartingWith("invalid_state: why");
            assertThat(node.getRequests()).hasSize(1);
        }
    }

    @Test
    void reportsASilentNodeAsUnreachable() throws Exception {
        try (var silentNode = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            URI url = URI.create("http://127.0.0.1:" + silentNode.getLocalPort());
            try (var admin = createClient(url)) {
                assertThat(admin.probeReadiness(url)).isEqualTo(AdminClient.Readiness.UNREACHABLE);
            }
        }
    }

    private static AdminClient createClient(URI... nodes) {
        return new AdminClient(new ClientConfig(List.of(nodes), "token").withRetryTimeout(Duration.ZERO));
    }
}
