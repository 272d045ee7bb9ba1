package io.sagaledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code force-recovery} against a mock of two blocked nodes. Exit code 1 promises that nothing changed. */
@Timeout(120)
class PartialForcedRecoveryTest {
    /** The mock closes the connection instead. */
    private static final int NO_RESPONSE = 0;

    private final Queue<Integer> forceStatuses = new ArrayDeque<>();

    @ParameterizedTest
    @CsvSource({"200,200,0", "200,503,3", "503,200,3", "503,503,1", "200,0,4", "0,503,4"})
    void exitsWith1OnlyIfNoNodeCanHaveBeenForced(
            int firstStatus, int secondStatus, int expectedExitCode, @TempDir Path directory) throws IOException {
        forceStatuses.addAll(List.of(firstStatus, secondStatus));
        assertThat(Main.executeCommand("init", "--directory=" + directory)).isZero();
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serveRequest);
        server.start();
        try {
            int exitCode = Main.executeCommand(
                    "cluster",
                    "force-recovery",
                    "--accept-data-loss",
                    "--cluster=" + directory,
                    "--url=http://127.0.0.1:" + server.getAddress().getPort());

            assertThat(exitCode).isEqualTo(expectedExitCode);
            assertThat(forceStatuses).isEmpty();
        } finally {
            server.stop(0);
        }
    }

    private void serveRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            int status = path.endsWith("/force-recovery") ? forceStatuses.remove() : 200;
            if (status == NO_RESPONSE) {
                return;
            }
            String body = path.equals("/v1/cluster")
                    ? """
                    {"moves":[],"nodes":[{"id":"s1n1","host":"127.0.0.1","api_port":%1$d},{"id":"s2n1","host":"127.0.0.1","api_port":%1$d}]}""".formatted(exchange.getLocalAddress().getPort())
                    : "{\"blocked_shards\":[0]}";
            exchange.sendResponseHeaders(path.startsWith("/v1/cluster") || path.equals("/readyz") ? status : 403, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
