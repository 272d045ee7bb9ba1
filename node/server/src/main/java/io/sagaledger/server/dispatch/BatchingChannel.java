package io.sagaledger.server.dispatch;

import io.sagaledger.gateway.RequestChannel;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.routing.ClientSink;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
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

    BatchingChannel(
            RequestDispatcher dispatcher, Executor eventLoop, List<ResponseOutbox> outboxes, ClientSink receiver) {
        var rowExchange = new RowExchange(receiver);
        this.dispatcher = dispatcher;
        this.eventLoop = eventLoop;
        this.destinations = outboxes.stream()
                .map(outbox -> outbox.createDestination(this::postResponses, rowExchange))
                .toList();
        this.openBatches = new RequestBatch[outboxes.size()];
        this.refusedBatch = new RequestBatch(destinations.getFirst());
    }

    @Override
    public void submitRow(RequestRow request, long requestId) {
        if (dispatcher.awaitsRecovery(request.getWorkClass(), request.isConfirmed())) {
            refusedBatch.addRow(request, requestId);
        } else {
            getOpenBatch(dispatcher.getWorker(request.getShard())).addRow(request, requestId);
        }
    }

    /** Returns a batch with room for one request. */
    private RequestBatch getOpenBatch(int worker) {
        RequestBatch batch = openBatches[worker];
        if (batch == null || batch.getRequestCount() == MAX_BATCH_REQUEST_COUNT) {
            flushBatch(worker);
            batch = new RequestBatch(destinations.get(worker));
            openBatches[worker] = batch;
        }
        return batch;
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
