package io.sagaledger.cli.compatibility;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sends {@link ApiRequest}s to one node. The fixture's generator uses it too, so it depends on no module of this project. */
final class ApiClient {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final HttpClient HTTP_CLIENT = HttpClient.newHttpClient();
    private static final Set<Integer> INDEFINITE_STATUSES = Set.of(429, 503, 504);
    private static final Pattern ISO_STATUS = Pattern.compile("<TxSts>(\\w+)<");
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    /** A response with one element of {@code lines} per JSON document. */
    record ApiResponse(int status, List<JsonNode> lines) {
        JsonNode getBody() {
            return lines.getFirst();
        }
    }

    private final URI url;
    private final Map<String, String> tokensByCaller;

    ApiClient(URI url, Map<String, String> tokensByCaller) {
        this.url = url;
        this.tokensByCaller = tokensByCaller;
    }

    ApiResponse sendOnce(ApiRequest request) throws IOException, InterruptedException {
        HttpResponse<byte[]> response = sendRequest(request);
        return new ApiResponse(
                response.statusCode(),
                MAPPER.readerFor(JsonNode.class)
                        .<JsonNode>readValues(response.body())
                        .readAll());
    }

    /** Repeats an ISO 20022 message with one transaction until it has a definite {@code TxSts}, and returns that. */
    String fetchIsoStatus(ApiRequest request) throws IOException, InterruptedException {
        while (true) {
            HttpResponse<byte[]> response = sendRequest(request);
            String body = new String(response.body(), StandardCharsets.UTF_8);
            Matcher status = ISO_STATUS.matcher(body);
            if (!INDEFINITE_STATUSES.contains(response.statusCode()) && !body.contains("<TxSts>PDNG<")) {
                return status.find() ? status.group(1) : body;
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    private HttpResponse<byte[]> sendRequest(ApiRequest request) throws IOException, InterruptedException {
        HttpRequest.Builder builder = HttpRequest.newBuilder(url.resolve(request.path()))
                .version(HttpClient.Version.HTTP_1_1)
                .header("Authorization", "Bearer " + tokensByCaller.get(request.caller()))
                .method(request.method(), HttpRequest.BodyPublishers.ofString(request.body()));
        if (request.key() != null) {
            setKey(builder, request.key());
        }
        return HTTP_CLIENT.send(builder.build(), HttpResponse.BodyHandlers.ofByteArray());
    }

    /** Sends {@code key} as UTF-8. The JDK's client keeps header bytes above 127 only on an established HTTP/2 connection. */
    private void setKey(HttpRequest.Builder builder, String key) throws IOException, InterruptedException {
        String headerValue = new String(key.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
        builder.header("Idempotency-Key", headerValue);
        if (!headerValue.equals(key)) {
            HTTP_CLIENT.send(
                    HttpRequest.newBuilder(url.resolve("/healthz")).build(), HttpResponse.BodyHandlers.discarding());
            builder.version(HttpClient.Version.HTTP_2);
        }
    }

    /** Repeats {@code request}, as a client must, until it has a definite result. */
    ApiResponse sendUntilDefinite(ApiRequest request) throws IOException, InterruptedException {
        ApiResponse response = sendOnce(request);
        while (INDEFINITE_STATUSES.contains(response.status())
                && !response.getBody().path("code").asText().equals("quota_exceeded")) {
            Thread.sleep(RETRY_DELAY);
            response = sendOnce(request);
        }
        return response;
    }

    /** Returns the response of a request that must succeed. */
    ApiResponse sendSuccessfully(ApiRequest request) throws IOException, InterruptedException {
        ApiResponse response = sendUntilDefinite(request);
        if (response.status() != 200) {
            throw new AssertionError("%s got %s, expected status=200".formatted(request, response));
        }
        return response;
    }

    JsonNode fetchJson(ApiRequest request) throws IOException, InterruptedException {
        return sendSuccessfully(request).getBody();
    }

    /** Reads {@code path} as the operator. */
    JsonNode fetchJson(String path) throws IOException, InterruptedException {
        return fetchJson(ApiRequest.createGet(ApiRequest.OPERATOR, path));
    }
}
