package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.sun.net.httpserver.HttpServer;
import io.sagaledger.model.TransferId;
import io.sagaledger.server.config.AuthorityFiles;
import io.sagaledger.server.config.ClusterDirectory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class NodeTest {
    /** In these queries, the identifiers with an underscore that are not function names. */
    private static final Pattern METRIC_NAME = Pattern.compile("(?<![\\w$|\"])[a-z]++_\\w++(?![(|\"])");

    private InProcessCluster cluster;

    @BeforeAll
    @Timeout(120)
    void startCluster(@TempDir Path directory) throws Exception {
        cluster = new InProcessCluster(directory);
        cluster.startAllNodes();
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void readsTransferAtAnotherSite() throws Exception {
        JsonNode transfer = completeTransfer(1, 2);

        assertThat(readTransfer(4, transfer)).isEqualTo(transfer);
        assertThat(cluster.callApi(3, "GET", "/v1/accounts/2", "")
                        .get("balance")
                        .asLong())
                .isEqualTo(130);
    }

    /** A hold that is being approved keeps its request open for longer than any transfer. */
    @ParameterizedTest
    @CsvSource({"/v1/transfers, 3000", "/v1/holds, 33000"})
    void answersOpenRequestBeforeGracefulStopEnds(String path, int timeoutMillis) throws Exception {
        HttpServer endpoint = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        CountDownLatch posted = new CountDownLatch(1);
        endpoint.createContext("/", exchange -> {
            // The cancel notice of the previous invocation's transfer can arrive first.
            if (new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)
                    .contains("\"type\":\"approve\"")) {
                posted.countDown();
            }
            exchange.sendResponseHeaders(204, -1);
            exchange.close();
        });
        endpoint.start();
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            cluster.callApi(
                    0,
                    "PUT",
                    "/v1/participants/bank",
                    "{'approval_url':'http://127.0.0.1:%d/'}"
                            .formatted(endpoint.getAddress().getPort()));
            cluster.callApi(
                    0, "POST", "/v1/accounts", "{'id':3,'currency':'EUR','opening_balance':100,'participant':'bank'}");
            var response = executor.submit(() -> cluster.sendRequest(
                    1, "POST", path, "{'payer':3,'payee':4,'amount':1,'timeout_ms':%d}".formatted(timeoutMillis)));
            posted.await();

            cluster.stopNode(1);

            assertThat(response.get().body()).contains("\"reason\":\"expired\"");
        } finally {
            endpoint.stop(0);
        }
        cluster.startNode(1);
        cluster.waitUntilReady(1);
    }

    @Test
    void deliversEveryResultOfASlowlyReadBatchBeforeGracefulStopEnds() throws Exception {
        int lineCount = 300_000;
        // The results exceed the buffers of both sockets.
        HttpResponse<InputStream> response = cluster.openResponse(1, "/v1/batch", "{}\n".repeat(lineCount));
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                var results = new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8))) {
            var stop = executor.submit(() -> {
                cluster.stopNode(1);
                return null;
            });
            assertThatExceptionOfType(TimeoutException.class).isThrownBy(() -> stop.get(5, TimeUnit.SECONDS));

            assertThat(results.lines().count()).isEqualTo(lineCount);
            stop.get();
        }
        cluster.startNode(1);
        cluster.waitUntilReady(1);
    }

    @Test
    void rebuildsDivergedReplicasAtNextStart() throws Exception {
        JsonNode transfer = completeTransfer(5, 6);
        int shard = TransferId.parse(transfer.get("id").asText()).shard();
        cluster.stopNode(2);
        Path dataDirectory = cluster.getConfig(2).dataDirectory();
        Path marker = Files.createFile(dataDirectory.resolve("diverged-" + shard));
        Path replicaFile =
                Files.createFile(dataDirectory.resolve("shard-" + shard).resolve("content"));

        cluster.startNode(2);
        cluster.waitUntilReady(2);

        assertThat(marker).doesNotExist();
        assertThat(replicaFile).doesNotExist();
        assertThat(readTransfer(2, transfer)).isEqualTo(transfer);
    }

    /** The client's open connection outlasts the certificate. */
    @Test
    void isNotReadyFromTheExpiryOfItsCertificateUntilTheRenewal() throws Exception {
        Path nodeDirectory = cluster.getConfig(3).dataDirectory().getParent();
        AuthorityFiles files = new ClusterDirectory(nodeDirectory.getParent()).getAuthorityFiles();
        cluster.waitUntilReady(3);

        Instant expiryTime = files.writeNodeFiles(files.loadAuthority(), 3, "127.0.0.1", Duration.ofSeconds(6))
                .getNotAfter()
                .toInstant();
        cluster.waitUntil(() -> Instant.now().isAfter(expiryTime));
        int statusAfterExpiry = cluster.sendRequest(3, "GET", "/readyz", "").statusCode();
        files.writeNodeFiles(files.loadAuthority(), 3, "127.0.0.1", Duration.ofDays(90));

        assertThat(statusAfterExpiry).isEqualTo(503);
        cluster.waitUntilReady(3);
    }

    /** Only the identity file is removed, because the loss of the others would also fail the next checkpoint, which stops the node. */
    @Test
    void isNotReadyWithoutItsDataDirectoryAlthoughItsOpenFilesSync() throws Exception {
        Path identityFile = cluster.getConfig(3).dataDirectory().resolve("identity");
        cluster.waitUntilReady(3);

        Path movedFile = Files.move(identityFile, identityFile.resolveSibling("moved-identity"));
        cluster.waitUntil(
                () -> cluster.sendRequest(3, "GET", "/metrics", "").body().contains("state=\"disk_stalled\"} 1"));
        int status = cluster.sendRequest(3, "GET", "/readyz", "").statusCode();
        Files.move(movedFile, identityFile);

        assertThat(status).isEqualTo(503);
        cluster.waitUntilReady(3);
    }

    @Test
    void refusesSecondNodeOnOneDataDirectory() {
        assertThatThrownBy(() -> cluster.startNode(0)).hasMessageContaining("is locked by a running node");
    }

    @ParameterizedTest
    @ValueSource(strings = {"alerts.yml", "grafana-dashboard.json"})
    void exportsEveryMetricThatQueriesUse(String fileName) throws Exception {
        List<String> names = new YAMLMapper()
                .readTree(Path.of("../../deploy", fileName).toFile()).findValuesAsText("expr").stream()
                        .flatMap(query -> METRIC_NAME.matcher(query).results())
                        .map(MatchResult::group)
                        .toList();

        putCapAndWaitForItsMetrics();
        String metrics = scrapeAfterFailedApprovalPost();

        assertThat(names).isNotEmpty().allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name + "[ {]"));
    }

    private void putCapAndWaitForItsMetrics() throws Exception {
        cluster.callApi(0, "PUT", "/v1/participants/capped", "{}");
        cluster.callApi(0, "PUT", "/v1/participants/capped/caps/EUR", "{'amount':5}");
        cluster.waitUntil(() -> scrapeAllNodes().contains("sagaledger_net_debit_cap{"));
    }

    private String scrapeAllNodes() throws Exception {
        StringBuilder metrics = new StringBuilder();
        for (int node = 0; node < 5; node++) {
            metrics.append(cluster.sendRequest(node, "GET", "/metrics", "").body());
        }
        return metrics.toString();
    }

    /** Returns the metrics of all nodes. A participant has series only on the nodes that have posted to it. */
    private String scrapeAfterFailedApprovalPost() throws Exception {
        HttpServer endpoint = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        // A server without a context answers 404.
        endpoint.start();
        try {
            cluster.callApi(
                    0,
                    "PUT",
                    "/v1/participants/failing",
                    "{'approval_url':'http://127.0.0.1:%d/'}"
                            .formatted(endpoint.getAddress().getPort()));
            cluster.callApi(
                    0,
                    "POST",
                    "/v1/accounts",
                    "{'id':7,'currency':'EUR','opening_balance':100,'participant':'failing'}");
            cluster.sendRequest(0, "POST", "/v1/transfers", "{'payer':7,'payee':8,'amount':1,'timeout_ms':3000}");
        } finally {
            endpoint.stop(0);
        }
        String metrics = scrapeAllNodes();
        assertThat(metrics).containsPattern("sagaledger_approval_post_failures_total\\{participant=\"failing\"} [1-9]");
        return metrics;
    }

    private JsonNode completeTransfer(long payer, long payee) throws Exception {
        for (long account : new long[] {payer, payee}) {
            cluster.callApi(
                    0, "POST", "/v1/accounts", "{'id':%d,'currency':'EUR','opening_balance':100}".formatted(account));
        }
        JsonNode transfer = cluster.callApi(
                0, "POST", "/v1/transfers", "{'payer':%d,'payee':%d,'amount':30}".formatted(payer, payee));
        assertThat(transfer.get("state").asText()).isEqualTo("completed");
        return transfer;
    }

    private JsonNode readTransfer(int node, JsonNode transfer) throws Exception {
        return cluster.callApi(
                node, "GET", "/v1/transfers/" + transfer.get("id").asText(), "");
    }
}
