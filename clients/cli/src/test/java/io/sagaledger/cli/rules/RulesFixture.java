package io.sagaledger.cli.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** A cluster of real processes, and an approval endpoint whose verdict is the path of its URL. */
final class RulesFixture implements AutoCloseable {
    private final LocalCluster cluster;
    private final HttpServer endpoint =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    RulesFixture(int shardCount) throws IOException, InterruptedException {
        cluster = LocalCluster.createTemporary(new ClusterOptions(1, shardCount, NetworkProfile.NONE));
        cluster.enableClockOffsets();
        cluster.startNodes();
        endpoint.createContext("/", RulesFixture::answerPost);
        endpoint.start();
    }

    LocalCluster getCluster() {
        return cluster;
    }

    ApiUser getOperator(ApiInterface api) throws IOException {
        ClusterFile file = cluster.readClusterFile();
        return ApiUser.createOperator(file, api);
    }

    String getApprovalUrl(String verdict) {
        return "http://127.0.0.1:%d/%s".formatted(endpoint.getAddress().getPort(), verdict);
    }

    private static void answerPost(HttpExchange exchange) throws IOException {
        try (exchange) {
            String verdict = exchange.getRequestURI().getPath().substring(1);
            StringBuilder verdicts = new StringBuilder();
            for (JsonNode line : ApiUser.MAPPER
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(exchange.getRequestBody().readAllBytes())
                    .readAll()) {
                if (line.get("type").asText().startsWith("approve")) {
                    verdicts.append(
                            "{\"transfer_id\":%s,\"verdict\":\"%s\"}\n".formatted(line.get("transfer_id"), verdict));
                }
            }
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(verdicts.toString().getBytes(UTF_8));
        }
    }

    @Override
    public void close() {
        endpoint.stop(0);
        cluster.close();
    }
}
