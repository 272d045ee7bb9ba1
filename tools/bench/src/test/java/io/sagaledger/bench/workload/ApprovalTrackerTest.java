package io.sagaledger.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sagaledger.approval.ApprovalRequest;
import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.client.ClientConfig;
import io.sagaledger.bench.client.ClientContext;
import io.sagaledger.bench.client.Operation;
import io.sagaledger.bench.client.Protocol;
import io.sagaledger.bench.cluster.ClusterAccess;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.cluster.NodeHealth;
import io.sagaledger.bench.cluster.OperatorApi;
import io.sagaledger.bench.load.Recorder;
import io.sagaledger.bench.load.WorkerPool;
import io.sagaledger.bench.metrics.LatencyKind;
import io.sagaledger.bench.metrics.Metrics;
import io.sagaledger.bench.metrics.MetricsTimeline;
import io.sagaledger.bench.metrics.MissCauses;
import io.sagaledger.bench.metrics.RunClock;
import io.sagaledger.bench.metrics.ViolationLog;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApprovalTrackerTest {
    private static final WorkloadConfig CONFIG = new WorkloadConfig(
            Workload.ZOMBIE, new AccountRange(1, 100), "EUR", 1, 7, 0, Protocol.BATCH, 0, null, null);
    private static final String TRANSFER_ID = "a";
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final RunClock clock = new RunClock(System.nanoTime(), 0);
    private final Recorder recorder = new Recorder(new MetricsTimeline(clock), new ViolationLog(), new MissCauses());
    private HttpServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @ParameterizedTest
    @CsvSource({"1, completed, '', 1", "2, compensated, declined, 0"})
    void timesNoDecisionThatWaitsForTheDelayedVerdictOfANewOwner(
            int ownerCount, String state, String reason, long expectedCount) throws IOException {
        server.createContext("/v1/batch", exchange -> sendTransfer(exchange, state, reason));
        var node = new Node(
                0,
                "s1n1",
                0,
                "s1",
                URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
        var cluster = new ClusterAccess(List.of(node), "operator", null);
        try (var admin = new OperatorApi(cluster);
                var health = new NodeHealth(cluster, admin);
                var workers = new WorkerPool(
                        1, 1, new ClientContext(cluster, health, Operation.ANY_SITE, null, null, _ -> {}))) {
            SagaRegistry sagas = SagaRegistry.createRegistries(CONFIG, 1).getFirst();
            var client = workers.getWorker(0)
                    .createClient(new ClientConfig("participant", Protocol.BATCH, false, TIMEOUT, TIMEOUT));
            var tracker = new ApprovalTracker(
                    new Session(sagas, client, recorder), new VerdictRules(Workload.ZOMBIE, () -> false, "s1"::equals));

            CompletableFuture.runAsync(
                            () -> {
                                tracker.onAcknowledged(sagas.planNextSaga(), TRANSFER_ID, System.nanoTime());
                                IntStream.rangeClosed(1, ownerCount)
                                        .forEach(epoch -> tracker.decideTransfer(createRequest(epoch)));
                            },
                            workers.getWorker(0).getEventLoop())
                    .join();
            workers.startActivities(_ -> tracker).join();
        }

        var metrics = new Metrics();
        IntStream.rangeClosed(0, clock.getSecondIndex(System.nanoTime()))
                .forEach(second -> metrics.addMetrics(recorder.timeline().getSecond(second)));
        assertThat(recorder.violationLog().getViolations()).isEmpty();
        assertThat(metrics.getTerminalCount()).isEqualTo(1);
        assertThat(metrics.summarizeLatency(LatencyKind.DECISION).count()).isEqualTo(expectedCount);
    }

    /** The owner of epoch 1 is at s1, which gets its verdicts at once. */
    private static ApprovalRequest createRequest(int epoch) {
        return new ApprovalRequest(
                ApprovalRequest.Type.APPROVE,
                TRANSFER_ID,
                epoch,
                "s" + epoch,
                1,
                2,
                500,
                System.currentTimeMillis() + SagaPlanner.APPROVAL_TIMEOUT_MILLIS,
                "transfer",
                "EUR",
                null,
                Map.of(),
                null,
                null,
                null);
    }

    /** Answers a verdict, which has the old epoch, with 409, and any other line with the terminal transfer. */
    private static void sendTransfer(HttpExchange exchange, String state, String reason) throws IOException {
        exchange.sendResponseHeaders(200, 0);
        var reader = new BufferedReader(new InputStreamReader(exchange.getRequestBody(), StandardCharsets.UTF_8));
        int index = 0;
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
            String result = line.contains("\"epoch\"")
                    ? "\"status\":409,\"body\":{\"code\":\"stale_epoch\"}"
                    : "\"status\":200,\"body\":{\"id\":\"%s\",\"state\":\"%s\",\"reason\":\"%s\"}"
                            .formatted(TRANSFER_ID, state, reason);
            exchange.getResponseBody()
                    .write("{\"index\":%d,%s}\n".formatted(index++, result).getBytes(StandardCharsets.UTF_8));
            exchange.getResponseBody().flush();
        }
    }
}
