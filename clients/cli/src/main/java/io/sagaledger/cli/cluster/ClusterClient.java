package io.sagaledger.cli.cluster;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.server.config.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** A blocking client of the routes under {@code /v1/cluster}. They are idempotent, so it retries them across nodes. */
final class ClusterClient implements AutoCloseable {
    private static final ObjectMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();
    private static final Set<String> RETRYABLE_CODES = Set.of("conflict", "overloaded", "no_quorum", "outcome_unknown");
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(8);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    record Node(String id, String host, int apiPort, int peerPort, boolean drained, List<Integer> shards) {}

    record Move(int shard, String source, String destination, boolean switched) {}

    record Placement(long version, int controlShard, List<Node> nodes, List<Move> moves) {}

    record Plan(List<Move> moves) {}

    record LocalState(
            String id,
            long version,
            List<Integer> ownedShards,
            List<Integer> recoveringShards,
            List<Integer> blockedShards) {}

    /** A refusal that a retry would not change. */
    private static final class RefusedException extends IOException {
        private static final long serialVersionUID = 1;

        RefusedException(String message) {
            super(message);
        }
    }

    private final ClientConfig config;
    private final HttpClient http;
    private int nodeIndex;

    ClusterClient(ClientConfig config) {
        this.config = config;
        http = config.createHttpClientBuilder().build();
    }

    /** Polls until a node has a placement of at least {@code minVersion} that satisfies {@code condition}. */
    Placement awaitPlacement(long minVersion, Predicate<Placement> condition) throws IOException, InterruptedException {
        while (true) {
            Placement placement = getPlacement();
            if (placement.version() >= minVersion && condition.test(placement)) {
                return placement;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Polls until {@code node} has applied {@code version} and, if it is drained, owns no shard; or until it is unreachable. */
    void awaitDrainState(Node node, long version) throws InterruptedException {
        while (findLocalState(node)
                .filter(state -> state.version() < version
                        || (node.drained() && !state.ownedShards().isEmpty()))
                .isPresent()) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    Placement getPlacement() throws IOException, InterruptedException {
        return callAnyNode("GET", "", Map.of(), Placement.class);
    }

    List<Move> planMoves(List<String> excludedNodes) throws IOException, InterruptedException {
        String query = excludedNodes.isEmpty() ? "" : "?exclude=" + encodeSegment(String.join(",", excludedNodes));
        return callAnyNode("GET", "/plan" + query, Map.of(), Plan.class).moves();
    }

    Placement startMove(int shard, String destination) throws IOException, InterruptedException {
        return callAnyNode("POST", "/moves", Map.of("shard", shard, "destination", destination), Placement.class);
    }

    void putNode(NodeAddress address) throws IOException, InterruptedException {
        callAnyNode(
                "PUT",
                "/nodes/" + NodeIds.format(address.node()),
                Map.of("host", address.host(), "api_port", address.apiPort(), "peer_port", address.peerPort()),
                Placement.class);
    }

    void removeNode(String node) throws IOException, InterruptedException {
        callAnyNode("DELETE", "/nodes/" + encodeSegment(node), Map.of(), Placement.class);
    }

    Placement setDrained(String target, boolean drained) throws IOException, InterruptedException {
        return callAnyNode(drained ? "PUT" : "DELETE", "/drains/" + encodeSegment(target), Map.of(), Placement.class);
    }

    /** Returns an empty result if {@code node} does not answer. Thread-safe. */
    Optional<LocalState> findLocalState(Node node) {
        try {
            return Optional.of(callNode(getUrl(node), "GET", "/local", Map.of(), LocalState.class));
        } catch (IOException _) {
            return Optional.empty();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }

    void forceRecovery(Node node) throws IOException, InterruptedException {
        callNode(getUrl(node), "POST", "/local/force-recovery", Map.of("accept_data_loss", true), LocalState.class);
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private <T> T callAnyNode(String method, String path, Map<String, Object> body, Class<T> type)
            throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(config.retryTimeout());
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return callNode(config.nodes().get(nodeIndex), method, path, body, type);
            } catch (IOException exception) {
                if (exception instanceof RefusedException
                        || (attemptCount >= config.nodes().size()
                                && Instant.now().isAfter(deadline))) {
                    throw exception;
                }
                nodeIndex = (nodeIndex + 1) % config.nodes().size();
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    private <T> T callNode(URI url, String method, String path, Map<String, Object> body, Class<T> type)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(url.resolve("/v1/cluster" + path))
                .timeout(method.equals("GET") ? READ_TIMEOUT : WRITE_TIMEOUT)
                .header("Authorization", "Bearer " + config.token())
                .header("Content-Type", "application/json")
                .method(
                        method,
                        HttpRequest.BodyPublishers.ofString(body.isEmpty() ? "" : JSON.writeValueAsString(body)))
                .build();
        HttpResponse<String> response = sendRequest(request);
        if (response.statusCode() == 200) {
            return JSON.readValue(response.body(), type);
        }
        JsonNode problem = JSON.readTree(response.body());
        String code = problem.path("code").asText();
        String message = code + ": " + problem.path("detail").asText();
        throw RETRYABLE_CODES.contains(code) ? new IOException(message) : new RefusedException(message);
    }

    private HttpResponse<String> sendRequest(HttpRequest request) throws IOException, InterruptedException {
        try {
            return http.send(request, HttpResponse.BodyHandlers.ofString());
        } catch (IOException exception) {
            throw new IOException("no response from %s: %s".formatted(request.uri(), exception), exception);
        }
    }

    private URI getUrl(Node node) {
        String host = node.host().contains(":") ? "[" + node.host() + "]" : node.host();
        return URI.create(config.nodes().getFirst().getScheme() + "://" + host + ":" + node.apiPort());
    }

    private static String encodeSegment(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8);
    }
}
