package io.sagaledger.gateway.api;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import io.sagaledger.gateway.HttpReply;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.RequestMemory;
import io.sagaledger.gateway.http.ResponseHead;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.JsonOutput;
import io.sagaledger.gateway.json.Result;
import io.sagaledger.gateway.operation.GatewayMetrics;
import io.sagaledger.gateway.operation.ParticipantQueues;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends complete responses, among them the problems of all of a node's routes. */
final class Responder {
    /** Without {@code X-Accel-Buffering}, nginx delays lines until its buffer is full. */
    static final ResponseHead NDJSON_HEAD =
            new ResponseHead(200, "application/x-ndjson", Map.of("x-accel-buffering", "no"));

    private static final Logger LOGGER = LoggerFactory.getLogger(Responder.class);
    private static final ResponseHead JSON_HEAD = new ResponseHead(200, HttpHeaderValues.APPLICATION_JSON, Map.of());
    private static final AsciiString PROBLEM_JSON = AsciiString.cached("application/problem+json");
    private static final Map<String, String> REPLY_HEADERS =
            Map.of("x-content-type-options", "nosniff", "x-frame-options", "DENY", "cache-control", "no-store");

    private final JsonOutput output;
    private final GatewayMetrics metrics;
    private final ParticipantQueues queues;

    Responder(JsonOutput output, GatewayMetrics metrics, ParticipantQueues queues) {
        this.queues = queues;
        this.output = output;
        this.metrics = metrics;
    }

    void sendResult(Exchange exchange, Result result) {
        Map<String, String> headers = switch (result.getStatus()) {
            case 401 -> Map.of("www-authenticate", "Bearer");
            case 429, 503 -> Map.of("retry-after", "1");
            default -> Map.of();
        };
        sendResult(exchange, result, headers);
    }

    void sendResult(Exchange exchange, Result result, Map<String, String> problemHeaders) {
        byte[] body;
        try {
            body = output.encodeLine(target -> result.writeBody(target, true));
        } catch (RuntimeException exception) {

            sendFailure(exchange, exception);
            return;
        }
        int status = result.getStatus();
        metrics.recordResults(status, 1);
        int participantId = exchange.getMemory().getParticipantId();
        if (participantId != RequestMemory.ANONYMOUS) {
            queues.getQueue(participantId).recordResults(status, 1);
        }
        exchange.sendResponse(
                status == JSON_HEAD.status() ? JSON_HEAD : new ResponseHead(status, PROBLEM_JSON, problemHeaders),
                Unpooled.wrappedBuffer(body));
    }

    void sendDocument(Exchange exchange, ResponseHead head, byte[] document) {
        metrics.recordResults(head.status(), 1);
        exchange.sendResponse(head, Unpooled.wrappedBuffer(document));
    }

    void sendReply(Exchange exchange, HttpReply reply) {
        switch (reply) {
            case HttpReply.Content content -> sendContent(exchange, content);
            case HttpReply.Problem(ApiException problem) -> sendResult(exchange, problem);
        }
    }

    private void sendContent(Exchange exchange, HttpReply.Content reply) {
        Map<String, String> headers = new HashMap<>(REPLY_HEADERS);
        headers.putAll(reply.extraHeaders());
        exchange.sendResponse(
                new ResponseHead(200, reply.contentType(), headers), Unpooled.wrappedBuffer(reply.body()));
    }

    void sendFailure(Exchange exchange, Throwable failure) {
        sendResult(exchange, describeFailure(failure));
    }

    /** Returns an {@link ApiException} as it is, and logs any other failure and returns a 500. */
    static ApiException describeFailure(Throwable failure) {
        if ((failure instanceof CompletionException ? failure.getCause() : failure) instanceof ApiException problem) {
            return problem;
        }
        LOGGER.error("Cannot process a request", failure);
        return ApiException.ofInternalError();
    }
}
