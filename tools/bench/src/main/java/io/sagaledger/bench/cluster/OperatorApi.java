package io.sagaledger.bench.cluster;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.admin.AdminClient;
import io.sagaledger.client.admin.AdminRequest;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Blocking calls, as the operator, to the endpoints that are not part of the load. Thread-safe. */
public final class OperatorApi implements AutoCloseable {
    /** Maps record components to the API's snake_case names. */
    public static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    /** Allows for a node that serves its first request. */
    static final Duration SETUP_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

    private static final int MAX_CONCURRENT_CALLS = 64;

    /** One of several blocking calls. */
    @FunctionalInterface
    public interface IndexedCall<T> {
        T call(int index) throws IOException, InterruptedException;
    }

    public record Credentials(String token, String signingSecret) {}

    public record Retention(Duration keyPeriod, Duration historyPeriod) {}

    public record Audit(long issued, long balances, long openHolds, long inFlight) {}

    private final ClusterAccess cluster;
    private final AdminClient admin;

    public OperatorApi(ClusterAccess cluster) {
        this.cluster = cluster;
        List<URI> urls = cluster.getNodes().stream().map(Node::url).toList();
        admin = new AdminClient(new ClientConfig(urls, cluster.getOperatorToken())
                .withRetryTimeout(CALL_TIMEOUT)
                .withSslContext(cluster.getJdkSslContext()));
    }

