package io.sagaledger.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Pulls a participant's approval requests and notices through one stream per site of the configured nodes. It reopens failed streams,
 * acknowledges, filters repetitions and submits the handler's verdicts. Thread-safe.
 */
public final class MessageConsumer implements AutoCloseable {
    private static final NodeConnection.Request STATUS_REQUEST = createGet("/v1/status");
    private static final NodeConnection.Request STREAM_REQUEST = createGet("/v1/messages");

    /** The operations of a handler, such as a read before its verdict, must not wait behind the payments that wait for it. */
    private static final ThreadLocal<Boolean> IS_CONSUMER_THREAD = new ThreadLocal<>();

    private final SagaledgerClient client;
    private final Duration retryTimeout;
    private final List<NodeConnection> nodes;
    private final MessageProcessor processor;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    /** Fair, so that the next node of a site continues after a failure. */
    private final Map<String, Semaphore> permitsBySite = new ConcurrentHashMap<>();

    private final AtomicInteger openStreamCount = new AtomicInteger();
    private final CompletableFuture<Boolean> connection = new CompletableFuture<>();
    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
    private volatile long outageStartNanos = System.nanoTime();

    MessageConsumer(
            SagaledgerClient client, Duration retryTimeout, List<NodeConnection> nodes, MessageHandler handler) {
        this.client = client;
        this.retryTimeout = retryTimeout;
        this.nodes = nodes;
        processor = new MessageProcessor(handler, this::recordFailure, this::startThread, System::nanoTime);
    }

    /** Starts the streams, and runs {@code terminationAction} when the consumer ends. */
    void startConsuming(Runnable terminationAction) {
        var unused = termination.whenComplete((result, failure) -> terminationAction.run());
        nodes.forEach(node -> startThread(() -> followNode(node)));
    }

    /** Blocks until a stream has opened or the consumer has ended. Throws like {@link #awaitTermination}. */
    public void awaitConnection() throws InterruptedException {
        awaitFuture(connection);
    }

    /**
     * Blocks until the consumer or its client is closed.
     *
     * @throws SagaledgerException if the token is refused, the delivery is not pull, or no stream was open for the retry timeout
     * @throws IllegalStateException with the handler's exception as its cause
     */
    public void awaitTermination() throws InterruptedException {
        awaitFuture(termination);
    }

    static boolean isConsumerThread() {
        return IS_CONSUMER_THREAD.get() != null;
    }

    public int getOpenStreamCount() {
        return openStreamCount.get();
    }

    /** Ends the streams and interrupts the handler's calls. The cluster sends the unacknowledged messages to the next consumer. */
    @Override
    public void close() {
        termination.complete(true);
        connection.complete(true);
        threads.shutdownNow();
    }

    private void followNode(NodeConnection node) {
        String site = null;
        for (int retryCount = 0; !termination.isDone(); retryCount++) {
            var stream = new Stream(node);
            try {
                try {
                    site = site == null ? readSite(node) : site;
                    stream.readInTurn(permitsBySite.computeIfAbsent(site, name -> new Semaphore(1, true)));
                } catch (SagaledgerException failure) {
                    if (!isTemporary(failure) || isOutageTooLong()) {
                        throw failure;
                    }
                }
                retryCount = stream.opened ? 0 : retryCount;
                Thread.sleep(Backoff.drawDelayMillis(retryCount));
            } catch (InterruptedException | RuntimeException failure) {
                recordFailure(failure);
            }
        }
    }

    private static String readSite(NodeConnection node) {
        var site = new AtomicReference<>("");
        node.sendRequest(
                STATUS_REQUEST,
                new Failover(2, Exchange::abortExchange),
                parser ->
                        site.set(parser.<JsonNode>readValueAsTree().path("site").asText()));
        return String.valueOf(site.get());
    }

    /** A stream whose notices the handler took too long to store is replaced like a failed one. */
    private static boolean isTemporary(SagaledgerException failure) {
        return failure.isRetryable() || failure.getCode().equals("acknowledgement_timeout");
    }

