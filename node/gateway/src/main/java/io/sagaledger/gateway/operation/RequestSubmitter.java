package io.sagaledger.gateway.operation;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;
import java.util.function.Consumer;

/** Passes the requests of one event loop to the backend. */
public interface RequestSubmitter {
    /** Calls {@code callback} exactly once, on the event loop, and never during this call. */
    void submitRequest(Principal principal, Request request, Consumer<Response> callback);

    /** Returns what {@link #submitRequest} does with the response, for a request that was submitted as a row. */
    default Consumer<Response> wrapCallback(Principal principal, Request request, Consumer<Response> callback) {
        return callback;
    }

    /** Schedules {@code retry} of a refused operation, or returns false if that cannot wait. */
    default boolean tryScheduleRetry(Runnable retry) {
        return false;
    }

    /** Reports that an operation has ended other than by a refusal for load. */
    default void recordProgress() {}
}
