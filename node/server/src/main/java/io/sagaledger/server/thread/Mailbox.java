package io.sagaledger.server.thread;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs tasks, in FIFO order, on the one thread that owns a {@code T}. */
@FunctionalInterface
public interface Mailbox<T> {
    /** Queues {@code task} without blocking. */
    void postTask(Consumer<T> task);

    /** Queues {@code query}. The result completes on the owner's thread. */
    default <R> CompletableFuture<R> postQuery(Function<T, R> query) {
        CompletableFuture<R> result = new CompletableFuture<>();
        postTask(state -> result.complete(query.apply(state)));
        return result;
    }
}
