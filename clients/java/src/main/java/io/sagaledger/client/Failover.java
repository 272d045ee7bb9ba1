package io.sagaledger.client;

import java.util.function.Consumer;

/**
 * How the work of an exchange continues on another connection when its own is silent or its node is not ready.
 *
 * @param previousCount the earlier failovers of the same work. Each doubles the idle timeout, which bounds the duplicates
 *     on a slow network.
 * @param action must not block
 */
record Failover(int previousCount, Consumer<Exchange> action) {
    /** A node sends a keep-alive line every 200 ms. */
    private static final long MIN_IDLE_TIMEOUT_MILLIS = 700;

    private static final int MAX_DOUBLING_COUNT = 7;

    long getIdleTimeoutMillis() {
        return MIN_IDLE_TIMEOUT_MILLIS << Math.min(previousCount, MAX_DOUBLING_COUNT);
    }
}
