package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Kills a node during the response to a batch that nginx has forwarded as HTTP/1.0 over TLS. */
@Timeout(300)
class NginxTruncationTest {
    private static final int CURL_PARTIAL_FILE_EXIT_CODE = 18;

    private static LocalCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startTemporary(new ClusterOptions(1, 1, NetworkProfile.NONE, 0, true));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void reportsATruncatedBatchWithTheDefaultHeaders() throws Exception {
        assertThat(runTruncatedBatch(10, "")).isEqualTo(CURL_PARTIAL_FILE_EXIT_CODE);
    }

    @Test
    @ExpectedToFail(value = "K7", withExceptions = MultipleFailuresError.class)
    void reportsATruncatedBatchWithoutAConnectionHeader() throws Exception {
        int exitCode = runTruncatedBatch(20, "proxy_set_header Connection '';");

        assertAll(() -> assertThat(exitCode).isEqualTo(CURL_PARTIAL_FILE_EXIT_CODE));
    }

    /** Returns the exit code of a curl that has received one of two results. The other line awaits an endpoint that never answers. */
    private int runTruncatedBatch(long payer, String directives) throws Exception {
        cluster.startNodes();
        ClusterFile.Node node = cluster.getNodes().getLast();
        int port = LoopbackPorts.reservePort();
        URI proxyUrl = URI.create("http://127.0.0.1:" + port);
        String config = ReverseProxy.NGINX
                .createConfig(port, node.url())
                .replace("proxy_pass http:", directives + " proxy_http_version 1.0; proxy_pass https:");
        Process proxy = ReverseProxy.NGINX.startProcess(directory, config);
        try (var endpoint = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var operator =
                    new ApiCaller(List.of(proxyUrl), cluster.readClusterFile().getOperatorToken());
            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(() -> operator.readJson("/readyz").has("status"));
            createAccounts(operator, payer, endpoint.getLocalPort());
            String batch = ApiCaller.toJson("""
                    {'op':'get_account','id':%d}
                    {'op':'create_hold','key':'key','payer':%d,'payee':%d,'amount':1,'timeout_ms':600000}
                    """.formatted(payer, payer, payer + 1));
            return killNodeDuringBatch(node, proxyUrl.resolve("/v1/batch"), operator.token(), batch);
        } finally {
            proxy.destroyForcibly().waitFor();
        }
    }

    private static int killNodeDuringBatch(ClusterFile.Node node, URI url, String token, String batch)
            throws Exception {
        while (true) {
            Process curl = ReverseProxy.startCurl(url, token, "--no-buffer", "--data-binary", batch);
            try (BufferedReader output = curl.inputReader()) {
                String firstResult = output.readLine();
                assertThat(firstResult).isNotNull();
                cluster.getFaults().killNodes(List.of(node.id()));
                List<String> laterResults = output.lines().toList();
                if (laterResults.isEmpty()) {
                    return curl.waitFor();
                }
                // Only a takeover on an overloaded test host can end the second line.
                assertThat(firstResult + laterResults).containsPattern("\"index\":1,\"status\":(429|503|504)");
            }
            cluster.startNodes();
        }
    }

    private static void createAccounts(ApiCaller operator, long payer, int endpointPort) throws Exception {
        operator.getResult(
                "PUT /v1/participants/bank", null, "{'approval_url':'http://127.0.0.1:%d/'}".formatted(endpointPort));
        operator.getResult(
                "POST /v1/accounts",
                null,
                "{'id':%d,'currency':'EUR','participant':'bank','opening_balance':1}".formatted(payer));
        operator.getResult("POST /v1/accounts", null, "{'id':%d,'currency':'EUR'}".formatted(payer + 1));
    }
}
