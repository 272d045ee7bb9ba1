package io.sagaledger.gateway;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;
import java.util.function.Consumer;

/** Carries the requests of one event loop to the {@link Backend}, and their responses back. Confined to that event loop. */
public interface RequestChannel {
    /**
     * Routes {@code request} to its shard, with failover and a timeout. Calls {@code callback} exactly once, on the event loop, and
     * never during this call. The request may stay buffered until {@link #flushRequests}.
     */
    void submitRequest(Principal principal, Request request, Consumer<Response> callback);

    /** Ends a burst of {@link #submitRequest} calls. */
    default void flushRequests() {}
}
