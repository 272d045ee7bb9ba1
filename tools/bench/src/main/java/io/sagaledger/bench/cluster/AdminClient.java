package io.sagaledger.bench.cluster;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Blocking calls, as the operator, to the endpoints that are not part of the load. Thread-safe. */
public final class AdminClient implements AutoCloseable {
    /** Maps record components to the API's snake_case names. */
    public static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    /** Allows for a node that serves its first request. */
    static final Duration SETUP_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Set<Integer> RETRYABLE_STATUSES = Set.of(429, 503, 504);

    public record Credentials(String token, String signingSecret) {}

    public record Audit(long issued, long balances, long openHolds, long inFlight) {}

    private final ClusterAccess cluster;
    private final HttpClient httpClient;

    public AdminClient(ClusterAccess cluster) {
        this.cluster = cluster;
        httpClient = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(cluster.getJdkSslContext())
                .build();
    }

    /** Creates the participant, or removes its approval endpoint if it exists, and issues a token. */
    public Credentials createParticipant(String name) throws IOException, InterruptedException {
        String signingSecret = callAnyNode("PUT", "/v1/participants/" + name, Map.of())
                .path("signing_secret")
                .asText();
        return new Credentials(
                callAnyNode("POST", "/v1/participants/" + name + "/tokens", null)
                        .path("token")
                        .asText(),
                signingSecret);
    }

    /** A null {@code url} removes the approval endpoint. */
    public void setApprovalUrl(String participant, @Nullable String url) throws IOException, InterruptedException {
        callAnyNode("PUT", "/v1/participants/" + participant, url == null ? Map.of() : Map.of("approval_url", url));
    }

    public void setFees(String currency, long fixed, long basisPoints) throws IOException, InterruptedException {
        callAnyNode("PUT", "/v1/fees/" + currency, Map.of("fixed", fixed, "basis_points", basisPoints));
    }

    public Audit getDeepAudit(String currency) throws IOException, InterruptedException {
        JsonNode audit = callAnyNode("GET", "/v1/audit?deep=true", null);
        JsonNode totals = audit.path("currencies").path(currency);
        return new Audit(
                totals.path("issued").asLong(),
                totals.path("balances").asLong(),
                totals.path("open_holds").asLong(),
                audit.path("in_flight").asLong());
    }

    public String getLatestEventCursor() throws IOException, InterruptedException {
        return callAnyNode("GET", "/v1/events?cursor=now&follow=false", null)
                .path("cursor")
                .asText();
    }

    /** Returns null if the node does not answer. */
    @Nullable
    ClusterStatus getStatus(Node node) throws InterruptedException {
        return getStatus(node, PROBE_TIMEOUT);
    }

    @Nullable
    ClusterStatus getStatus(Node node, Duration timeout) throws InterruptedException {
        try {
            HttpResponse<String> response = sendRequest(node, "GET", "/v1/status", null, timeout);
            return response.statusCode() == HttpURLConnection.HTTP_OK
                    ? JSON.readValue(response.body(), ClusterStatus.class)
                    : null;
        } catch (IOException _) {
            return null;
        }
    }

    NodeHealth.State probeNode(Node node) throws InterruptedException {
        try {
            int status =
                    sendRequest(node, "GET", "/readyz", null, PROBE_TIMEOUT).statusCode();
            return status == HttpURLConnection.HTTP_OK ? NodeHealth.State.READY : NodeHealth.State.NOT_READY;
        } catch (IOException _) {
            return NodeHealth.State.UNREACHABLE;
        }
    }

    /** Fails with the first node's error if no node accepts the operator token. */
    public void checkReachable() throws IOException, InterruptedException {
        var errors = new ArrayList<String>();
        for (Node node : cluster.getNodes()) {
            try {
                HttpResponse<String> response = sendRequest(node, "GET", "/v1/status", null, SETUP_TIMEOUT);
                if (response.statusCode() == HttpURLConnection.HTTP_OK) {
                    return;
                }
                errors.add(node.url() + " answered " + response.body().strip());
            } catch (IOException exception) {
                errors.add(node.url() + " failed with " + exception);
            }
        }
        throw new IOException("no node answers GET /v1/status: " + errors.getFirst());
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }

    private JsonNode callAnyNode(String method, String path, @Nullable Map<String, ?> body)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + CALL_TIMEOUT.toNanos();
        String lastError = "no node is ready";
        for (int attemptIndex = 0; System.nanoTime() < deadlineNanos; attemptIndex++) {
            Node node = cluster.getNodes().get(attemptIndex % cluster.getNodes().size());
            try {
                if (probeNode(node) == NodeHealth.State.READY) {
                    HttpResponse<String> response = sendRequest(node, method, path, body, ATTEMPT_TIMEOUT);
                    if (response.statusCode() == HttpURLConnection.HTTP_OK) {
                        return JSON.readTree(response.body());
                    }
                    lastError = response.body().strip();
                    if (!RETRYABLE_STATUSES.contains(response.statusCode())) {
                        break;
                    }
                }
            } catch (IOException exception) {
                lastError = exception.toString();
            }
            Thread.sleep(RETRY_DELAY);
        }
        throw new IOException("%s %s failed: %s".formatted(method, path, lastError));
    }

    private HttpResponse<String> sendRequest(
            Node node, String method, String path, @Nullable Map<String, ?> body, Duration timeout)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(node.url().resolve(path))
                .timeout(timeout)
                .header("Authorization", "Bearer " + cluster.getOperatorToken())
                .header("Content-Type", "application/json")
                .method(
                        method,
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(JSON.writeValueAsString(body)))
                .build();
        // The request's own timeout ends at the response head, but a node can be paused in the middle of the body.
        CompletableFuture<HttpResponse<String>> response =
                httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofString());
        try {
            return response.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof IOException cause ? cause : new IOException(exception.getCause());
        } catch (TimeoutException exception) {
            response.cancel(true);
            throw new IOException("no response within timeout=" + timeout, exception);
        }
    }
}
