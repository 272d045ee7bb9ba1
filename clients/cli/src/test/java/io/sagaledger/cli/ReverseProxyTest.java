package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sagaledger.devcluster.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses the API of a node process through real reverse proxies, with curl and the JDK's client. */
@ParameterizedClass
@EnumSource(ReverseProxy.class)
@Timeout(180)
class ReverseProxyTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    @TempDir
    static Path directory;

    private static Process proxyProcess;
    private static URI proxyUrl;
    private static ApiCaller operator;
    private static long payer;

    @Parameter
    ReverseProxy proxy;

    @BeforeParameterizedClassInvocation
    static void startProxy(ReverseProxy proxy) throws Exception {
        LocalCluster cluster = SharedCluster.getReadyCluster();
        proxyUrl = URI.create("http://127.0.0.1:" + LoopbackPorts.reservePort());
        proxyProcess = proxy.startProcess(
                directory, proxyUrl.getPort(), cluster.getNodes().getFirst().url());
        operator = new ApiCaller(List.of(proxyUrl), cluster.readClusterFile().getOperatorToken());
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> operator.readJson("/readyz").has("status"));
        payer = 880_000 + 10L * proxy.ordinal();
        operator.getResult(
                "POST /v1/accounts", null, "{'id':%d,'currency':'NZD','opening_balance':1000}".formatted(payer));
        operator.getResult("POST /v1/accounts", null, "{'id':%d,'currency':'NZD'}".formatted(payer + 1));
    }

    @AfterParameterizedClassInvocation
    static void stopProxy() throws InterruptedException {
        if (proxyProcess != null) {
            proxyProcess.destroyForcibly().waitFor();
        }
    }

    @Test
    void servesSingleRequestsAndTheirProblems() throws Exception {
        JsonNode transfer = createTransfer("a/b+c%d");

        assertThat(transfer.get("state").asText()).isEqualTo("completed");
        assertThat(operator.readJson("/v1/transfers?payer=%d&key=a%%2Fb%%2Bc%%25d".formatted(payer)))
                .isEqualTo(transfer);
        assertThat(operator.getResult("PATCH /v1/accounts/" + payer, null, "{'status':'open'}")
                        .get("id")
                        .asLong())
                .isEqualTo(payer);
        assertThat(operator.readJson("/v1/cluster").has("nodes")).isTrue();
        assertThat(operator.getErrorCode("POST /v1/accounts", null, " ".repeat(70_000)))
                .isEqualTo("body_too_large");
        assertThat(new ApiCaller(List.of(proxyUrl), "unknown").getErrorCode("POST /v1/batch", null, "{}"))
                .isEqualTo("unauthorized");
    }

    /** The body stays just below nginx's default limit of 1 MiB. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "--header|Expect:",
                "--header|Expect: 100-continue",
                "--header|Transfer-Encoding: chunked",
                "--header|Transfer-Encoding: chunked|--header|Expect: 100-continue",
                "--header|Transfer-Encoding: chunked|--limit-rate|2M",
                "--limit-rate|2M",
                "--http1.0",
                "--http2"
            })
    void returnsOneResultForEachLineOfABatch(String options) throws Exception {
        int lineCount = 5_000;
        String line = "{\"op\":\"get_account\",\"id\":" + payer + " ".repeat(170) + "}\n";
        Path batch = Files.writeString(directory.resolve("batch.ndjson"), line.repeat(lineCount));

        int logLength = readProxyLog().length();

        String output = runCurl("/v1/batch", (options + "|--data-binary|@" + batch).split("\\|", -1));

        // A node that ends its response early does not cause this message, so the test fails unless Caddy's race
        // occurs in the same request.
        assumeFalse(
                proxy == ReverseProxy.CADDY
                        && readProxyLog().substring(logLength).contains("use of closed network connection"),
                "K7: Caddy closed its own connection to the node");
        List<JsonNode> results =
                MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(output).readAll();
        assertThat(results.size()).isEqualTo(lineCount);
        assertThat(results.stream()
                        .mapToInt(result -> result.get("index").asInt())
                        .sorted()
                        .toArray())
                .isEqualTo(IntStream.range(0, lineCount).toArray());
        assertThat(results.stream().map(result -> result.get("status").asInt()).distinct())
                .contains(200)
                .allMatch(status -> status == 200 || ApiCaller.RETRYABLE_STATUSES.contains(status));
    }

    @Test
    void deliversAnEventWhileItsStreamIsOpen() throws Exception {
        Process curl = startCurl("/v1/events?cursor=now", "--no-buffer", "--retry", "5");
        try (BufferedReader events = curl.inputReader()) {
            assertThat(events.readLine()).contains("cursor");

            String id = createTransfer("event").get("id").asText();

            assertThat(events.lines().filter(line -> line.contains(id)).findFirst())
                    .isPresent();
        } finally {
            curl.destroyForcibly();
        }
    }

    @Test
    void servesTheConsoleAndTheMetrics() throws Exception {
        assertThat(runCurl("/console", "--include"))
                .containsIgnoringCase("content-security-policy")
                .contains("main.js");
        assertThat(runCurl("/console/main.js", "--head")).contains("text/javascript");
        assertThat(operator.readJson("/console/latency")).isNotEmpty();
        assertThat(runCurl("/metrics")).contains("sagaledger_gateway_connections");
        assertThat(runCurl("/openapi.yaml", "--compressed")).contains("/v1/batch");
    }

    private static JsonNode createTransfer(String key) throws Exception {
        return operator.getResult(
                "POST /v1/transfers", key, "{'payer':%d,'payee':%d,'amount':5}".formatted(payer, payer + 1));
    }

    private static String readProxyLog() throws IOException {
        return Files.readString(directory.resolve("proxy.log"));
    }

    private static String runCurl(String path, String... options) throws Exception {
        Process curl = startCurl(path, options);
        String output = new String(curl.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(curl.waitFor()).as("curl's exit code").isZero();
        return output;
    }

    private static Process startCurl(String path, String... options) throws IOException {
        return ReverseProxy.startCurl(URI.create(proxyUrl + path), operator.token(), options);
    }
}