    /** Returns the results of the indexes below {@code callCount} in order, or throws the first failure in that order. */
    public static <T> List<T> callConcurrently(int callCount, IndexedCall<T> call)
            throws IOException, InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(
                MAX_CONCURRENT_CALLS, Thread.ofVirtual().factory());
        try {
            List<Future<T>> futures = IntStream.range(0, callCount)
                    .mapToObj(index -> executor.submit(() -> call.call(index)))
                    .toList();
            List<T> results = new ArrayList<>();
            for (Future<T> future : futures) {
                results.add(future.get());
            }
            return results;
        } catch (ExecutionException exception) {
            throw new IOException(Objects.requireNonNull(exception.getCause()).getMessage(), exception);
        } finally {
            executor.shutdownNow();
        }
    }

    /** Creates the participant, or removes its approval endpoint if it exists, and issues a token. */
    public Credentials createParticipant(String name) throws IOException, InterruptedException {
        return createParticipant(name, JsonNodeFactory.instance.objectNode().putNull("approval_url"));
    }

    /** Creates the participant if it is missing, applies {@code settings}, and issues a token. */
    public Credentials createParticipant(String name, ObjectNode settings) throws IOException, InterruptedException {
        String signingSecret =
                putParticipant(name, settings).path("signing_secret").asText();
        return new Credentials(
                callAnyNode("POST", "/v1/participants/" + name + "/tokens", null)
                        .path("token")
                        .asText(),
                signingSecret);
    }

    /** Sets the approval URL, and if {@code approvesCredits} the credit approval URL too. A null {@code url} removes them. */
    public void setApprovalUrls(String participant, @Nullable String url, boolean approvesCredits)
            throws IOException, InterruptedException {
        ObjectNode settings = JsonNodeFactory.instance.objectNode().put("approval_url", url);
        putParticipant(participant, approvesCredits ? settings.put("credit_approval_url", url) : settings);
    }

    /** Takes a tree, because the serializer omits a null value of a map, and an omitted setting is unchanged. */
    public JsonNode putParticipant(String name, ObjectNode settings) throws IOException, InterruptedException {
        return callAnyNode("PUT", "/v1/participants/" + name, settings);
    }

    void createAccountWithLimit(long accountId, String currency, long limit) throws IOException, InterruptedException {
        callAnyNode(
                "POST",
                "/v1/accounts",
                Map.of("id", accountId, "currency", currency, "limits", Map.of("per_transfer", limit)));
    }

    /** Returns nothing if the account does not exist. */
    OptionalLong findAccountLimit(long accountId) throws IOException, InterruptedException {
        // As a batch line, a 404 is a result instead of an exception.
        JsonNode limit = callAnyNode("POST", "/v1/batch", Map.of("op", "get_account", "id", accountId))
                .at("/body/limits/per_transfer");
        return limit.isNumber() ? OptionalLong.of(limit.asLong()) : OptionalLong.empty();
    }

    /** Has no effect on a code of ISO 4217. */
    public void registerCurrency(String currency) throws IOException, InterruptedException {
        callAnyNode("PUT", "/v1/currencies/" + currency, null);
    }

    public void setFees(String currency, long fixed, long basisPoints) throws IOException, InterruptedException {
        callAnyNode("PUT", "/v1/fees/" + currency, Map.of("fixed", fixed, "basis_points", basisPoints));
    }

    public void putCap(String participant, String currency, long amount) throws IOException, InterruptedException {
        callAnyNode("PUT", "/v1/participants/%s/caps/%s".formatted(participant, currency), Map.of("amount", amount));
    }

    public void deleteCap(String participant, String currency) throws IOException, InterruptedException {
        callAnyNode("DELETE", "/v1/participants/%s/caps/%s".formatted(participant, currency), null);
    }

    /** Returns the elements of {@code GET /v1/caps} in {@code currency}, by participant. */
    public Map<String, JsonNode> readCapUsages(String currency) throws IOException, InterruptedException {
        return callAnyNode("GET", "/v1/caps", null)
                .path("caps")
                .valueStream()
                .filter(usage -> usage.path("currency").asText().equals(currency))
                .collect(Collectors.toMap(usage -> usage.path("participant").asText(), usage -> usage));
    }

    /** A batch line carries the key, which makes the retries of this call safe. */
    public void bookSettlement(String participant, String currency, long amount)
            throws IOException, InterruptedException {
        JsonNode result = callAnyNode(
                "POST",
                "/v1/batch",
                Map.of(
                        "op",
                        "book_settlement",
                        "name",
                        participant,
                        "key",
                        UUID.randomUUID().toString(),
                        "currency",
                        currency,
                        "amount",
                        amount));
        if (result.path("status").asInt() != HttpURLConnection.HTTP_OK) {
            throw new IOException("the settlement of participant=%s failed: %s".formatted(participant, result));
        }
    }

    public void setArchiveUrl(String url) throws IOException, InterruptedException {
        callAnyNode("PUT", "/v1/retention", Map.of("archive_url", url));
    }

    public Retention getRetention() throws IOException, InterruptedException {
        JsonNode retention = callAnyNode("GET", "/v1/retention", null);
        JsonNode historyDays = retention.path("history_days");
        return new Retention(
                Duration.ofHours(retention.required("key_hours").asLong()),
                historyDays.isNumber() ? Duration.ofDays(historyDays.asLong()) : ChronoUnit.FOREVER.getDuration());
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

    /** Returns the node's metrics in the Prometheus text format. */
    public String readMetrics(Node node) throws IOException, InterruptedException {
        return new String(
                admin.requestBytes(node.url(), new AdminRequest("GET", "/metrics", SETUP_TIMEOUT)),
                StandardCharsets.UTF_8);
    }

    /** Returns null if the node does not answer. */
    @Nullable
    ClusterStatus getStatus(Node node, Duration timeout) throws InterruptedException {
        try {
            return readStatus(node, timeout);
        } catch (IOException _) {
            return null;
        }
    }

    AdminClient.Readiness probeNode(Node node) throws InterruptedException {
        return admin.probeReadiness(node.url());
    }

    /** Fails with the first node's error if no node accepts the operator token. */
    public void checkReachable() throws IOException, InterruptedException {
        var errors = new ArrayList<String>();
        for (Node node : cluster.getNodes()) {
            try {
                readStatus(node, SETUP_TIMEOUT);
                return;
            } catch (IOException exception) {
                errors.add(exception.getMessage());
            }
        }
        throw new IOException("no node answers GET /v1/status: " + errors.getFirst());
    }

    @Override
    public void close() {
        admin.close();
    }

    private JsonNode callAnyNode(String method, String path, @Nullable Object body)
            throws IOException, InterruptedException {
        return admin.callReadyNode(new AdminRequest(method, path, body, ATTEMPT_TIMEOUT), JsonNode.class);
    }

    ClusterStatus readStatus(Node node, Duration timeout) throws IOException, InterruptedException {
        return admin.callNode(node.url(), new AdminRequest("GET", "/v1/status", timeout), ClusterStatus.class);
    }
}
