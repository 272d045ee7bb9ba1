package io.sagaledger.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.KeyForm;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.devcluster.ClusterFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** Sends one attempt of a request in its key form, and returns the answer without recording it. */
final class RequestSender {
    record Answer(int status, String body) {}

    private final HttpApi api;

    RequestSender(HttpApi api) {
        this.api = api;
    }

    Answer sendRequest(Request request, ClusterFile.Node node) throws IOException, InterruptedException {
        if (request.keyForm() == KeyForm.BATCH_LINE) {
            return sendBatchLine(request, node);
        }
        if (request.operation() == Operation.LIST_EVENTS) {
            return readEventStream(encodeRequest(request, node));
        }
        Answer answer = sendHttpRequest(encodeRequest(request, node));
        return request.operation() == Operation.LIST_HOLDS ? appendRemainingHolds(request, node, answer) : answer;
    }

    /** Keeps the complete lines of an interrupted stream, because a backlog can take longer than the request's timeout. */
    private Answer readEventStream(HttpRequest.Builder request) throws IOException, InterruptedException {
        AtomicInteger status = new AtomicInteger();
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try {
            api.sendRequest(request, HttpApi.REQUEST_TIMEOUT, response -> {
                status.set(response.statusCode());
                return HttpResponse.BodySubscribers.ofByteArrayConsumer(chunk -> chunk.ifPresent(body::writeBytes));
            });
            return new Answer(status.get(), body.toString(StandardCharsets.UTF_8));
        } catch (IOException exception) {
            if (status.get() != 200) {
                throw exception;
            }
            String text = body.toString(StandardCharsets.UTF_8);
            ObjectNode errorLine = Json.MAPPER.createObjectNode().put("error", exception.toString());
            return new Answer(200, text.substring(0, text.lastIndexOf('\n') + 1) + errorLine);
        }
    }

    /** Joins all pages into one answer, so that the checks can find a hold that the cursors skip or repeat. */
    private Answer appendRemainingHolds(Request request, ClusterFile.Node node, Answer firstPage)
            throws IOException, InterruptedException {
        ObjectNode list = Json.MAPPER.createObjectNode();
        ArrayNode holds = list.putArray("holds");
        Answer answer = firstPage;
        while (answer.status() == 200) {
            JsonNode page = Json.MAPPER.readTree(answer.body());
            page.path("holds").forEach(holds::add);
            if (!page.hasNonNull("next_cursor")) {
                return new Answer(200, list.toString());
            }
            answer = sendHttpRequest(encodeRequest(
                    request.withQuery("cursor", page.get("next_cursor").asText()), node));
        }
        return answer;
    }

    private Answer sendBatchLine(Request request, ClusterFile.Node node) throws IOException, InterruptedException {
        ObjectNode line = request.body()
                .deepCopy()
                .put("op", "create_" + request.operation().name().toLowerCase(Locale.ROOT))
                .put("key", request.key());
        request.query().forEach(line::put);
        Answer batch = sendHttpRequest(api.createBatch(node, request.caller(), line + "\n"));
        if (batch.status() != 200) {
            return batch;
        }
        if (batch.body().isBlank()) {
            throw new IOException("the batch ended without a result");
        }
        JsonNode result = Json.MAPPER.readTree(batch.body());
        return new Answer(result.path("status").asInt(), result.path("body").toString());
    }

    private Answer sendHttpRequest(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<String> response = api.sendRequest(request, HttpApi.REQUEST_TIMEOUT);
        return new Answer(response.statusCode(), response.body());
    }

    private HttpRequest.Builder encodeRequest(Request request, ClusterFile.Node node) {
        Operation operation = request.operation();
        String query = request.query().entrySet().stream()
                .map(parameter ->
                        parameter.getKey() + "=" + URLEncoder.encode(parameter.getValue(), StandardCharsets.UTF_8))
                .collect(Collectors.joining("&"));
        HttpRequest.Builder builder = api.createRequest(
                node,
                request.caller(),
                operation.getMethod(),
                operation.formatPath(request) + (query.isEmpty() ? "" : "?" + query),
                request.body().isEmpty() ? "" : request.body().toString());
        String key = request.keyForm() == KeyForm.QUOTED_HEADER ? '"' + request.key() + '"' : request.key();
        boolean keyed = operation.isCreation() || (operation.isUpdate() && !key.isEmpty());
        return keyed ? builder.header("Idempotency-Key", key) : builder;
    }
}
