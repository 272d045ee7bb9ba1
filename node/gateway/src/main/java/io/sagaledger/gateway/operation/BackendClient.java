package io.sagaledger.gateway.operation;

import io.netty.util.concurrent.EventExecutor;
import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.http.FlushQueue;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Submits the requests of one event loop, and returns their responses to that event loop in batches. */
public final class BackendClient implements RequestSubmitter {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackendClient.class);

    private static final int MAX_RESPONSES_PER_DRAIN = 4_096;

    private final Backend backend;
    private final ParticipantQueues queues;
    private final EventExecutor eventLoop;
    private final FlushQueue.Flush backendFlush;
    /** Bounded by the memory budget. */
    private final MpscUnboundedArrayQueue<Call> answeredCalls = new MpscUnboundedArrayQueue<>(MAX_RESPONSES_PER_DRAIN);

    private final AtomicBoolean drainScheduled = new AtomicBoolean();

    public BackendClient(Backend backend, ParticipantQueues queues, EventExecutor eventLoop, FlushQueue flushQueue) {
        this.queues = queues;
        this.backend = backend;
        this.eventLoop = eventLoop;
        this.backendFlush = flushQueue.createFlush(backend::flushRequests);
    }

    @Override
    public void submitRequest(Principal principal, Request request, Consumer<Response> callback) {
        backend.submitRequest(
                principal,
                request,
                new Call(request.getWorkClass().isWrite() ? callback : chargeRead(principal, callback)));
        backendFlush.scheduleFlush();
    }

    private Consumer<Response> chargeRead(Principal principal, Consumer<Response> callback) {
        ParticipantQueue queue = queues.getQueue(principal);
        queue.chargeRead();
        return response -> {
            queue.chargeRecords(response);
            callback.accept(response);
        };
    }

    private void scheduleDrain() {
        if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
            try {
                eventLoop.execute(this::drainResponses);
            } catch (RejectedExecutionException exception) {
                LOGGER.debug("Dropping responses, because the event loop has shut down", exception);
            }
        }
    }

    private void drainResponses() {
        int responseCount = answeredCalls.drain(Call::deliverResponse, MAX_RESPONSES_PER_DRAIN);
        if (responseCount > 0) {
            // While responses keep arriving, one batch of each worker shares one wakeup and one write per socket.
            long delayNanos = responseCount == MAX_RESPONSES_PER_DRAIN ? 0 : backend.getBatchIntervalNanos();
            var _ = eventLoop.schedule(this::drainResponses, delayNanos, TimeUnit.NANOSECONDS);
            return;
        }
        drainScheduled.set(false);
        // A producer that enqueued after the drain may still have seen drainScheduled=true.
        if (!answeredCalls.isEmpty()) {
            scheduleDrain();
        }
    }

    private final class Call implements Consumer<Response> {
        private final Consumer<Response> callback;
        private @Nullable Response response;

        Call(Consumer<Response> callback) {
            this.callback = callback;
        }

        @Override
        public void accept(Response response) {
            this.response = response;
            answeredCalls.add(this);
            scheduleDrain();
        }

        void deliverResponse() {
            Response delivered = Objects.requireNonNull(response);
            // A call that waited long is in the old generation, where it would keep the young response alive.
            response = null;
            try {
                callback.accept(delivered);
            } catch (RuntimeException exception) {
                LOGGER.error(
                        "Cannot process a response of type {}",
                        delivered.getClass().getSimpleName(),
                        exception);
            }
        }
    }
}
