package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.json.Result;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestSource;
import org.jspecify.annotations.Nullable;

/** A single HTTP request or a batch: what all of its operations have in common. Confined to one event loop. */
public interface OperationSource {
    Exchange getExchange();

    Principal getPrincipal();

    ParticipantQueue getQueue();

    default RequestSource getRequestSource() {
        return RequestSource.SINGLE_REQUEST;
    }

    /** Returns what submits the requests of a batch, and repeats the refused ones if it can wait, or null for a single request. */
    default @Nullable RequestSubmitter getSubmitter() {
        return null;
    }

    /**
     * Ends the operation that started with {@code index} and {@code reservedBytes}, and releases it from {@link #getQueue} before the client
     * gets {@code result}, which is valid only during this call.
     */
    void onResult(long index, long reservedBytes, Result result);
}
