package io.sagaledger.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sagaledger.client.ClientConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/** Sends requests to the backup routes of individual nodes. Thread-safe. */
final class BackupApi implements AutoCloseable {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final long RESPONSE_TIMEOUT_SECONDS = 15;
    private static final Set<Integer> REFUSED_TOKEN_STATUSES = Set.of(401, 403);

    private final HttpClient http;
    private final String token;

    BackupApi(ClientConfig config) {
        http = config.createHttpClientBuilder().connectTimeout(CONNECT_TIMEOUT).build();
        token = config.token();
    }

    JsonNode requestJson(String method, URI url) throws IOException, InterruptedException {
        return MAPPER.readTree(requestBytes(method, url));
    }

    /** Throws {@link IOException} for a failure that another attempt may avoid. */
    byte[] requestBytes(String method, URI url) throws IOException, InterruptedException {
        HttpResponse<byte[]> response;
        try {
            response = sendRequest(method, url).get();
        } catch (ExecutionException error) {
            throw new IOException("%s %s failed: %s".formatted(method, url, error.getCause()), error);
        }
        if (response.statusCode() == 200) {
            return response.body();
        }
        String message =
                "%s %s answered %s".formatted(method, url, new String(response.body(), StandardCharsets.UTF_8).strip());
        if (REFUSED_TOKEN_STATUSES.contains(response.statusCode())) {
            throw new IllegalArgumentException("a backup needs the operator token: " + message);
        }
        throw new IOException(message);
    }

    /** Unlike the timeout of an {@link HttpRequest}, that of the result includes the response body. */
    CompletableFuture<HttpResponse<byte[]>> sendRequest(String method, URI url) {
        HttpRequest request = HttpRequest.newBuilder(url)
                .header("Authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                .orTimeout(RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
