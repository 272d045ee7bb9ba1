package io.sagaledger.client;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLHandshakeException;

/** The HTTP requests to one node. Probes the node while requests wait, because a dead site resets no connection. */
final class NodeConnection {
    private static final int MAX_PROBLEM_BYTES = 64 * 1024;
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(1500);
    /** Exceeds the longest time for which a node waits for a saga. */
    private static final Duration EXCHANGE_TIMEOUT = Duration.ofSeconds(75);

    record Request(String method, String path, String contentType, HttpRequest.BodyPublisher body) {}

    @FunctionalInterface
    interface BodyReader {
        void readBody(JsonParser parser) throws IOException;
    }

    private final HttpClient http;
    private final URI baseUrl;
    private final String authorization;
    /** The threads in {@link #sendRequest}, with their start times. */
    private final Map<Thread, Long> openExchanges = new ConcurrentHashMap<>();

    private volatile boolean ready = true;

    NodeConnection(HttpClient http, URI baseUrl, String token) {
        this.http = http;
        this.baseUrl = baseUrl;
        this.authorization = "Bearer " + token;
    }

    boolean isReady() {
        return ready;
    }

    /** Sends a request and blocks until {@code reader} has consumed the response. */
    void sendRequest(Request content, BodyReader reader) {
        HttpRequest.Builder request = createRequest(content.path())
                .header("Authorization", authorization)
                .method(content.method(), content.body());
        if (content.body().contentLength() > 0) {
            request.header("Content-Type", content.contentType());
        }
        openExchanges.put(Thread.currentThread(), System.nanoTime());
        try {
            HttpResponse<InputStream> response = http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
            try (InputStream body = response.body()) {
                if (response.statusCode() != 200) {
                    throw readProblem(response.statusCode(), body);
                }
                try (JsonParser parser = ApiJson.MAPPER.createParser(body)) {
                    reader.readBody(parser);
                    // Closing a body before its end closes the connection, even if another request has just taken it
                    // from the pool.
                    while (parser.nextToken() != null) {
                        parser.skipChildren();
                    }
                }
            }
        } catch (ConnectException | HttpConnectTimeoutException | SSLHandshakeException exception) {
            ready = false;
            throw SagaledgerException.createNotSent(
                    "unreachable", "Cannot connect to %s: %s".formatted(baseUrl, exception), exception);
        } catch (SagaledgerException problem) {
            throw problem;
        } catch (IOException | InterruptedException | RuntimeException exception) {
            ready = false;
            throw SagaledgerException.createOutcomeUnknown(
                    "No response from %s: %s".formatted(baseUrl, exception), exception);
        } finally {
            openExchanges.remove(Thread.currentThread());
        }
    }

    private static SagaledgerException readProblem(int status, InputStream body) throws IOException {
        SagaledgerException problem = SagaledgerException.fromResponse(status, body.readNBytes(MAX_PROBLEM_BYTES));
        // A proxy can answer 503 after it has forwarded the request, so only a node's own 503 rules out an effect.
        if (status == 503 && !problem.getCode().equals("no_quorum")) {
            throw new IOException("status=503 without code=no_quorum");
        }
        return problem;
    }

    /** Without TLS, HTTP/2 would need an upgrade request, which proxies refuse. */
    private HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(ApiUrls.appendPath(baseUrl, path))
                .version(ApiUrls.usesTls(baseUrl) ? HttpClient.Version.HTTP_2 : HttpClient.Version.HTTP_1_1);
    }

    void probeReadiness() {
        if (ready && openExchanges.isEmpty()) {
            return;
        }
        long probeNanos = System.nanoTime();
        abortExchanges(probeNanos - EXCHANGE_TIMEOUT.toNanos());
        HttpRequest request = createRequest("/readyz").timeout(PROBE_TIMEOUT).build();
        var unused = http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .whenComplete((response, failure) -> {
                    ready = failure == null && response.statusCode() == 200;
                    if (failure != null) {
                        abortExchanges(probeNanos);
                    }
                });
    }

    private void abortExchanges(long startedBeforeNanos) {
        openExchanges.forEach((thread, startNanos) -> {
            if (startNanos - startedBeforeNanos < 0) {
                thread.interrupt();
            }
        });
    }
}