    private boolean isOutageTooLong() {
        return openStreamCount.get() == 0
                && Duration.ofNanos(System.nanoTime() - outageStartNanos).compareTo(retryTimeout) > 0;
    }

    /** The client retries a temporary failure. After {@code stale_epoch}, the new owner asks again. The node of the
     * request's stream is normally in the owner's site, which saves a round trip between sites. */
    private void submitVerdict(NodeConnection node, Message request, MessageHandler.Verdict verdict) {
        ApprovalType type = request.type() == Message.Type.APPROVE ? ApprovalType.APPROVE : ApprovalType.APPROVE_CREDIT;
        var unused = client.submitVerdict(
                        request.transferId(), type, verdict.approved(), request.epoch(), verdict.reasonCode(), node)
                .whenComplete((transfer, failure) -> {
                    if (failure instanceof SagaledgerException problem && problem.getStatus() == 400) {
                        recordFailure(problem);
                    }
                });
    }

    private void startThread(Runnable task) {
        try {
            threads.execute(() -> {
                IS_CONSUMER_THREAD.set(true);
                task.run();
            });
        } catch (RejectedExecutionException ignored) {
            // The consumer has ended.
        }
    }

    private void recordFailure(Throwable failure) {
        if (termination.completeExceptionally(failure)) {
            connection.completeExceptionally(failure);
        }
        threads.shutdownNow();
    }

    private static void awaitFuture(CompletableFuture<?> future) throws InterruptedException {
        try {
            future.get();
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof SagaledgerException failure
                    ? failure
                    : new IllegalStateException("The message handler failed.", exception.getCause());
        }
    }

    private static NodeConnection.Request createGet(String path) {
        return new NodeConnection.Request("GET", path, "", BodyPublishers.noBody());
    }

    /** One attempt to read a stream. */
    private final class Stream {
        private final NodeConnection node;
        private boolean opened;

        Stream(NodeConnection node) {
            this.node = node;
        }

        void readInTurn(Semaphore sitePermit) throws InterruptedException {
            // The request for the site may have consumed the interrupt.
            if (termination.isDone()) {
                throw new InterruptedException();
            }
            sitePermit.acquire();
            try {
                if (permitsBySite.size() == 1) {
                    // No other site has answered, so this may remain the only stream.
                    node.sendRequest(STREAM_REQUEST, new Failover(1, Exchange::abortExchange), this::readLines);
                } else {
                    // The cluster sends the messages of a silent stream through another one, so nothing waits for its
                    // timeout.
                    node.sendUnmonitoredRequest(STREAM_REQUEST, this::readLines);
                }
            } finally {
                sitePermit.release();
            }
        }

        private void readLines(JsonParser parser) throws IOException {
            JsonNode head = readLine(parser);
            if (head == null) {
                throw new IOException("the message stream ended before its first line");
            }
            opened = true;
            openStreamCount.incrementAndGet();
            connection.complete(true);
            try (var acknowledger = new Acknowledger(node, head.path("stream").asText())) {
                for (JsonNode line = readLine(parser); line != null; line = readLine(parser)) {
                    Message message = ApiJson.MAPPER.treeToValue(line, Message.class);
                    // A type that only a newer node knows is skipped.
                    acknowledger.addMessage(
                            line.path("sequence").asLong(),
                            message.type() == null
                                    ? CompletableFuture.completedFuture(true)
                                    : processor.processMessage(
                                            message, (request, verdict) -> submitVerdict(node, request, verdict)));
                }
            } finally {
                outageStartNanos = System.nanoTime();
                openStreamCount.decrementAndGet();
            }
        }

        private static @Nullable JsonNode readLine(JsonParser parser) throws IOException {
            JsonNode line = parser.nextToken() == null ? null : parser.readValueAsTree();
            if (line != null && line.has("error")) {
                throw SagaledgerException.fromProblem(line.at("/error/status").asInt(), line.get("error"));
            }
            return line;
        }
    }
}
