package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends requests to {@code urls} in round-robin order. A route is a method and a path; {@code key} is null for no Idempotency-Key. */
public record ApiCaller(List<URI> urls, String token) {
    public static final Set<Integer> RETRYABLE_STATUSES = Set.of(429, 503, 504);

    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final HttpClient HTTP_CLIENT =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
    private static final long RETRY_DELAY_MILLIS = 50;
    private static final AtomicInteger REQUEST_COUNT = new AtomicInteger();

    /** Replaces single quotes, with which the tests write JSON, by double quotes. */
    static String toJson(String text) {
        return text.replace('\'', '"');
    }

    public JsonNode readJson(String path) throws Exception {
        return getResult("GET " + path, null, "");
    }

    String readText(String path) throws Exception {
        return sendRequest("GET " + path, null, "").body();
    }

    List<JsonNode> readEvents(String cursor) throws Exception {
        return getLines("GET /v1/events?follow=false&cursor=" + cursor, null, "");
    }

    public JsonNode getResult(String route, String key, String body) throws Exception {
        return getLines(route, key, body).getFirst();
    }

    String getErrorCode(String route, String key, String body) throws Exception {
        return getBody(route, key, body).path("code").asText();
    }

    /** Returns the first JSON value of a response with any status. */
    public JsonNode getBody(String route, String key, String body) throws Exception {
        return MAPPER.readTree(sendRequest(route, key, body).body());
    }

    public List<JsonNode> getLines(String route, String key, String body) throws Exception {
        HttpResponse<String> response = sendRequest(route, key, body);
        assertThat(response.statusCode()).as("%s: %s", route, response.body()).isEqualTo(200);
        return MAPPER.readerFor(JsonNode.class)
                .<JsonNode>readValues(response.body())
                .readAll();
    }

    /** Retries as the API prescribes, because an overloaded test host can cause a takeover at any time. */
    private HttpResponse<String> sendRequest(String route, String key, String body) throws Exception {
        String[] methodAndPath = route.split(" ", 2);
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .method(methodAndPath[0], HttpRequest.BodyPublishers.ofString(toJson(body)))
                .header("Authorization", "Bearer " + token);
        if (key != null) {
            request.header("Idempotency-Key", key);
        }
        while (true) {
            request.uri(urls.get(REQUEST_COUNT.getAndIncrement() % urls.size()).resolve(methodAndPath[1]));

            HttpResponse<String> response = HTTP_CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
            if (!RETRYABLE_STATUSES.contains(response.statusCode())) {
                return response;
            }
            Thread.sleep(RETRY_DELAY_MILLIS);
        }
    }
}
