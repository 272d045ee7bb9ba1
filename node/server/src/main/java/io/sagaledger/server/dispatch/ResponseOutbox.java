package io.sagaledger.server.dispatch;

import io.sagaledger.model.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The responses of one worker's current cycle, by API thread. Confined to that worker unless a method states otherwise. */
final class ResponseOutbox {
    /** Limits how long one task occupies an API thread, as when a takeover ends many sagas in one cycle. */
    private static final int MAX_BATCH_RESPONSE_COUNT = 512;

    private final List<Destination> pendingDestinations = new ArrayList<>();

    /** Thread-safe. {@code receiver} must be thread-safe too. */
    Destination createDestination(Consumer<ResponseBatch> receiver) {
        return new Destination(receiver);
    }

    void flushResponses() {
        pendingDestinations.forEach(Destination::flushBatch);
        pendingDestinations.clear();
    }

    /** One API thread. */
    final class Destination {
        private final Consumer<ResponseBatch> receiver;
        private @Nullable ResponseBatch openBatch;

        private Destination(Consumer<ResponseBatch> receiver) {
            this.receiver = receiver;
        }

        /** Returns a callback for the worker, whose response reaches {@code callback} on the API thread after the next flush. */
        Consumer<Response> wrapCallback(Consumer<Response> callback) {
            return response -> addResponse(callback, response);
        }

        /** Thread-safe. */
        void sendBatch(ResponseBatch batch) {
            receiver.accept(batch);
        }

        private void addResponse(Consumer<Response> callback, Response response) {
            ResponseBatch batch = openBatch;
            if (batch == null) {
                batch = new ResponseBatch();
                openBatch = batch;
                pendingDestinations.add(this);
            }
            batch.addResponse(callback, response);
            if (batch.getResponseCount() == MAX_BATCH_RESPONSE_COUNT) {
                flushBatch();
            }
        }

        private void flushBatch() {
            if (openBatch != null) {
                sendBatch(openBatch);
                openBatch = null;
            }
        }
    }
}
