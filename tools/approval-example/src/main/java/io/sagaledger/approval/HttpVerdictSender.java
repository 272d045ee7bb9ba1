package io.sagaledger.approval;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends each late verdict as one request, and tries the next node after a failure until the deadline. Repeating a verdict is harmless. */
final class HttpVerdictSender implements VerdictSender {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpVerdictSender.class);
    private static final JsonFactory JSON = new JsonFactory();
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    private static final Executor FAST_RETRY_EXECUTOR = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);
    private static final Executor SLOW_RETRY_EXECUTOR = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);
    private static final int FAST_RETRY_COUNT = 10;
    /** Every 5xx is retried too, which includes those of a reverse proxy. */
    private static final Set<Integer> RETRYABLE_STATUSES = Set.of(408, 424, 429);

    /** After a 409 {@code stale_epoch} the new owner asks again, so nothing is left to do. */
    private static final Set<Integer> FINAL_STATUSES = Set.of(200, 409);

    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<URI> nodeUrls;
    private final String token;
    /** Later verdicts start at the node after the one that failed. */
    private final AtomicInteger firstNodeIndex = new AtomicInteger();

    HttpVerdictSender(List<URI> nodeUrls, String token) {
        this.nodeUrls = List.copyOf(nodeUrls);
        this.token = token;
    }

    @Override
    public void sendVerdict(LateVerdict verdict) {
        String path = "/v1/transfers/" + URLEncoder.encode(verdict.transferId(), StandardCharsets.UTF_8) + "/verdict";
        var body = new StringWriter();
        try (JsonGenerator generator = JSON.createGenerator(body)) {
            generator.writeStartObject();
            generator.writeStringField("type", verdict.type().getJsonValue());
            generator.writeBooleanField("approved", verdict.isApproved());
            generator.writeNumberField("epoch", verdict.epoch());
            generator.writeStringField("reason_code", verdict.decision().reasonCode());
            generator.writeEndObject();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        sendAttempt(path, body.toString(), verdict.deadlineMillis(), firstNodeIndex.get(), 0);
    }

    private void sendAttempt(String path, String body, long deadlineMillis, int nodeIndex, int attemptIndex) {
        // URI.resolve would drop the path of a reverse proxy's URL.
        String baseUrl = nodeUrls.get(nodeIndex).toString().replaceFirst("/+$", "");
        HttpRequest request = HttpRequest.newBuilder(URI.create(baseUrl + path))
                .timeout(REQUEST_TIMEOUT)
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        var _ = httpClient
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .whenComplete((response, failure) -> {
                    boolean retryable = response == null
                            || response.statusCode() >= 500
                            || RETRYABLE_STATUSES.contains(response.statusCode());
                    // The cluster's clock may be behind this one.
                    if (retryable && System.currentTimeMillis() < deadlineMillis + ApprovalService.RETENTION_MILLIS) {
                        int nextNodeIndex = (nodeIndex + 1) % nodeUrls.size();
                        firstNodeIndex.compareAndSet(nodeIndex, nextNodeIndex);
                        Executor executor = attemptIndex < FAST_RETRY_COUNT ? FAST_RETRY_EXECUTOR : SLOW_RETRY_EXECUTOR;
                        executor.execute(
                                () -> sendAttempt(path, body, deadlineMillis, nextNodeIndex, attemptIndex + 1));
                    } else if (response == null || !FINAL_STATUSES.contains(response.statusCode())) {
                        LOGGER.warn(
                                "POST {} failed: {}",
                                request.uri(),
                                response == null ? String.valueOf(failure) : response.body());
                    }
                });
    }
}
