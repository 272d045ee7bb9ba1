package io.sagaledger.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sagaledger.bench.cluster.OperatorApi;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Serves a {@link FakeLedger} from several nodes on loopback ports. */
final class FakeCluster implements AutoCloseable {
    /** How a site treats participants' requests. It always serves the operator. */
    enum SiteBehaviour {
        HEALTHY,
        NO_QUORUM,
        APPLIES_WITHOUT_ANSWER,
        APPLIES_WITH_UNKNOWN_OUTCOME,
        DISCONNECTS
    }

    private static final String STATUS = """
            {"nodes": [{"site": "s1", "reachable": true}, {"site": "s2", "reachable": true}, {"site": "s3", "reachable": true}],
             "sites": [], "shards": [{"id": 0, "replica": "s1n2"}, {"id": 1, "replica": "s1n1"}]}""";

    private final FakeLedger ledger;
    private final int nodesPerSite;
    private final List<Set<Long>> payersByNode = new ArrayList<>();
    private final List<HttpServer> servers = new ArrayList<>();
    private final ExecutorService executor = Executors.newCachedThreadPool();

    FakeCluster(FakeLedger ledger, SiteBehaviour... sites) throws IOException {
        this(ledger, 1, sites);
    }

    FakeCluster(FakeLedger ledger, int nodesPerSite, SiteBehaviour... behavioursByNode) throws IOException {
        this.nodesPerSite = nodesPerSite;
        this.ledger = ledger;
        for (SiteBehaviour behaviour : behavioursByNode) {
            Set<Long> payers = ConcurrentHashMap.newKeySet();
            payersByNode.add(payers);
            HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
            server.createContext("/", exchange -> sendBody(exchange, "{\"token\":\"participant\"}"));
            server.createContext("/v1/status", exchange -> sendBody(exchange, STATUS));
            server.createContext("/v1/retention", exchange -> sendBody(exchange, ledger.getRetention()));
            server.createContext("/v1/audit", exchange -> sendBody(exchange, ledger.getAudit()));
            server.createContext("/v1/batch", exchange -> {
                boolean operator =
                        exchange.getRequestHeaders().getFirst("Authorization").equals("Bearer operator");
                serveBatch(exchange, operator ? SiteBehaviour.HEALTHY : behaviour, payers);
            });
            server.setExecutor(executor);
            server.start();
            servers.add(server);
        }
    }

    /** Returns the payers that the requests to a node have named. */
    Set<Long> getPayers(int nodeIndex) {
        return payersByNode.get(nodeIndex);
    }

    Path writeClusterFile(Path directory) throws IOException {
        ObjectNode file = OperatorApi.JSON.createObjectNode().put("operator_token", "operator");
        ArrayNode nodes = file.putArray("nodes");
        for (HttpServer server : servers) {
            String site = "s" + (nodes.size() / nodesPerSite + 1);
            String nodeId = site + "n" + (nodes.size() % nodesPerSite + 1);
            nodes.addObject()
                    .put("id", nodeId)
                    .put("site", site)
                    .put("url", "http://127.0.0.1:" + server.getAddress().getPort());
        }
        return Files.writeString(directory.resolve("cluster.json"), file.toString());
    }

    @Override
    public void close() {
        servers.forEach(server -> server.stop(0));
        executor.shutdownNow();
    }

    private void serveBatch(HttpExchange exchange, SiteBehaviour behaviour, Set<Long> payers) throws IOException {
        exchange.sendResponseHeaders(200, 0);
        var reader = new BufferedReader(new InputStreamReader(exchange.getRequestBody(), StandardCharsets.UTF_8));
        int index = 0;
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
            JsonNode operation = OperatorApi.JSON.readTree(line);
            operation.optional("payer").ifPresent(payer -> payers.add(payer.asLong()));
            JsonNode body = behaviour == SiteBehaviour.NO_QUORUM
                    ? FakeLedger.createError(503, "no_quorum")
                    : ledger.applyOperation(operation);
            switch (behaviour) {
                case HEALTHY, NO_QUORUM -> writeResult(exchange, index++, body);
                case APPLIES_WITH_UNKNOWN_OUTCOME ->
                    writeResult(exchange, index++, FakeLedger.createError(504, "outcome_unknown"));
                case APPLIES_WITHOUT_ANSWER -> {}
                case DISCONNECTS -> throw new IOException("behaviour=" + behaviour);
            }
        }
    }

    private static void writeResult(HttpExchange exchange, int index, JsonNode body) throws IOException {
        String line =
                "{\"index\":" + index + ",\"status\":" + body.path("status").asInt(200) + ",\"body\":" + body + "}\n";
        exchange.getResponseBody().write(line.getBytes(StandardCharsets.UTF_8));
        exchange.getResponseBody().flush();
    }

    private static void sendBody(HttpExchange exchange, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
        }
    }
}
