package io.sagaledger.client;

import java.net.http.HttpRequest.BodyPublishers;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Acknowledges the processed prefix of one message stream. It uses requests of its own at the stream's node, because a batch could wait
 * behind the participant's payments.
 */
final class Acknowledger implements AutoCloseable {
    /** Lets one request cover many messages, and is far below the 1 s after which they are sent again. */
    private static final long INTERVAL_MILLIS = 50;

    private record Entry(long sequence, CompletableFuture<?> processed) {}

    private final NodeConnection node;
    private final String streamId;

    /** Bounded by the node's limit on unacknowledged bytes. */
    private final BlockingQueue<Entry> entries = new LinkedBlockingQueue<>();

    private final Thread thread = Thread.ofVirtual().unstarted(this::sendAcknowledgements);
    private volatile boolean closed;

    Acknowledger(NodeConnection node, String streamId) {
        this.node = node;
        this.streamId = streamId;
        thread.start();
    }

    void addMessage(long sequence, CompletableFuture<?> processed) {
        entries.add(new Entry(sequence, processed));
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }

    private void sendAcknowledgements() {
        try {
            while (!closed) {
                Entry first = entries.take();
                first.processed().get();
                long sequence = first.sequence();
                do {
                    Thread.sleep(INTERVAL_MILLIS);
                    while (!entries.isEmpty() && entries.element().processed().isDone()) {
                        sequence = entries.remove().sequence();
                    }
                } while (!trySend(sequence) && !closed);
            }
        } catch (InterruptedException | ExecutionException ignored) {
            // The stream has ended, and the cluster sends its unacknowledged messages again.
        }
    }

    private boolean trySend(long sequence) {
        byte[] body = ApiJson.serialize(Map.of("stream", streamId, "sequence", sequence));
        var request = new NodeConnection.Request(
                "POST", "/v1/messages/acknowledgements", "application/json", BodyPublishers.ofByteArray(body));
        try {
            node.sendRequest(request, new Failover(0, Exchange::abortExchange), parser -> {});
            return true;
        } catch (SagaledgerException ignored) {
            // A lasting cause also ends the stream, which reports it.
            return false;
        }
    }
}
