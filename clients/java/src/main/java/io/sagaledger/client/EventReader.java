package io.sagaledger.client;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Follows the event stream. When its connection, node or site fails, it resumes at another node from its last cursor, so
 * that its pages have no gap and no duplicate. Thread-safe.
 */
public final class EventReader implements AutoCloseable {
    private final Dispatcher dispatcher;
    private final Duration retryTimeout;
    private final EventSelection selection;
    private final Thread thread = Thread.ofVirtual().unstarted(this::followStream);

    // Confined to thread.
    private @Nullable String cursor;
    private long outageStartNanos = System.nanoTime();
    private int retryCount;

    /** At most one page, and then an empty element if the reader has failed. */
    private final BlockingQueue<Optional<EventPage>> pages = new LinkedBlockingQueue<>();

    private final Semaphore pagePermit = new Semaphore(1);
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    EventReader(Dispatcher dispatcher, Duration retryTimeout, @Nullable String cursor, EventSelection selection) {
        this.dispatcher = dispatcher;
        this.retryTimeout = retryTimeout;
        this.cursor = cursor;
        this.selection = selection;
    }

    void startReading() {
        thread.start();
    }

    /**
     * Blocks until the next page arrives. The first page, and one every 10 s of an idle stream, may have only a cursor.
     *
     * @throws SagaledgerException if the cursor or the token is refused, or no node has served the stream for the retry timeout
     * @throws IllegalStateException if the reader or its client is closed
     */
    public EventPage readPage() throws InterruptedException {
        Optional<EventPage> page = pages.take();
        if (page.isEmpty()) {
            pages.add(page);
            throw Objects.requireNonNull(failure.get());
        }
        pagePermit.release();
        return page.get();
    }

    @Override
    public void close() {
        pages.removeIf(Optional::isPresent);
        recordFailure(new IllegalStateException("The event reader is closed."));
        thread.interrupt();
    }

    private void followStream() {
        try {
            while (!hasFailed()) {
                requestStream();
                Thread.sleep(Backoff.drawDelayMillis(retryCount++));
            }
        } catch (InterruptedException exception) {
            close();
        } catch (RuntimeException exception) {
            recordFailure(exception);
        } finally {
            dispatcher.removeEventReader(this);
        }
    }

    /** Returns when the stream must be resumed. */
    private void requestStream() {
        String path = selection.createPath(cursor, true);
        var request = new NodeConnection.Request("GET", path, "", BodyPublishers.noBody());
        NodeConnection node = dispatcher.selectNode();
        try {
            node.sendRequest(request, new Failover(retryCount, Exchange::abortExchange), this::readPages);
        } catch (SagaledgerException exception) {
            if (!exception.isRetryable()
                    || Duration.ofNanos(System.nanoTime() - outageStartNanos).compareTo(retryTimeout) > 0) {
                throw exception;
            }
        }
    }

    private void readPages(JsonParser parser) throws IOException {
        try {
            while (!hasFailed()) {
                EventPage page = EventPage.readPage(parser, 0);
                retryCount = 0;
                pagePermit.acquire();
                pages.add(Optional.of(page));
                cursor = page.cursor();
            }
        } catch (InterruptedException exception) {
            throw new InterruptedIOException("the event stream was aborted");
        } finally {
            if (retryCount == 0) {
                outageStartNanos = System.nanoTime();
            }
        }
    }

    private boolean hasFailed() {
        return failure.get() != null;
    }

    private void recordFailure(RuntimeException exception) {
        if (failure.compareAndSet(null, exception)) {
            pages.add(Optional.empty());
        }
    }
}
