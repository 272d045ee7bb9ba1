package io.sagaledger.server.dispatch;

import io.sagaledger.gateway.RequestChannel;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges requests and responses between one API thread and all workers, with one queue task per batch in either direction. */
final class BatchingChannel implements RequestChannel {
    private static final Logger LOGGER = LoggerFactory.getLogger(BatchingChannel.class);

    /** Limits how long one task occupies a worker. */
    private static final int MAX_BATCH_REQUEST_COUNT = 512;

    private final RequestDispatcher dispatcher;
    private final Executor eventLoop;
    private final List<ResponseOutbox.Destination> destinations;

    /** By worker. */
    private final @Nullable RequestBatch[] openBatches;

    private RequestBatch refusedBatch;

    BatchingChannel(RequestDispatcher dispatcher, Executor eventLoop, List<ResponseOutbox> outboxes) {
        this.dispatcher = dispatcher;
        this.eventLoop = eventLoop;
        this.destinations = outboxes.stream()
                .map(outbox -> outbox.createDestination(this::postResponses))
                .toList();
        this.openBatches = new RequestBatch[outboxes.size()];
        this.refusedBatch = new RequestBatch(destinations.getFirst());
    }

    @Override
    public void submitRequest(Principal principal, Request request, Consumer<Response> callback) {
        if (dispatcher.awaitsRecovery(request)) {
            refusedBatch.addRequest(principal, request, callback);
            return;
        }
        int worker = dispatcher.getWorker(request);
        RequestBatch batch = openBatches[worker];
        if (batch == null) {
            batch = new RequestBatch(destinations.get(worker));
            openBatches[worker] = batch;
        }
        batch.addRequest(principal, request, callback);
        if (batch.getRequestCount() == MAX_BATCH_REQUEST_COUNT) {
            flushBatch(worker);
        }
    }

    @Override
    public void flushRequests() {
        if (refusedBatch.getRequestCount() > 0) {
            dispatcher.refuseUnrecovered(refusedBatch);
            refusedBatch = new RequestBatch(destinations.getFirst());
        }
        for (int worker = 0; worker < openBatches.length; worker++) {
            flushBatch(worker);
        }
    }

    private void flushBatch(int worker) {
        RequestBatch batch = openBatches[worker];
        if (batch != null) {
            openBatches[worker] = null;
            dispatcher.submitBatch(worker, batch);
        }
    }

    /** Runs on any thread. */
    private void postResponses(ResponseBatch batch) {
        try {
            eventLoop.execute(() -> {
                batch.deliverResponses();
                dispatcher.recordResponses(batch.getResponseCount());
            });
        } catch (RejectedExecutionException exception) {
            LOGGER.debug("Dropping responses, because the event loop has shut down", exception);
        }
    }
}
