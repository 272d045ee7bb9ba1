package io.sagaledger.gateway;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.routing.ClientSink;
import java.util.function.Consumer;

/** Carries the requests of one event loop to the {@link Backend}, and their responses back. Confined to that event loop. */
public interface RequestChannel {
    /**
     * Routes {@code request} to its shard, with failover and a timeout. Calls {@code callback} exactly once, on the event loop, and
     * never during this call. The request may stay buffered until {@link #flushRequests}.
     */
    void submitRequest(Principal principal, Request request, Consumer<Response> callback);

    /** Returns the channel for rows, whose responses {@code receiver} gets on the event loop. By default they travel as objects. */
    default RowChannel openRowChannel(ClientSink receiver) {
        var responseRow = new ResponseRow();
        return (row, requestId) -> {
            var request = (Request) row.decodeRequest(RequestFormat.INSTANCE);
            submitRequest(row.getPrincipal(), request, response -> {
                if (ResponseCodec.tryEncodeRow(response, responseRow)) {
                    receiver.sendRow(requestId, responseRow);
                } else {
                    receiver.sendResponse(requestId, request, response);
                }
            });
        };
    }

    /** Ends a burst of {@link #submitRequest} calls. */
    default void flushRequests() {}
}
