package io.sagaledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code force-recovery} against a mock of two blocked nodes. Exit code 1 promises that nothing changed. */
@Timeout(120)
class PartialForcedRecoveryTest {
    /** The mock closes the connection instead. */
    private static final int NO_RESPONSE = 0;

    private final Queue<Integer> forceStatuses = new ConcurrentLinkedQueue<>();

    /** The further local states that have a recovering shard which is not blocked yet. */
    private final AtomicInteger unblockedResponseCount = new AtomicInteger();

    private volatile boolean staysPending;
    private volatile boolean refusesReport;

    /** The {@code Authorization} header that the recovery makes invalid. */
    private volatile String lostAuthorization = "";

    @TempDir
    Path directory;

    private HttpServer server;

    @BeforeEach
    void startServer() throws IOException {
        assertThat(Main.executeCommand("init", "--directory=" + directory)).isZero();
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serveRequest);
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @ParameterizedTest
    @CsvSource({"200,,0", "503,200,0", "503,503,1", "409,,1", "0,,4", "503,0,4"})
    void exitsWith1OnlyIfNoNodeCanHaveBeenForced(int firstStatus, Integer secondStatus, int expectedExitCode) {
        refusesReport = true;
        Stream.of(firstStatus, secondStatus).filter(Objects::nonNull).forEach(forceStatuses::add);

        assertThat(Main.executeCommand(createArguments())).isEqualTo(expectedExitCode);
        assertThat(forceStatuses).isEmpty();
    }

    @Test
    void exitsWith0AfterTheReportOfLostControls() {
        forceStatuses.add(200);

        assertThat(CommandOutput.captureOutput(0, createArguments())).contains("since 2027-02-01T00:00:09Z");
    }

    @Test
    void printsTheLossStartOfARecoveryThatFinishedBeforeTheRepetition() {
        assertThat(CommandOutput.captureOutput(0, createArguments()))
                .contains("has no blocked recovery", "since 2027-02-01T00:00:09Z");
    }

    @Test
    void showsThePlanInADryRunAndForcesNothing() {
        forceStatuses.add(200);

        assertThat(CommandOutput.captureOutput(0, createArguments("--dry-run")))
                .contains(
                        "s3n1 does not answer",
                        "Shard 0 continues from s2n1, and loses any write after T",
                        "Nothing was changed");
        assertThat(forceStatuses).hasSize(1);
    }

    @Test
    void waitsUntilTheShardsOfStartingNodesAreBlocked() {
        unblockedResponseCount.set(4);
        forceStatuses.add(200);

        assertThat(CommandOutput.captureOutput(0, createArguments())).contains("Forced the recovery of shards [0]");
    }

    @Test
    void reportsNoSuccessIfTheRecoveryStaysPending() {
        staysPending = true;
        forceStatuses.add(200);

        assertThat(CommandOutput.captureOutput(4, createArguments("--retry-timeout-s=1")))
                .doesNotContain("Forced");
    }

    @Test
    void reportsLostControlsWithTheInitialTokenIfTheRecoveryLosesItsOwn() throws IOException {
        lostAuthorization = "Bearer rotated";
        forceStatuses.add(200);
        var command = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName());
        command.command().addAll(List.of(createArguments()));
        command.environment().put("SAGALEDGER_TOKEN", "rotated");

        assertThat(command.redirectErrorStream(true).start().getInputStream())
                .asString(UTF_8)
                .contains(
                        "Forced the recovery of shards [0] on s1n1",
                        "lost this command's token",
                        "since 2027-02-01T00:00:09Z");
    }

    private String[] createArguments(String... options) {
        return Stream.concat(
                        Stream.of(
                                "cluster",
                                "force-recovery",
                                "--accept-data-loss",
                                "--cluster=" + directory,
                                "--url=http://127.0.0.1:" + server.getAddress().getPort()),
                        Stream.of(options))
                .toArray(String[]::new);
    }

    private void serveRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            boolean recovered = forceStatuses.isEmpty() && !staysPending;
            boolean starting = path.equals("/v1/cluster/local") && unblockedResponseCount.getAndDecrement() > 0;
            int status = path.endsWith("/force-recovery") ? forceStatuses.remove() : 200;
            if (status == NO_RESPONSE) {
                return;
            }
            String body = switch (path) {
                case "/v1/cluster" -> """
                    {"moves":[],"nodes":[{"id":"s1n1","host":"127.0.0.1","api_port":%1$d},{"id":"s2n1","host":"127.0.0.1","api_port":%1$d}]}""".formatted(exchange.getLocalAddress().getPort());
                case "/v1/participants" -> "{\"participants\":[]}";
                default ->
                    """
                    {"blocked_shards":%3$s,"recovering_shards":%1$s,"recovery":{"id":"7f","established":%2$s,"loss_start_time":"2027-02-01T00:00:09Z"},"recovery_plan":{"id":"7f",
                    "participants":["s1n1","s2n1"],"omitted_nodes":["s3n1"],"shards":[{"shard":0,"source":"s2n1","last_entry_time":"T","blocked":true}]}}""".formatted(
                            recovered ? "[]" : "[0]", recovered || starting, recovered || starting ? "[]" : "[0]");
            };
            if (recovered
                    && lostAuthorization.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
                status = 401;
                body = "{\"code\":\"unauthorized\"}";
            }
            if (refusesReport && !path.startsWith("/v1/cluster") && !path.equals("/readyz")) {
                status = 403;
                body = "{\"code\":\"forbidden\"}";
            }
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
