package io.sagaledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Sends operations in batches to the first ready node, each batch on its own virtual thread, and retries them. */
final class Dispatcher implements AutoCloseable {
    private static final int MAX_BATCH_LINES = 1000;
    private static final long BATCH_DELAY_MILLIS = 5;
    private static final long PROBE_INTERVAL_MILLIS = 500;
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

    private final ClientConfig config;
    private final HttpClient http;
    private final List<NodeConnection> nodes;
    private final Semaphore permits;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("sagaledger-client").factory());
    private final Set<Operation<?>> outstanding = ConcurrentHashMap.newKeySet();
    private List<Operation<?>> nextBatch = new ArrayList<>();

    Dispatcher(ClientConfig config) {
        this.config = config;
        boolean tls = config.nodes().getFirst().getScheme().equals("https");
        HttpClient.Builder builder = config.createHttpClientBuilder()
                .connectTimeout(CONNECT_TIMEOUT)
                .version(tls ? HttpClient.Version.HTTP_2 : HttpClient.Version.HTTP_1_1);
        http = builder.build();
        nodes = config.nodes().stream()
                .map(url -> new NodeConnection(http, url, config.token()))
                .toList();
        permits = new Semaphore(config.maxOutstanding());
        var unused = timer.scheduleWithFixedDelay(
                () -> nodes.forEach(NodeConnection::probeReadiness),
                PROBE_INTERVAL_MILLIS,
                PROBE_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    <T> CompletableFuture<T> submitLine(String line, Operation.Kind kind, Class<T> resultType) {
        Operation<T> operation = startOperation(line, kind, resultType);
        enqueueOperation(operation);
        return operation.getResult();
    }

    /** Sends a request for which no batch operation exists. {@code json} may be empty. */
    <T> CompletableFuture<T> submitRequest(
            String method, String path, String json, Operation.Kind kind, Class<T> resultType) {
        Operation<T> operation = startOperation(json, kind, resultType);
        var request = new NodeConnection.Request(method, path, "application/json", json.getBytes(UTF_8));
        scheduleTask(0, () -> sendRequest(request, operation));
        return operation.getResult();
    }

    private <T> Operation<T> startOperation(String line, Operation.Kind kind, Class<T> resultType) {
        permits.acquireUninterruptibly();
        Operation<T> operation = new Operation<>(line, kind, resultType, config.retryTimeout());
        outstanding.add(operation);
        var unused = operation.getResult().whenComplete((result, failure) -> {
            outstanding.remove(operation);
            permits.release();
        });
        if (timer.isShutdown()) {
            operation.getResult().completeExceptionally(new IllegalStateException("The client is closed."));
        }
        return operation;
    }

    private synchronized void enqueueOperation(Operation<?> operation) {
        nextBatch.add(operation);
        if (nextBatch.size() == MAX_BATCH_LINES) {
            List<Operation<?>> batch = takeBatch();
            scheduleTask(0, () -> sendBatch(batch));
        } else if (nextBatch.size() == 1) {
            scheduleTask(BATCH_DELAY_MILLIS, () -> sendBatch(takeBatch()));
        }
    }

    private synchronized List<Operation<?>> takeBatch() {
        List<Operation<?>> batch = nextBatch;
        nextBatch = new ArrayList<>();
        return batch;
    }

    private void sendBatch(List<Operation<?>> batch) {
        if (batch.isEmpty()) {
            return;
        }
        BitSet unanswered = new BitSet();
        unanswered.set(0, batch.size());
        try {
            String ndjson = batch.stream().map(Operation::getLine).collect(Collectors.joining("\n", "", "\n"));
            var request = new NodeConnection.Request(
                    "POST", "/v1/batch?steps=true", "application/x-ndjson", ndjson.getBytes(UTF_8));
            selectNode().sendRequest(request, parser -> readResults(parser, batch, unanswered));
        } catch (SagaledgerException failure) {
            unanswered.stream().forEach(index -> retryLine(batch.get(index), failure));
        }
    }

    private void readResults(JsonParser parser, List<Operation<?>> batch, BitSet unanswered) throws IOException {
        while (parser.nextToken() == JsonToken.START_OBJECT) {
            readResult(parser, batch, unanswered);
        }
        if (!unanswered.isEmpty()) {
            throw new IOException("the response lacks %d results".formatted(unanswered.cardinality()));
        }
    }

    /** Relies on the API's field order, in which {@code index} and {@code status} precede {@code body}. */
    private void readResult(JsonParser parser, List<Operation<?>> batch, BitSet unanswered) throws IOException {
        int index = -1;
        int status = 0;
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            parser.nextToken();
            switch (field) {
                case "index" -> index = parser.getIntValue();
                case "status" -> status = parser.getIntValue();
                case "body" -> {
                    if (index < 0 || status == 0 || !unanswered.get(index)) {
                        throw new IOException("unexpected result with index=%d status=%d".formatted(index, status));
                    }
                    if (status == 200) {
                        batch.get(index).readResult(parser);
                    } else {
                        retryLine(batch.get(index), SagaledgerException.fromProblem(status, parser.readValueAsTree()));
                    }
                    unanswered.clear(index);
                }
                default -> parser.skipChildren();
            }
        }
    }

    private void retryLine(Operation<?> operation, SagaledgerException failure) {
        operation.retryOrFail(failure, delayMillis -> scheduleTask(delayMillis, () -> enqueueOperation(operation)));
    }

    private void sendRequest(NodeConnection.Request request, Operation<?> operation) {
        try {
            selectNode().sendRequest(request, operation::readResult);
        } catch (SagaledgerException failure) {
            operation.retryOrFail(
                    failure, delayMillis -> scheduleTask(delayMillis, () -> sendRequest(request, operation)));
        }
    }

    private NodeConnection selectNode() {
        return nodes.stream()
                .filter(NodeConnection::isReady)
                .findFirst()
                .orElseGet(() -> nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())));
    }

    private synchronized void scheduleTask(long delayMillis, Runnable task) {
        if (!timer.isShutdown()) {
            var unused = timer.schedule(() -> Thread.startVirtualThread(task), delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void close() {
        synchronized (this) {
            timer.shutdownNow();
        }
        http.shutdownNow();
        var failure = new SagaledgerException(
                504, SagaledgerException.OUTCOME_UNKNOWN, "The client was closed before the operation finished.");
        outstanding.forEach(operation -> operation.getResult().completeExceptionally(failure));
    }
}
