package io.sagaledger.server.dispatch;

import io.sagaledger.model.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Responses that one worker collects and then passes to one API thread. */
final class ResponseBatch {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResponseBatch.class);
    private static final int INITIAL_CAPACITY = 32;

    private final List<Consumer<Response>> callbacks = new ArrayList<>(INITIAL_CAPACITY);
    private final List<Response> responses = new ArrayList<>(INITIAL_CAPACITY);

    /** Keeps the compiler from removing the loads of {@link #prefetchObjects}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    void addResponse(Consumer<Response> callback, Response response) {
        callbacks.add(callback);
        responses.add(response);
    }

    int getResponseCount() {
        return responses.size();
    }

    /** Runs on the API thread. */
    void deliverResponses() {
        prefetchObjects();
        for (int index = 0; index < responses.size(); index++) {
            Response response = responses.get(index);
            try {
                callbacks.get(index).accept(response);
            } catch (RuntimeException exception) {
                LOGGER.error(
                        "Cannot process a response of type {}",
                        response.getClass().getSimpleName(),
                        exception);
            }
        }
    }

    /** Another core wrote the responses, and the callbacks have left the cache while they waited. In this loop their misses overlap. */
    private void prefetchObjects() {
        long sum = 0;
        for (int index = 0; index < responses.size(); index++) {
            Response response = responses.get(index);
            Object callback = callbacks.get(index);
            sum += callback.getClass() == response.getClass() ? 1 : 0;
            if (response instanceof Response.Transfer transfer) {
                sum += transfer.id().sequence() + transfer.packedKey().lowBits();
            }
        }
        prefetchSink = sum;
    }
}
