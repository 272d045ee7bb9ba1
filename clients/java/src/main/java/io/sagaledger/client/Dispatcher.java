package io.sagaledger.client;

import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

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
        http = config.createHttpClientBuilder().connectTimeout(CONNECT_TIMEOUT).build();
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

    <T> CompletableFuture<T> submitLine(byte[] json, Operation.Kind kind, Operation.ResultReader<T> reader) {
        Operation<T> operation = startOperation(json, kind, reader);
        enqueueOperation(operation);
        return operation.getResult();
    }

    /** Sends a request for which no batch operation exists. {@code json} may be empty. */
    <T> CompletableFuture<T> submitRequest(
            String method, String path, byte[] json, Operation.Kind kind, Operation.ResultReader<T> reader) {
        Operation<T> operation = startOperation(json, kind, reader);
        var request = new NodeConnection.Request(method, path, "application/json", BodyPublishers.ofByteArray(json));
        scheduleTask(0, () -> sendRequest(request, operation));
        return operation.getResult();
    }

    /** The operation has already failed if the client is closed, or if the thread was interrupted while it waited. */
    private <T> Operation<T> startOperation(byte[] json, Operation.Kind kind, Operation.ResultReader<T> reader) {
        Operation<T> operation = new Operation<>(json, kind, reader, config.retryTimeout(), this::releasePermit);
        try {
            // Only a call that would block responds to an interrupt.
            if (!permits.tryAcquire()) {
                permits.acquire();
            }
            outstanding.add(operation);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            operation.failOperation(SagaledgerException.createNotSent(
                    "interrupted",
                    "The thread was interrupted while it waited for maxOutstanding=" + config.maxOutstanding(),
                    exception));
        }
        if (timer.isShutdown()) {
            operation.failOperation(new IllegalStateException("The client is closed."));
        }
        return operation;
    }

    private void releasePermit(Operation<?> operation) {
        if (outstanding.remove(operation)) {
            permits.release();
        }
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

    private void sendBatch(List<Operation<?>> operations) {
        operations.removeIf(Operation::isFinished);
        if (!operations.isEmpty()) {
            new Batch(operations, this::retryLine).sendTo(selectNode());
        }
    }

    private void retryLine(Operation<?> operation, SagaledgerException failure) {
        operation.retryOrFail(failure, delayMillis -> scheduleTask(delayMillis, () -> enqueueOperation(operation)));
    }

    private void sendRequest(NodeConnection.Request request, Operation<?> operation) {
        try {
            if (operation.beginAttempt()) {
                selectNode().sendRequest(request, operation::readResult);
            }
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
        var failure =
                SagaledgerException.createOutcomeUnknown("The client was closed before the operation finished.", null);
        List<Operation<?>> unfinished = List.copyOf(outstanding);
        unfinished.forEach(operation -> operation.failOperation(failure));
        http.shutdownNow();
        // The newest dependent stage runs first, so this does not wait for the caller's continuations.
        unfinished.forEach(operation ->
                operation.getResult().handle((result, thrown) -> true).join());
    }
}
