package io.sagaledger.client;

import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends operations in batches to the first ready node, each batch on its own virtual thread, and retries them. */
final class Dispatcher implements AutoCloseable {
    private static final int MAX_BATCH_LINES = 1000;
    /** Below the default limit of nginx. */
    private static final int MAX_BATCH_BYTES = 960 << 10;

    private static final long BATCH_DELAY_MILLIS = 5;

    private final ClientConfig config;
    private final List<NodeConnection> connections;
    private final NodeSelector nodes;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("sagaledger-client").factory());
    private final OutstandingOperations outstanding;
    private final Set<EventReader> eventReaders = ConcurrentHashMap.newKeySet();
    private final Set<MessageConsumer> messageConsumers = ConcurrentHashMap.newKeySet();
    private final List<Operation<?>> nextBatch = new ArrayList<>();
    private final DueOperations dueOperations = new DueOperations();

    private final UploadWindow window = new UploadWindow();

    /** One batch's part of {@link #window}. Only the first call of its methods has an effect. */
    final class Upload {
        private final long byteCount;
        private final boolean mayGrowWindow;
        private boolean ended;

        private Upload(long byteCount) {
            this.byteCount = byteCount;
            mayGrowWindow = window.acquireBytes(byteCount);
        }

        void endAfter(long durationNanos) {
            synchronized (Dispatcher.this) {
                if (!ended) {
                    window.recordDuration(byteCount, durationNanos, mayGrowWindow);
                }
                endUpload();
            }
        }

        void endUpload() {
            synchronized (Dispatcher.this) {
                if (!ended) {
                    ended = true;
                    window.releaseBytes(byteCount);
                    sendDueOperations();
                }
            }
        }
    }

    Dispatcher(ClientConfig config) {
        this.config = config;
        var uplink = new Uplink();
        connections = config.nodes().stream()
                .map(url -> new NodeConnection(config, url, uplink))
                .toList();
        nodes = new NodeSelector(connections);
        outstanding = new OutstandingOperations(config.maxOutstanding());
        var unused = timer.scheduleWithFixedDelay(
                nodes::checkHealth, NodeConnection.TICK_MILLIS, NodeConnection.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    synchronized EventReader openEventReader(@Nullable String cursor, EventSelection selection) {
        checkOpen();
        var reader = new EventReader(this, config.retryTimeout(), cursor, selection);
        eventReaders.add(reader);
        reader.startReading();
        return reader;
    }

    synchronized MessageConsumer openMessageConsumer(SagaledgerClient client, MessageHandler handler) {
        checkOpen();
        var consumer = new MessageConsumer(client, config.retryTimeout(), connections, handler);
        messageConsumers.add(consumer);
        consumer.startConsuming(() -> messageConsumers.remove(consumer));
        return consumer;
    }

    private void checkOpen() {
        if (timer.isShutdown()) {
            throw new IllegalStateException("The client is closed.");
        }
    }

    void removeEventReader(EventReader reader) {
        eventReaders.remove(reader);
    }

    /** The first attempt goes to {@code firstNode} if that is ready. */
    <T> CompletableFuture<T> submitLine(
            byte[] json, Operation.Kind kind, Operation.ResultReader<T> reader, @Nullable NodeConnection firstNode) {
        Operation<T> operation = startOperation(json, kind, reader);
        operation.setFirstNode(firstNode);
        enqueueOperation(operation);
        return operation.getResult();
    }

    /** Sends a request for which no batch operation exists. {@code json} may be empty. */
    <T> CompletableFuture<T> submitRequest(
            String method, String path, byte[] json, Operation.Kind kind, Operation.ResultReader<T> reader) {
        Operation<T> operation = startOperation(json, kind, reader);
        var request = new NodeConnection.Request(method, path, "application/json", BodyPublishers.ofByteArray(json));
        scheduleTask(0, () -> sendRequest(request, operation, NodeConnection.readJson(operation::readResult)));
        return operation.getResult();
    }

    /** Like {@link #submitRequest}, for a request and a response in XML. */
    <T> CompletableFuture<T> submitXmlRequest(
            String method, String path, byte[] xml, Operation.Kind kind, XmlResponses.Reader<T> reader) {
        Operation<T> operation = startOperation(xml, kind, parser -> {
            throw new IllegalStateException("path=" + path + " has no JSON result");
        });
        var request =
                new NodeConnection.Request(method, path, XmlResponses.CONTENT_TYPE, BodyPublishers.ofByteArray(xml));
        scheduleTask(
                0,
                () -> sendRequest(
                        request,
                        operation,
                        (head, body) -> operation.completeOperation(reader.readResult(head, body))));
        return operation.getResult();
    }

    /** The operation has already failed if the client is closed, or if the thread was interrupted while it waited. */
    private <T> Operation<T> startOperation(byte[] json, Operation.Kind kind, Operation.ResultReader<T> reader) {
        OutstandingOperations.Entry entry =
                outstanding.createEntry(kind == Operation.Kind.VERDICT || MessageConsumer.isConsumerThread());
        Operation<T> operation = new Operation<>(json, kind, reader, config.retryTimeout(), entry);
        try {
            entry.addOperation(operation);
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

    private synchronized void enqueueOperation(Operation<?> operation) {
        nextBatch.add(operation);
        if (nextBatch.size() == MAX_BATCH_LINES) {
            sealBatch();
        } else if (nextBatch.size() == 1) {
            scheduleTask(BATCH_DELAY_MILLIS, this::sealBatch);
        }
    }

    private synchronized void sealBatch() {
        nextBatch.forEach(dueOperations::add);
        nextBatch.clear();
        sendDueOperations();
    }

    private synchronized void sendDueOperations() {
        while (!dueOperations.isEmpty() && window.getAvailableBytes() > 0) {
            long maxBytes = Math.min(MAX_BATCH_BYTES, window.getAvailableBytes());
            List<Operation<?>> operations = new ArrayList<>();
            long byteCount = 0;
            while (!dueOperations.isEmpty() && operations.size() < MAX_BATCH_LINES && byteCount < maxBytes) {
                Operation<?> operation = dueOperations.remove();
                if (!operation.isFinished()) {
                    operations.add(operation);
                    byteCount += operation.getJson().length + 1;
                }
            }
            operations.stream()
                    .collect(Collectors.groupingBy(Operation::takeFirstNode))
                    .forEach(this::scheduleBatch);
        }
    }

    private void scheduleBatch(Optional<NodeConnection> firstNode, List<Operation<?>> operations) {
        var upload = new Upload(operations.stream()
                .mapToLong(operation -> operation.getJson().length + 1)
                .sum());
        scheduleTask(0, () -> sendBatch(firstNode, operations, upload));
    }

    private void sendBatch(Optional<NodeConnection> firstNode, List<Operation<?>> operations, Upload upload) {
        operations.forEach(Operation::startRetryTimeout);
        try {
            NodeConnection node = firstNode.filter(NodeConnection::isReady).orElseGet(this::selectNode);
            new Batch(node, operations, this::resendLine, upload).sendOperations();
        } finally {
            upload.endUpload();
        }
    }

    private void resendLine(Operation<?> operation, long delayMillis) {
        if (delayMillis == 0) {
            enqueueOperation(operation);
        } else {
            scheduleTask(delayMillis, () -> enqueueOperation(operation));
        }
    }

    private void sendRequest(
            NodeConnection.Request request, Operation<?> operation, NodeConnection.ResponseReader reader) {
        operation.startRetryTimeout();
        LongConsumer resend = delayMillis -> scheduleTask(delayMillis, () -> sendRequest(request, operation, reader));
        var superseded = new AtomicBoolean();
        var failover = new Failover(operation.getFailoverCount(), exchange -> {
            if (operation.supersedeAttempt()) {
                superseded.set(true);
                resend.accept(0);
            }
        });
        try {
            if (operation.beginAttempt()) {
                selectNode().sendRawRequest(request, operation.allowsConcurrentAttempts() ? failover : null, reader);
            }
        } catch (SagaledgerException failure) {
            if (superseded.get()) {
                operation.endSupersededAttempt(failure);
            } else {
                operation.retryOrFail(failure, resend);
            }
        }
    }

    NodeConnection selectNode() {
        return nodes.selectNode();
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
        List<Operation<?>> unfinished = outstanding.copyOperations();
        unfinished.forEach(operation -> operation.failOperation(failure));
        eventReaders.forEach(EventReader::close);
        messageConsumers.forEach(MessageConsumer::close);
        nodes.close();
        // The newest dependent stage runs first, so this does not wait for the caller's continuations.
        unfinished.forEach(operation ->
                operation.getResult().handle((result, thrown) -> true).join());
    }
}
