package io.sagaledger.gateway.http;

import org.jspecify.annotations.Nullable;

/** Receives the requests of the connections of one event loop. */
public interface RequestHandler {
    void onRequest(Exchange exchange);

    /** Answers a request that is not valid or not supported HTTP. */
    void onViolation(Exchange exchange, HttpViolation violation);

    /** Answers a request that has not started, because its queued content does not fit in the memory budget. */
    void onMemoryExhausted(Exchange exchange);

    /** Returns whether {@code authorization} has a token that needs no verification. */
    boolean isAuthenticated(@Nullable CharSequence authorization);
}
