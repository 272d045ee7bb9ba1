package io.sagaledger.bench.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.sagaledger.bench.client.ApiRequest.GetAccount;
import io.sagaledger.bench.cluster.ClusterAccess;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.cluster.NodeHealth;
import io.sagaledger.bench.cluster.OperatorApi;
import io.sagaledger.bench.load.WorkerPool;
import io.sagaledger.bench.metrics.ViolationLog;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class Http1ClientTest {
    private final Set<InetSocketAddress> clientAddresses = ConcurrentHashMap.newKeySet();
    private final List<Integer> lineCounts = new CopyOnWriteArrayList<>();
    private final List<Integer> statuses = new CopyOnWriteArrayList<>();
    private final ViolationLog violationLog = new ViolationLog();

    @Test
    void sendsRequestsInTurnOverAPoolOfOneConnection() throws IOException {
        sendBatches(5, lineCount -> formatResults(IntStream.range(0, lineCount)));

        assertThat(statuses).hasSize(15).containsOnly(Result.OK);
        assertThat(clientAddresses).hasSize(1);
    }

    @Test
    void repeatsOnlyTheUnansweredLinesAsOneRequest() throws IOException {
        sendBatches(1, lineCount -> formatResults(IntStream.range(0, lineCount == 3 ? 1 : lineCount)));

        assertThat(statuses).hasSize(3).containsOnly(Result.OK);
        assertThat(lineCounts).containsExactly(3, 2);
        assertThat(violationLog.getViolations()).isEmpty();
    }

    @Test
    void reportsResultWithIndexBeyondItsRequest() throws IOException {
        sendBatches(1, lineCount -> formatResults(IntStream.rangeClosed(0, lineCount)));

        assertThat(violationLog.getViolations())
                .singleElement()
                .asString()
                .contains("matches no outstanding operation");
    }

    private static String formatResults(IntStream indexes) {
        return indexes.mapToObj("{\"index\":%d,\"status\":200,\"body\":{}}\n"::formatted)
                .collect(Collectors.joining());
    }

    /** Sends batches of three lines at once, and waits for all results. */
    private void sendBatches(int batchCount, IntFunction<String> responder) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/batch", exchange -> {
            try (exchange) {
                clientAddresses.add(exchange.getRemoteAddress());
                lineCounts.add((int) new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)
                        .lines()
                        .count());
                exchange.sendResponseHeaders(Result.OK, 0);
                exchange.getResponseBody()
                        .write(responder.apply(lineCounts.getLast()).getBytes(StandardCharsets.UTF_8));
            }
        });
        server.start();
        var node = new Node(
                0,
                "s1n1",
                0,
                "s1",
                URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
        var cluster = new ClusterAccess(List.of(node), "operator", null);
        try (var admin = new OperatorApi(cluster);
                var health = new NodeHealth(cluster, admin);
                var pool = new WorkerPool(
                        1,
                        1,
                        new ClientContext(
                                cluster, health, Operation.ANY_SITE, null, null, violationLog::addViolation))) {
            FailoverClient client = pool.getWorker(0)
                    .createClient(
                            ClientConfig.createForBank("token", Protocol.HTTP1, new Affinity(0, List.of(node), 1)));
            pool.startActivities(_ -> nowNanos -> {
                        for (int count = 0; count < batchCount; count++) {
                            client.submitBatch(
                                    Stream.generate(() -> new BatchLine(nowNanos))
                                            .limit(3)
                                            .toList(),
                                    nowNanos);
                        }
                        return true;
                    })
                    .join();
        } finally {
            server.stop(0);
        }
    }

    private final class BatchLine extends Operation {
        BatchLine(long scheduledNanos) {
            super(new GetAccount(1), scheduledNanos);
        }

        @Override
        protected int getMaxBatchSize() {
            return 10;
        }

        @Override
        protected void onResult(Result result, long nowNanos) {
            statuses.add(result.status);
        }
    }
}
