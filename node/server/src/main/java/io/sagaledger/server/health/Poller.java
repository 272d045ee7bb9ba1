package io.sagaledger.server.health;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps the latest result of an asynchronous query, with at most one query outstanding. */
final class Poller<T> {
    private final Supplier<CompletableFuture<T>> query;
    private CompletableFuture<?> outstandingQuery = CompletableFuture.completedFuture(null);
    private volatile T latestResult;

    Poller(T initialResult, Supplier<CompletableFuture<T>> query) {
        this.latestResult = initialResult;
        this.query = query;
    }

    /** Starts a query if the previous one has finished, and rethrows that one's failure. Called by one thread. */
    void refreshResult() {
        if (outstandingQuery.isDone()) {
            outstandingQuery.join();
            outstandingQuery = query.get().thenAccept(result -> latestResult = result);
        }
    }

    T getLatestResult() {
        return latestResult;
    }
}
